// What the standby's copies say of its history as a whole.
#pragma once

#include <optional>

#include "status/problem.h"
#include "status/survey.h"

namespace tidemark::status {

struct HistoryHealth {
  // How far back every shard can go. Zero without a history, and none if no copy of one answers.
  std::optional<Nanos> reach;
  Problems problems;  // Why it, or a snapshot, is or will be less than was asked for.
};

HistoryHealth history_health_of(const config::Config& config, const Answers& standby);

}  // namespace tidemark::status
