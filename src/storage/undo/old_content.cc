#include "undo/old_content.h"

#include <algorithm>

#include "backlog/read_ahead.h"
#include "base/zeroes.h"

namespace tidemark::undo {

backlog::ExtentSet changed_by(std::span<const store::Record> records) {
  backlog::ExtentSet changed;
  for (const store::Record& record : records) {
    if (record.kind != store::RecordKind::kNote && record.extent.length != 0) {
      changed.add(record.extent);
    }
  }
  return changed;
}

std::vector<Extent> gaps_in(const backlog::ExtentSet& set, const Extent& extent) {
  std::vector<Extent> gaps;
  backlog::ExtentSet::Reader reader(set, backlog::begin_of(extent));
  for (std::uint64_t at = extent.offset; at < extent.end();) {
    auto next = reader.next();
    if (!next || backlog::begin_of(*next) >= backlog::end_of(extent)) {
      next = {extent.volume, extent.end(), 0};
    }
    if (next->offset > at) gaps.push_back({extent.volume, at, next->offset - at});
    at = next->end();
  }
  return gaps;
}

Result<std::uint64_t> data_bytes_in(store::Image& image, Extent extent) {
  std::uint64_t bytes = 0;
  while (extent.length != 0) {
    const auto run = image.next_data(extent);
    TRY(run);
    if (!*run) break;
    const std::uint64_t end = std::min((*run)->end(), extent.end());
    bytes += end - (*run)->offset;
    extent = {extent.volume, end, extent.end() - end};
  }
  return bytes;
}

Status read_pieces(store::Image& image, Extent extent, PieceVisitor visit) {
  Bytes data;
  std::uint64_t data_end = 0;
  while (extent.length != 0) {
    Extent piece{extent.volume, extent.offset, std::min(extent.length, kMaxPieceBytes)};
    bool is_hole = false;
    // Looking for holes costs more than reading a small range.
    if (extent.length > kMaxPieceBytes && extent.offset >= data_end) {
      const auto run = image.next_data(extent);
      TRY(run);
      const std::uint64_t data_begin = *run ? (*run)->offset : extent.end();
      is_hole = data_begin > extent.offset;
      if (is_hole) piece.length = data_begin - extent.offset;
      if (*run) data_end = (*run)->end();
    }
    data.resize(is_hole ? 0 : piece.length);
    if (!is_hole) TRY(image.read_marking(piece.volume, piece.offset, data));
    TRY(visit(piece, is_zeroes(data) ? ByteView{} : data));
    extent = {extent.volume, piece.end(), extent.end() - piece.end()};
  }
  return {};
}

Status read_unsaved(store::Image& image, std::span<const store::Record> records,
                    backlog::ExtentSet& saved, PieceVisitor visit) {
  constexpr std::uint64_t kMaxSavedSetBytes = 16 * kMiB;
  const backlog::ExtentSet changed = changed_by(records);
  std::vector<Extent> gaps;
  for (backlog::ExtentSet::Reader reader(changed); const auto extent = reader.next();) {
    std::ranges::copy(gaps_in(saved, *extent), std::back_inserter(gaps));
  }
  backlog::start_reading(image, gaps, 16 * kMiB);  // A trim may cover terabytes.
  for (const Extent& gap : gaps) {
    TRY(read_pieces(image, gap, visit));
    saved.add(gap);
  }
  if (saved.memory_bytes() > kMaxSavedSetBytes) saved = {};
  return {};
}

}  // namespace tidemark::undo
