// Members that are slow, but not dead. Each sickness outlasts restarts of its member.
#pragma once

#include "base/units.h"
#include "lab/layout.h"

namespace tidemark::lab {

// The hidden commands that run them.
inline constexpr const char* kSlowNetwork = "slow-network";
inline constexpr const char* kSlowCpu = "slow-cpu";

// The default is sound.
struct Sickness {
  Nanos disk{};     // For each request to the device, or kHung.
  Nanos network{};  // For each packet that it sends.
  double cpu_percent = 100;
};

// Replaces whatever sickness the member had.
Status set_sickness(const Layout& layout, const Member& member, const Sickness& sickness);

// Holds each packet of a netfilter queue for `delay`.
Status run_slow_network(std::uint16_t queue, Nanos delay);
// Lets the process that `record` notes run for that share of the time, until SIGTERM.
Status run_slow_cpu(const Path& record, double percent);

}  // namespace tidemark::lab
