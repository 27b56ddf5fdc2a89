// What a node does when many nodes share its machine, and threads queue for the cores.
//
// A wake-up costs more than the write that it serves. Left alone, the lightly loaded nodes spend
// every core on wake-ups, and the busy ones never catch up. So in a crowd the loop takes its events
// in *rounds*, some milliseconds apart.
//
// That relieves a machine only if nodes are what crowds it. Beside a busy engine it would only slow
// the writes, so a node with a machine of its own has no rounds. See journal/decisions/crowd.md.
#pragma once

#include <functional>

#include "base/units.h"

namespace tidemark::config {
struct Config;
}

namespace tidemark::os {

// Threads that run or wait to, for each core of the machine, at this moment.
using Gauge = std::function<double()>;

Gauge gauge_of_this_machine();
// Only numeric addresses count, and only in this network namespace.
std::size_t nodes_on_this_machine(const config::Config& config);
bool is_a_crowd(std::size_t nodes);  // For this machine's cores.

// How long a loop's rounds last. They grow within a surge, and are still long when the next comes.
class Rounds {
 public:
  explicit Rounds(Gauge gauge) : gauge_(std::move(gauge)) {}
  Nanos length(Nanos now);  // Zero: take events as they come.

 private:
  Gauge gauge_;
  Nanos looked_at_{};
  Nanos length_{};
};

}  // namespace tidemark::os
