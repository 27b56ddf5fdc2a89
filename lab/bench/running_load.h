// A load that runs beside the caller, from start() to end().
#pragma once

#include <atomic>
#include <future>

#include "workload/load.h"

namespace tidemark::bench {

inline constexpr Nanos kUntilEnded = 24h;  // For the last phase.

// Fails if a write was refused or a read was wrong.
Status check_answers(const workload::LoadReport& load);

class RunningLoad {
 public:
  RunningLoad() = default;
  RunningLoad(const RunningLoad&) = delete;
  RunningLoad& operator=(const RunningLoad&) = delete;
  ~RunningLoad() { stop_ = true; }

  // Returns once every volume is connected. Goes on where the record ends, if there is one.
  Status start(workload::LoadOptions options);
  Result<workload::LoadReport> end();  // Checks the answers.

 private:
  std::atomic<bool> stop_;
  std::future<Result<workload::LoadReport>> report_;
};

}  // namespace tidemark::bench
