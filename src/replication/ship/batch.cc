#include "ship/batch.h"

#include <numeric>

#include "base/rules.h"
#include "wire/extents.h"

namespace tidemark::ship {
namespace {

constexpr int kMaxPieces = 16384;

std::uint64_t fold(std::uint64_t folded, const backlog::Piece& piece) {
  return store::fold_checksum(folded, piece.extent, piece.is_zero, piece.checksum);
}

}  // namespace

void add_piece(proto::Batch& batch, const backlog::Piece& piece) {
  wire::add_extent(*batch.mutable_pieces(), piece.extent, piece.is_zero);
  batch.set_checksum(fold(batch.checksum(), piece));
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

void set_checksums(std::span<backlog::Piece> pieces, ByteView data) {
  for (backlog::Piece& piece : pieces) {
    if (piece.is_zero) continue;
    piece.checksum = store::checksum_of(data.substr(0, piece.extent.length));
    data.remove_prefix(piece.extent.length);
  }
}

Status verify(const proto::Batch& batch, Pieces& pieces, ByteView data) {
  if (data.size() != pieces.data_bytes) return fail("a batch is malformed");
  set_checksums(pieces.list, data);
  const auto found =
      std::accumulate(pieces.list.begin(), pieces.list.end(), std::uint64_t{0}, fold);
  if (found == batch.checksum() || !rule_holds("check-each-batch")) return {};
  return fail("a batch does not match its checksum; if this recurs, test both machines' memory");
}

}  // namespace tidemark::ship
