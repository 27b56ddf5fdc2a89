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
      cells_.emplace(cell, bad_mark(cell));
    }
  }
}

Status CutCells::look_under(std::span<const Change> changes,
                            absl::FunctionRef<Status(const Extent&, std::span<char>)> read) {
  std::vector<Extent> edges;  // Where one change ends and the next begins, nothing is cut.
  for (const Change& change : changes) {
    for (const std::uint64_t offset : {change.extent.offset, change.extent.end()}) {
      if (offset % kMarkCellBytes == 0) continue;
      const Extent edge{change.extent.volume, offset, 0};
      !edges.empty() && edges.back() == edge ? edges.pop_back() : edges.push_back(edge);
    }
  }
  for (const Extent& edge : edges) {
    const Extent cell = whole_cells({edge.volume, edge.offset, 1});
    Bytes under(cell.length, '\0');
    TRY(read(cell, under));
    look(edge, cell.offset, under);
  }
  return {};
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
  for (const auto& [cell, mark] : cells_) {
    if (on_bad == OnBad::kFail) return check_unmarked(cell.volume, cell.offset, mark);
    const Extent part = intersection(cell, extent);
    fill_with_mark(part.volume, part.offset, out.subspan(part.offset - extent.offset, part.length));
  }
  if (on_bad == OnBad::kMark) return {};
  return check_unmarked(extent.volume, extent.offset, {out.data(), out.size()});
}

std::vector<Change> CutCells::lay_over(std::span<const Change> changes) const {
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
  for (const auto& [cell, mark] : cells_) all.push_back({cell, mark});
  std::ranges::sort(all, {}, &Change::extent);
  return all;
}

}  // namespace tidemark::store
