// The list of pieces in a batch's head.
#pragma once

#include <span>
#include <vector>

#include "ship/protocol.h"

namespace tidemark::ship {

// The piece must have its checksum.
void add_piece(proto::Batch& batch, const backlog::Piece& piece);

struct Pieces {
  std::vector<backlog::Piece> list;
  std::uint64_t data_bytes = 0;
};

// Whether a record may write to `extent`: it is not empty, and lies within one of `volumes`.
bool is_writable(const Extent& extent, const VolumeSizes& volumes);

// Refuses pieces that lie outside `volumes`, and batches over the limits.
Result<Pieces> pieces_of(const proto::Batch& batch, const VolumeSizes& volumes);

// For bytes that were just read from a volume, and so checked. `data` holds those of each piece.
void set_checksums(std::span<backlog::Piece> pieces, ByteView data);
// Sets the checksums, and fails unless they are the ones that the batch was made from.
Status verify(const proto::Batch& batch, Pieces& pieces, ByteView data);

}  // namespace tidemark::ship
