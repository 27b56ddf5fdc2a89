#include "ship/batch.h"

namespace tidemark::ship {
namespace {
constexpr int kMaxPieces = 16384;
}

void add_piece(proto::Batch& batch, const backlog::Piece& piece) {
  batch.add_volumes(std::to_underlying(piece.extent.volume));
  batch.add_offsets(piece.extent.offset);
  batch.add_lengths(piece.extent.length * 2 + (piece.is_zero ? 1 : 0));
}

Result<Pieces> pieces_of(const proto::Batch& batch, const VolumeSizes& volumes) {
  const int count = batch.volumes_size();
  if (count > kMaxPieces || batch.offsets_size() != count || batch.lengths_size() != count) {
    return fail("a batch has a malformed list of pieces");
  }
  Pieces pieces;
  pieces.list.reserve(count);
  for (int i = 0; i < count; ++i) {
    const Extent extent{VolumeId{batch.volumes(i)}, batch.offsets(i), batch.lengths(i) / 2};
    const auto volume = volumes.find(extent.volume);
    if (volume == volumes.end() || extent.length == 0 || extent.offset > volume->second ||
        extent.length > volume->second - extent.offset) {
      return fail("a batch writes outside the shard's volumes");
    }
    const bool is_zero = batch.lengths(i) % 2 == 1;
    if (!is_zero) pieces.data_bytes += extent.length;
    if (pieces.data_bytes > kMaxBatchBytes) return fail("a batch is over the size limit");
    pieces.list.push_back({extent, is_zero});
  }
  return pieces;
}

}  // namespace tidemark::ship
