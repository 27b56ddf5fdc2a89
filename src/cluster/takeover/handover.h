// When a sealed shard is handed to its local copy; see journal/decisions/handover.md. Does no I/O.
//
//   the seal is of                     | it is handed over
//   -----------------------------------|---------------------------------------------------
//   a move                             | at once
//   a takeover, a crash or a hung disk | `move_after` from its last sign of life, or on an order
//   a planned stop                     | only on an order
//   an heir that has not unsealed      | back again, after `move_after` or on an order
//
// Invariant: a key becomes HANDING_OVER only by a swap from the very seal that the local copy
// durably holds exactly. The standby must have committed it too, unless its owner said otherwise.
#pragma once

#include "mirror/shard_key.h"
#include "notes/notes.pb.h"
#include "ship/protocol.h"

namespace tidemark::takeover {

// An owner that has sealed for a move waits this long, and then serves again.
inline constexpr Nanos kLongestMove = 8s;

// Only what an heir must know of the volumes. Their past and their lives are left out.
mirror::proto::HeirTerms sums_for_heir(const ship::proto::Layout& layout);

// What a stand-in has found.
struct Estate {
  std::string local_copy;
  std::string why_seal_is_doubted;
  std::string why_standby_lacks_it;
  std::string why_local_copy_lacks_it;
  std::optional<mirror::proto::Readiness> heir;
  ship::VolumeSizes configured;
  bool is_standby_past_it = false;
  bool may_standby_have_it_soon = false;
  bool has_rejoined = true;  // The other site, since a promotion.
};

// These give the empty text if there is no such reason.
std::string obstacle_to_handover(const mirror::ShardKey& seal, const Estate& estate);
std::string why_not_unasked(const mirror::ShardKey& seal, std::optional<Nanos> move_after,
                            Nanos wall_time);
// One of those. It holds back only a return to an earlier owner.
std::string why_handovers_rest(const wire::Owner& owner, const std::string& heir, Nanos wall_time);

// How long a silent owner is given before it is sealed, so that the lease has run out when the
// handover is due. No limit if there is none: its neighbours' channels then decide.
Nanos longest_silence(std::optional<Nanos> move_after);

// For how long after `seal` was first seen its owner may still answer reads.
Nanos lease_after(const mirror::ShardKey& seal);

// The value that takes the shard from `owner`.
mirror::ShardKey handed_over(mirror::ShardKey seal, const std::string& owner, bool is_asked,
                             Nanos wall_time);

}  // namespace tidemark::takeover
