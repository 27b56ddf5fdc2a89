#include "history/old_content.h"

#include <algorithm>

#include "base/zeroes.h"

namespace tidemark::history {

backlog::ExtentSet changed_by(std::span<const store::Record> records) {
  backlog::ExtentSet changed;
  for (const store::Record& record : records) {
    if (record.kind != store::RecordKind::kNote && record.extent.length != 0) {
      changed.add(record.extent);
    }
  }
  return changed;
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
    if (!is_hole) TRY(image.read(piece.volume, piece.offset, data));
    TRY(visit(piece, is_zeroes(data) ? ByteView{} : data));
    extent = {extent.volume, piece.end(), extent.end() - piece.end()};
  }
  return {};
}

}  // namespace tidemark::history
