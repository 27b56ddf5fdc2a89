// One machine, or one path, fails and stays so. The recovery point must go on meanwhile.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kLastingFault = "lasting-fault";

// Strikes a group that is well, and fails unless the lag stays under the promised 30 s and comes
// down again. Every other time, the fault then stays until Mayhem::heal().
Status go_on_through_a_lasting_fault(Mayhem& m);

Status await_health(Cluster& cluster);  // And leaves a light load running.
bool uses_mirrors(const config::Config& config, const std::string& site);

}  // namespace tidemark::simulator
