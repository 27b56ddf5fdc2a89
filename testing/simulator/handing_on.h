// A standby's copy moves or is rebuilt, while it alone has some of the shard's past. Afterwards
// each member must give every snapshot and point whole, from its own disk, and none that was
// deleted.
#pragma once

#include "simulator/cluster.h"

namespace tidemark::simulator {

inline constexpr std::string_view kHandingOn =
    "handing-on";  // As a kind that a run is made to use.

struct HandingOn {
  // What strikes the copy that stays.
  enum class Wound { kNone, kVolume, kOldContent, kIndex };

  Wound wound = Wound::kNone;
  bool stayer_misses_some = false;  // It is down while a locked snapshot and some points are made.
  bool leaver_is_lost = false;      // It returns only after the rebuild.
  bool deletes_one = false;         // A snapshot, while either is down.
  bool moves_back = false;          // In the end, the stayer's copy moves to the leaver's node.

  std::string describe() const;
};

HandingOn draw_handing_on(fake::Random& random);
Status play(const HandingOn& plot, std::uint64_t seed);  // In a group of its own.

// Runs `tidemark move` for a copy of s0 to its end, or for two minutes.
Status move_copy(Cluster& cluster, const std::string& from, const std::string& to);

}  // namespace tidemark::simulator
