// Many of the product's own nodes in simulated time, on a network whose messages cost time, under
// the peak's rate of writes. The link has no cap, and the processors no limit.
#pragma once

#include <vector>

#include "base/result.h"
#include "scale/ledger.h"

namespace tidemark::scale {

struct Plan {
  int hosts = 60;  // The standby has a fifth as many.
  bool is_lan = false;
  bool has_mirrors = true;
  double writes_per_second = 150'000;
  Nanos length = 8s;
  Nanos cut_period = 25ms;
  Nanos pause_gap{};  // Each machine stands still for 10 to 160 ms once in this long. Zero: never.
  std::uint64_t seed = 1;
};

struct Figures {
  std::vector<Nanos> lags;    // Sorted.
  std::vector<Nanos> writes;  // How long each took. Sorted.
  double held_share = 0;      // Of the writes.
  Nanos longest_hold{};
  double cut_messages_per_second = 0;
  Ledger::Verdict verdict;
};

Result<Figures> run(const Plan& plan);

}  // namespace tidemark::scale
