#include "bench/flow.h"

#include <cmath>

namespace tidemark::bench {

Flow::Flow(const std::function<double()>& count, double bytes)
    : watcher_([this, before = count(), count, bytes](const std::stop_token& stop) {
        const auto await = [&](double share) {
          while (!stop.stop_requested() && count() - before < share * bytes) {
            std::this_thread::sleep_for(5ms);
          }
          return std::pair(count(), std::chrono::steady_clock::now());
        };
        const auto [first, began] = await(0.25);
        const auto [last, ended] = await(0.9);
        if (!stop.stop_requested()) rate_ = (last - first) / to_seconds(ended - began);
      }) {}

Figures Flow::bytes_per_second() const {
  return rate_ > 0 ? Figures(std::llround(rate_)) : Figures();
}

}  // namespace tidemark::bench
