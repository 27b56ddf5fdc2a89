#include "ship/batch.h"

#include "wire/extents.h"

namespace tidemark::ship {
namespace {
constexpr int kMaxPieces = 16384;
}

void add_piece(proto::Batch& batch, const backlog::Piece& piece) {
  wire::add_extent(*batch.mutable_pieces(), piece.extent, piece.is_zero);
}

bool is_writable(const Extent& extent, const VolumeSizes& volumes) {
  const auto volume = volumes.find(extent.volume);
  return volume != volumes.end() && extent.length > 0 && extent.lies_within(volume->second);
}

Result<Pieces> pieces_of(const proto::Batch& batch, const VolumeSizes& volumes) {
  const int count = wire::count_of(batch.pieces());
  if (count > kMaxPieces) return fail("a batch has too many pieces");
  Pieces pieces;
  pieces.list.reserve(count);
  TRY(wire::for_each_extent(batch.pieces(), [&](const Extent& extent, bool is_zero) -> Status {
    if (!is_writable(extent, volumes)) return fail("a batch writes outside the shard's volumes");
    if (!is_zero) pieces.data_bytes += extent.length;
    if (pieces.data_bytes > kMaxBatchBytes) return fail("a batch is over the size limit");
    pieces.list.push_back({extent, is_zero});
    return {};
  }));
  return pieces;
}

}  // namespace tidemark::ship
