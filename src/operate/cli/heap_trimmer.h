// Gives back the memory that a backlog or a copy has left free inside the heap. The C library locks
// the heap meanwhile, for a tenth of a second or more, so it waits until the node is nearly idle.
// Loop thread only.
#pragma once

#include <ctime>

#include "cli/client_log.h"
#include "env/loop.h"

namespace tidemark::cli {

class HeapTrimmer {
 public:
  HeapTrimmer(env::Loop& loop, const env::Clock& clock)
      : clock_(clock), worker_(loop.worker("trim", env::Priority::kBackground)) {}

  void tend(const ClientLog& clients);  // Again and again.

 private:
  const env::Clock& clock_;
  Nanos looked_at_ = clock_.steady();
  std::clock_t processor_time_ = std::clock();
  std::uint64_t requests_ = 0;
  std::uint64_t idle_periods_ = 0;
  std::uint64_t least_resident_ = 0;  // The worker's. Since the last trim.
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::cli
