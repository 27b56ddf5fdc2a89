// A source host is lost while the group has a long backlog. The standby must go on committing that
// cycle by cycle, whoever ships the host's part.
#pragma once

#include "simulator/cluster.h"

namespace tidemark::simulator {

inline constexpr std::string_view kBacklogLoss =
    "backlog-loss";  // As a kind that a run is made to use.

// In a group of its own.
Status lose_a_host_in_a_backlog(std::uint64_t seed);

// Gives the longest time with no commit of the whole image, until that is under 2 s behind.
Result<Nanos> await_drain(Cluster& cluster);

}  // namespace tidemark::simulator
