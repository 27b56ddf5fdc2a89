#include "store/cut_cells.h"

#include "base/rules.h"
#include "store/extent_map.h"

namespace tidemark::store {

Extent whole_cells(const Extent& extent) {
  if (extent.length == 0 || !rule_holds("keep-cells-of-marks-whole")) return extent;
  const std::uint64_t begin = extent.offset - extent.offset % kMarkCellBytes;
  return {extent.volume, begin, extent.end() + -extent.end() % kMarkCellBytes - begin};
}

void CutCells::look(const Extent& used, std::uint64_t layer_offset, ByteView layer) {
  for (const std::uint64_t edge : {used.offset, used.end()}) {
    const Extent cell{used.volume, edge - edge % kMarkCellBytes, kMarkCellBytes};
    if (cell.offset == edge || cell.offset < layer_offset) continue;
    const ByteView bytes = layer.substr(cell.offset - layer_offset, kMarkCellBytes);
    if (find_mark(cell.volume, cell.offset, bytes) && rule_holds("keep-cells-of-marks-whole")) {
      cells_.emplace(cell, Cell{bad_mark(cell), Bytes(bytes)});
      shown_.insert(intersection(used, cell));
    }
  }
}

Status CutCells::read(Image& below, const Extent& used, std::span<char> out, OnBad on_bad) {
  if (on_bad == OnBad::kFail) return below.read(used.volume, used.offset, out);
  const Extent wide = whole_cells(used);
  if (wide == used) return below.read_marking(used.volume, used.offset, out);
  Bytes layer(wide.length, '\0');
  TRY(below.read_marking(wide.volume, wide.offset, layer));
  layer.copy(out.data(), out.size(), used.offset - wide.offset);
  look(used, wide.offset, layer);
  return {};
}

Status CutCells::finish(const Extent& extent, std::span<char> out, OnBad on_bad) const {
  for (const auto& [cell, forms] : cells_) {
    if (on_bad == OnBad::kFail) return check_unmarked(cell.volume, cell.offset, forms.mark);
    const Extent part = intersection(cell, extent);
    fill_with_mark(part.volume, part.offset, out.subspan(part.offset - extent.offset, part.length));
  }
  if (on_bad == OnBad::kMark) return {};
  return check_unmarked(extent.volume, extent.offset, {out.data(), out.size()});
}

std::vector<Extent> CutCells::cells() const {
  std::vector<Extent> all;
  all.reserve(cells_.size());
  for (const auto& [cell, forms] : cells_) all.push_back(cell);
  return all;
}

std::array<std::vector<Change>, 2> CutCells::take_apart(std::span<const Change> changes) const {
  std::vector<Change> cuts;
  for (const Change& change : changes) {
    const Extent wide = whole_cells(change.extent);
    for (auto cell = cells_.lower_bound({wide.volume, wide.offset});
         cell != cells_.end() && cell->first < Extent{wide.volume, wide.end()}; ++cell) {
      const Extent part = intersection(cell->first, change.extent);
      if (!shown_.contains(part)) cuts.push_back(change.slice(part.offset, part.end()));
    }
  }
  return {lay_over(changes, &Cell::uncut), std::move(cuts)};
}

std::vector<Change> CutCells::lay_over(std::span<const Change> changes) const {
  return lay_over(changes, &Cell::mark);
}

std::vector<Change> CutCells::lay_over(std::span<const Change> changes,
                                       Bytes Cell::* content) const {
  if (cells_.empty()) return {changes.begin(), changes.end()};
  std::vector<Change> all;
  for (const Change& change : changes) {
    const auto [volume, begin, length] = change.extent;
    std::uint64_t from = begin;
    for (auto cell = cells_.lower_bound({volume, begin - begin % kMarkCellBytes});
         cell != cells_.end() && cell->first < Extent{volume, begin + length}; ++cell) {
      if (from < cell->first.offset) all.push_back(change.slice(from, cell->first.offset));
      from = cell->first.end();
    }
    if (from < begin + length) all.push_back(change.slice(from, begin + length));
  }
  for (const auto& [cell, forms] : cells_) all.push_back({cell, forms.*content});
  std::ranges::sort(all, {}, &Change::extent);
  return all;
}

}  // namespace tidemark::store
