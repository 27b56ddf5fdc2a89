#include "bandwidth/horizon.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

namespace tidemark::bandwidth {
namespace {

constexpr Nanos kRoundTrip = 35ms;
constexpr Nanos kCutPeriod = 25ms;
constexpr std::int64_t kLinkBytesPerMs = 30'000;
constexpr std::uint64_t kWriteBytes = 2700;

struct Outcome {
  Nanos longest_queue{};
  Nanos longest_wait{};  // From a cut until all of it has left the link's queue.
  int holds = 0;
};

// Eight uneven shards send at each cut, and whenever 128 KiB have gathered.
// `load` is the share of the link that they write, and `detour` adds to the round trip.
Outcome run(
    const std::function<double(Nanos)>& load,
    const std::function<Nanos(Nanos)>& detour = [](Nanos) { return 0ns; }) {
  struct Batch {
    std::uint64_t end = 0;
    Nanos sent_at{};
    Nanos received_at{};
  };
  struct Shard {
    double share = 0;
    Horizon horizon;
    std::uint64_t written = 0;
    std::uint64_t sent = 0;
    std::deque<std::pair<std::uint64_t, Nanos>> cuts;
    std::deque<Batch> in_flight;
  };
  std::vector<Shard> shards;
  for (int weight = 5; weight <= 12; ++weight) shards.push_back({.share = weight / 68.0});
  std::mt19937 random(1);
  Outcome outcome;
  Nanos link_free_at{};
  for (Nanos now = 1ms; now < 20s; now += 1ms) {
    std::ranges::shuffle(shards, random);
    for (Shard& shard : shards) {
      const double writes = load(now) * kLinkBytesPerMs * shard.share / kWriteBytes;
      shard.written += kWriteBytes * std::poisson_distribution<std::uint64_t>(writes)(random);
      shard.horizon.note_written(shard.written, now);
      if (now % kCutPeriod == 0ns) shard.cuts.emplace_back(shard.written, now);
      for (; !shard.in_flight.empty() && shard.in_flight.front().received_at <= now;
           shard.in_flight.pop_front()) {
        const Batch& batch = shard.in_flight.front();
        shard.horizon.note_received(batch.end, now - batch.sent_at, now);
      }
      while (!shard.cuts.empty() || shard.written - shard.sent >= 128 * kKiB) {
        const std::uint64_t end = shard.cuts.empty() ? shard.written : shard.cuts.front().first;
        const Nanos waited = shard.in_flight.empty() ? 0ns : now - shard.in_flight.front().sent_at;
        const std::uint64_t bytes =
            std::min(end - shard.sent, shard.horizon.room(shard.sent, waited));
        outcome.holds += static_cast<int>(bytes < end - shard.sent);
        if (bytes == 0 && shard.sent < end) break;
        link_free_at = std::max(link_free_at, now) +
                       Nanos(1ms) * static_cast<std::int64_t>(bytes) / kLinkBytesPerMs;
        shard.sent += bytes;
        shard.in_flight.push_back({shard.sent, now, link_free_at + kRoundTrip + detour(now)});
        outcome.longest_queue = std::max(outcome.longest_queue, link_free_at - now);
        if (shard.sent < end || shard.cuts.empty()) break;
        const Nanos wait = link_free_at - shard.cuts.front().second;
        if (now > 12s) outcome.longest_wait = std::max(outcome.longest_wait, wait);
        shard.cuts.pop_front();
      }
    }
  }
  return outcome;
}

// The surge leaves 80 ms of the link's time queued, and a cut's own bytes take 25 more.
TEST(Horizon, ASurgeWaitsAtTheSourcesAndNoLongerThanInOneQueue) {
  const Outcome outcome = run([](Nanos now) { return now % 5s < 4750ms ? 0.857 : 1.32; });
  EXPECT_LT(outcome.longest_queue / 1ms, 45);
  EXPECT_LT(outcome.longest_wait / 1ms, 125);
}

TEST(Horizon, HoldsNothingOnALinkWithRoom) {
  EXPECT_EQ(run([](Nanos now) { return now % 5s < 4750ms ? 0.1 : 0.15; }).holds, 0);
}

TEST(Horizon, GetsUsedToALongerRoute) {
  const Outcome outcome =
      run([](Nanos) { return 0.3; }, [](Nanos now) { return now < 1s ? 0ms : 20ms; });
  EXPECT_LT(outcome.longest_wait / 1ms, 40);
}

}  // namespace
}  // namespace tidemark::bandwidth
