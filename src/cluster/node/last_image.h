// What a promoted site's copies make of a handover, until the other site has rejoined.
//
// A second copy is then all that backs its owner, so it is never without an image. But an heir
// applies all that it holds, and a former owner has, and that is no cut. So either takes what it
// has as its *last image*, until it holds a commit. A restore gives that back as a database that is
// whole within the shard, and joins it to no other shard's.
#pragma once

#include "node/role.h"

namespace tidemark::node {

// At `lsn` of the copy's own journal. `source` has an incarnation only if it is just that position.
inline ship::proto::HeldCut last_image(std::uint64_t epoch, const wire::Position& source, Lsn lsn) {
  ship::proto::HeldCut image;
  *image.mutable_cut()->mutable_name() = wire::end_of_epoch(epoch);
  *image.mutable_source_position() = source;
  image.set_lsn(std::to_underlying(lsn));
  return image;
}

inline bool is_last_image(const ship::proto::HeldCut& image, std::uint64_t epoch) {
  return wire::cut_of(image.cut().name()) == wire::cut_of(wire::end_of_epoch(epoch));
}

}  // namespace tidemark::node
