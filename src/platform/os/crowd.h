// What a node does when many nodes share its machine, and threads queue for the cores.
//
// A wake-up costs more than the write that it serves. Left alone, the lightly loaded nodes spend
// every core on wake-ups, and the busy ones never catch up. So in a crowd the loop takes its events
// in *rounds*, and background jobs wait for a free core.
//
// That relieves a machine only if nodes are what crowds it. Beside a busy engine it would only slow
// the writes, so a node with a machine of its own has no Crowd. See journal/decisions/crowd.md.
#pragma once

#include <functional>

#include "base/units.h"

namespace tidemark::config {
struct Config;
}

namespace tidemark::os {

// Threads that run or wait to, for each core of the machine, at this moment. Any thread.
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

// How long a background worker leaves the cores to others: for a surge, and at most a third of any
// longer time.
class Deference {
 public:
  explicit Deference(Gauge gauge) : gauge_(std::move(gauge)) {}
  Nanos pause(Nanos now);  // Before a job, and again after each pause until it is zero.

 private:
  Gauge gauge_;
  Nanos asked_at_{};
  Nanos lent_{};
  bool was_pausing_ = false;
};

}  // namespace tidemark::os
