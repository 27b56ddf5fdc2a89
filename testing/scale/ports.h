// What machines add to the messages that they send and receive.
//
// A machine passes one message in each slot of time, so a busy leader has a queue. It also stalls,
// which delays all its messages together.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "scale/dice.h"

namespace tidemark::scale {

struct NetworkModel {
  Nanos fixed;
  Nanos median;  // Of a lognormal delay on top,
  double sigma;  // and its spread.
  Nanos slot;
  double stalls_per_second;
  Nanos stall;        // The median.
  double unevenness;  // The spread of the machines' slowness.
  double busiest;     // The slowness of the host with the most writes.
};

// Fitted to 72 cloud machines, whose round trips took 2.1 ms, and 8.4 at p99.
inline constexpr NetworkModel kJittery{228us, 228us, 0.8, 20us, 19, 1420us, 0.2, 2.2};
inline constexpr NetworkModel kLan{12us, 8us, 0.6, 5us, 5, 100us, 0.1, 1};

class Port {
 public:
  Port(const NetworkModel& model, double slowness) : model_(model), slowness_(slowness) {}

  void set_slowness(double slowness) { slowness_ = slowness; }
  // When a message that comes at `time` has passed.
  Nanos pass(Nanos time, Dice& dice);

 private:
  NetworkModel model_;
  double slowness_;
  std::map<Nanos, Nanos> stalls_;  // The ends of the latest, by their beginnings.
  Nanos drawn_until_{};
  std::vector<std::int64_t> taken_ = std::vector<std::int64_t>(1U << 14U, -1);  // A ring of slots.
};

}  // namespace tidemark::scale
