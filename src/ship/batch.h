// The list of pieces in a batch's head.
#pragma once

#include <vector>

#include "ship/protocol.h"

namespace tidemark::ship {

void add_piece(proto::Batch& batch, const backlog::Piece& piece);

struct Pieces {
  std::vector<backlog::Piece> list;
  std::uint64_t data_bytes = 0;
};

// Whether a record may write to `extent`: it is not empty, and lies within one of `volumes`.
bool is_writable(const Extent& extent, const VolumeSizes& volumes);

// Refuses pieces that lie outside `volumes`, and batches over the limits.
Result<Pieces> pieces_of(const proto::Batch& batch, const VolumeSizes& volumes);

}  // namespace tidemark::ship
