// Where the bytes of one read lie. The loop makes it, and any thread may carry it out.
#pragma once

#include <absl/container/inlined_vector.h>

#include "store/extent_map.h"
#include "store/image.h"
#include "store/ring.h"

namespace tidemark::store {

class Volumes;

struct ReadPlan {
  // If a piece lies in the journal, its whole record is read, to verify it.
  struct Fetch {
    Piece piece;
    Boundary record_begin;
    Boundary record_end;

    std::uint64_t record_bytes() const { return record_end.lsn - record_begin.lsn; }
  };

  std::uint64_t bytes_to_handle() const;
  bool needs_below() const;
  // Both fill `out`, which is as long as the extent. This one gives false where it would wait for a
  // device, or if anything is amiss. If it needs what is `below`, that must be `volumes`.
  bool read_cached(const Ring& ring, Volumes& volumes, std::span<char> out) const;
  Status read_blocking(const Ring& ring, std::span<char> out) const;

  Extent extent;
  OnBad on_bad{};
  std::shared_ptr<Image> below;
  absl::InlinedVector<Fetch, 1> fetches;  // They tile the extent.
  std::shared_ptr<const void> pin;        // Of their records.
};

}  // namespace tidemark::store
