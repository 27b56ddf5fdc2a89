// The speed of a job once it is under way. A terabyte would go at that speed, while a gigabyte
// spends much of its time starting and ending.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "bench/figures.h"

namespace tidemark::bench {

class Flow {
 public:
  // `count` is called on another thread. The job raises it by `bytes`.
  Flow(const std::function<double()>& count, double bytes);

  // From a quarter of the bytes to nine tenths. Null if those were not seen apart.
  Figures bytes_per_second() const;

 private:
  std::atomic<double> rate_ = 0;
  std::jthread watcher_;
};

}  // namespace tidemark::bench
