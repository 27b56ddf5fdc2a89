#include "cli/heap_trimmer.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>

namespace tidemark::cli {
namespace {

constexpr Nanos kPeriod = 5s;
constexpr std::uint64_t kIdlePeriods = 3;  // By then idle channels have freed their windows.
constexpr double kMostCoresWhenIdle = 0.2;
constexpr std::uint64_t kLeastGrowth = 128 * kMiB;

std::uint64_t resident_bytes() {
  std::uint64_t size = 0;
  std::uint64_t pages = 0;
  std::ifstream("/proc/self/statm") >> size >> pages;
  return pages * static_cast<std::uint64_t>(getpagesize());
}

}  // namespace

void HeapTrimmer::tend(const ClientLog& clients) {
  const Nanos now = clock_.steady();
  if (now < looked_at_ + kPeriod) return;
  std::uint64_t requests = 0;
  for (const auto& [volume, usage] : clients.by_volume()) {
    requests += usage.reads.count + usage.writes.count;
  }
  const std::clock_t used = std::clock();
  const double cores = static_cast<double>(used - std::exchange(processor_time_, used)) /
                       CLOCKS_PER_SEC / to_seconds(now - std::exchange(looked_at_, now));
  if (std::exchange(requests_, requests) != requests || cores > kMostCoresWhenIdle) {
    idle_periods_ = 0;
    return;
  }
  if (++idle_periods_ < kIdlePeriods) return;
  worker_->run(
      [this] {
        least_resident_ = std::min(least_resident_, resident_bytes());
        if (resident_bytes() < least_resident_ + kLeastGrowth) return;
        malloc_trim(0);
        least_resident_ = resident_bytes();
      },
      {});
}

}  // namespace tidemark::cli
