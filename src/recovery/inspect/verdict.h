// Comparing the checksums that a shard's source and its copies made of one range. No I/O.
#pragma once

#include <vector>

#include "base/ids.h"
#include "undo/history.pb.h"

namespace tidemark::inspect {

enum class Doubt {
  kStandby,  // Another copy agrees with the source, or this one cannot be read.
  kSource,   // The standby's copies agree with each other.
  kSourceUnreadable,
  kEither,
  kLocalCopy,  // It alone differs, or cannot be read.
};

struct Difference {
  Extent extent;
  Doubt doubt = Doubt::kEither;
  std::vector<std::size_t> copies;      // That differ from the source, as indexes into the digests.
  std::vector<std::size_t> unreadable;  // Those that gave no checksum, the source included.
};

// `digests` begin with the source's, and all cover `range`. Like neighbours are joined, up to
// what one request may read. The last may be a local copy's, which was made from the source, and so
// is no witness for it against the standby.
std::vector<Difference> judge(const std::vector<const history::proto::Digests*>& digests,
                              const Extent& range, std::uint64_t block_bytes,
                              bool has_local_copy = false);

}  // namespace tidemark::inspect
