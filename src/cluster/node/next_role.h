// Which role a copy of a shard should have. Does no I/O. The first row that fits decides.
//
//   the site is | this copy                                     | role
//   ------------|-----------------------------------------------|--------------------------------
//   any         | is stopped, unless for the loss of a shard    | stays Stopped
//               | that it is no longer to serve                 |
//   any         | is new, and the node knows only the config    | Idle
//   source      | was the owner until a handover                | SteppingDown, and then Receiving
//   source      | is not the owner, and served an earlier epoch | Deposed, until it has rejoined
//   source      | is not the owner, and is the second copy      | Receiving from the owner, after
//               |                                               | Promoting if it has the image
//   source      | is not the owner, and anything else           | Idle, with its data left alone
//   source      | was handed the shard, and has not served since| Receiving until all is durable,
//               |                                               | Inheriting, and then Serving.
//               |                                               | Lost, if it is no local copy.
//   source      | served in this epoch                          | Serving, once judged current
//   source      | is in epoch 1, or has no image of a shard     | Founding, and then Serving
//               | of which no second copy can have one          |
//   source      | has no image of the epoch before              | Lost: it never serves stale data
//   source      | has one                                       | Receiving until all is durable,
//               |                                               | Promoting, and then Serving
//   deposed     | has a disk                                    | Deposed: read-only
//   standby     | served in an earlier epoch                    | Deposed, until it has rejoined
//   standby     | anything else                                 | Receiving
#pragma once

#include <cstdint>
#include <optional>

#include "wire/record.h"

namespace tidemark::node {

enum class StopReason {
  kFault,        // Of the disk. It needs a restart.
  kFullDisk,     // It tries again by itself.
  kLostDisk,     // The disk is old or empty. This is stored.
  kStranded,     // The disk is its own, but the neighbour that has its last writes is not.
  kLostHistory,  // It cannot go back to the cut that a promotion named.
  kShuttingDown,
};

// Whether a restore is the way out.
constexpr bool lacks_writes(StopReason reason) {
  return reason == StopReason::kLostDisk || reason == StopReason::kStranded;
}

enum class NextRole {
  kStopped,
  kIdle,
  kFounding,
  kLost,
  kServing,
  kReceiving,
  kPromoting,
  kInheriting,
  kSteppingDown,
  kDeposed
};

struct Situation {
  // --- The site
  wire::Role site = wire::Role::kSource;
  std::uint64_t epoch = 1;
  bool replicates = true;
  bool is_informed = true;  // The record is the site's, not only what this node's disks say.
  bool is_owner = true;
  bool is_covered = true;     // The cut where the epoch begins has this shard.
  bool was_promoted = false;  // From that cut, or from the last image of a shard that it lacks.
  bool feeds_second_copies = false;
  std::uint64_t owner_number = 0;  // As in wire/owners.h.
  // --- The copy
  bool is_local_copy = false;  // The source site keeps it current for good.
  bool has_disk = true;
  std::uint64_t stored_epoch = 0;  // Zero on a new disk.
  std::uint64_t served_epoch = 0;  // Zero if it has never served, or has rejoined since.
  bool has_stored_owner = true;    // Its stored epoch has the last handover.
  bool is_overruled = false;       // Its stored epoch is a rival of the site's, with that number.
  bool is_drained = false;         // It takes no more, and all that it has received is durable.
  std::optional<StopReason> stop;
};

NextRole next_role(const Situation& now);

}  // namespace tidemark::node
