// Sixty uneven shards write the customer's peak, and ship it as ship/transmitter does.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

#include "bandwidth/client.h"
#include "bandwidth/horizon.h"
#include "bandwidth/pacer.h"
#include "fake/world.h"

namespace tidemark::bandwidth {
namespace {

constexpr int kShards = 60;
constexpr Nanos kRoundTrip = 35ms;
constexpr Nanos kCutPeriod = 25ms;
constexpr Nanos kStep = 5ms;
constexpr double kUsableBytesPerSecond = 300e6;
constexpr std::uint64_t kWriteBytes = 3500;  // Half as many as the mix has, to vary as much.
constexpr std::uint64_t kWorthwhileBytes = 80 * kKiB;
constexpr std::size_t kBehindCuts = 8;

struct Link {
  double bytes_per_second = 0;
  Nanos free_at{};
};

class Shard {
 public:
  Shard(fake::World& world, Link& link, const std::string& name, std::uint64_t cap)
      : world_(world),
        link_(link),
        client_(world.add_machine(name, "east").env(), kShards, cap),
        allowance_(client_, name, {[this] { return demand(); }, [this] { pump(); }}) {}

  void follow(const std::string& leader) { client_.set_leader(leader); }
  void write(std::uint64_t bytes) {
    written_ += bytes;
    horizon_.note_written(written_, world_.now());
    if (world_.now() / kCutPeriod != std::exchange(last_cut_, world_.now() / kCutPeriod)) {
      unsent_.push_back({written_, last_cut_});
    }
    pump();
  }
  // Of the newest cut that has left the link's queue.
  Nanos age() const { return world_.now() - crossed_ * kCutPeriod; }

  Nanos standby_busy_until{};
  double standby_bytes_per_second = 1e12;

 private:
  struct Cut {
    std::uint64_t end = 0;
    std::int64_t number = 0;
  };

  Demand demand() const {
    const std::int64_t next = unsent_.empty() ? last_cut_ + 1 : unsent_.front().number;
    return {static_cast<std::uint64_t>(next), written_ - sent_, sent_ - received_,
            unsent_.size() > kBehindCuts};
  }

  Nanos unreceived_for() const { return sent_at_.empty() ? 0ns : world_.now() - sent_at_.front(); }

  std::uint64_t room_before_horizon() {
    if (!allowance_.is_nearly_full() || demand().is_behind) return UINT64_MAX;
    const std::uint64_t room = horizon_.room(sent_, unreceived_for());
    return room == 0 && sent_at_.empty() ? UINT64_MAX : room;
  }

  void pump() {
    while ((!unsent_.empty() || written_ - sent_ >= kWorthwhileBytes) && unreceived_for() < 1s) {
      const std::uint64_t end = unsent_.empty() ? written_ : unsent_.front().end;
      const std::uint64_t room = std::min(room_before_horizon(), allowance_.step_bytes());
      if (end > sent_ && (room == 0 || !allowance_.may_send(sent_ - received_))) return;
      send(std::min(end - sent_, room));
    }
  }

  static Nanos time_for(std::uint64_t bytes, double rate) {
    return duration_cast<Nanos>(static_cast<double>(bytes) / rate * 1s);
  }

  void send(std::uint64_t bytes) {
    const Nanos now = world_.now();
    sent_ += bytes;
    sent_at_.push_back(now);
    allowance_.on_sent(bytes);
    link_.free_at = std::max(link_.free_at, now) + time_for(bytes, link_.bytes_per_second);
    standby_busy_until =
        std::max(standby_busy_until + time_for(bytes, standby_bytes_per_second), link_.free_at);
    if (!unsent_.empty() && unsent_.front().end == sent_) {
      world_.after(standby_busy_until - now,
                   [this, cut = unsent_.front()] { crossed_ = cut.number; });
      unsent_.pop_front();
    }
    const Nanos took = standby_busy_until + kRoundTrip - now;
    world_.after(took, [=, this] {
      received_ += bytes;
      sent_at_.pop_front();
      horizon_.note_received(received_, took, world_.now());
      allowance_.on_delivered(bytes, took);
      pump();
    });
  }

  fake::World& world_;
  Link& link_;
  std::uint64_t written_ = 0;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  std::int64_t last_cut_ = 0;
  std::int64_t crossed_ = 0;
  std::deque<Cut> unsent_;
  std::deque<Nanos> sent_at_;
  Horizon horizon_;
  Client client_;
  Allowance allowance_;
};

// The parameter is whether a cap, and not the link, is the limit.
class LiveLoad : public testing::TestWithParam<bool> {
 protected:
  // Ages are the greatest, in ms.
  struct Seen {
    std::int64_t of_the_last = 0;
    std::int64_t of_the_median = 0;
    std::int64_t recovered_after = 0;  // The last age of over 100 ms.
    double grants_per_second = 0;
  };

  LiveLoad() {
    for (int index = 0; index < kShards; ++index) {
      const std::string name = fmt::format("s{}", index);
      names.insert(name);
      shards.emplace_back(world, link, name, cap);
      shares.push_back(index == 0 ? 0.09 : 0.91 * (index + 15) / (59 * 45));
    }
    world.network().tap([this](const fake::Network::Route& route, const env::Message&) {
      grants += static_cast<int>(route.is_reply);
    });
    elect("first");
    run(3s, 0.5);
    run(3s);
  }

  void elect(const std::string& leader) {
    pacer.emplace(world.add_machine(leader, "east").env(), names, names, cap);
    for (Shard& shard : shards) shard.follow(leader);
  }

  Seen run(Nanos length, double load = 0.857) {
    Seen seen;
    grants = 0;
    for (Nanos passed{}; passed < length; passed += kStep) {
      world.run_for(kStep);
      std::vector<std::int64_t> ages;
      for (int index = 0; index < kShards; ++index) {
        const double bytes = load * kUsableBytesPerSecond * to_seconds(kStep) * shares[index];
        shards[index].write(kWriteBytes *
                            std::poisson_distribution<std::uint64_t>(bytes / kWriteBytes)(random));
        ages.push_back(shards[index].age() / 1ms);
      }
      std::ranges::sort(ages);
      seen.of_the_last = std::max(seen.of_the_last, ages.back());
      seen.of_the_median = std::max(seen.of_the_median, ages[kShards / 2]);
      if (ages.back() > 100) seen.recovered_after = passed / 1ms;
    }
    seen.grants_per_second = grants / to_seconds(length);
    return seen;
  }

  fake::World world;
  std::uint64_t cap = GetParam() ? std::llround(kUsableBytesPerSecond) : 0;
  Link link{GetParam() ? 312e6 : kUsableBytesPerSecond};
  std::set<std::string> names;
  std::deque<Shard> shards;
  std::vector<double> shares;
  std::optional<Pacer> pacer;
  std::mt19937 random{1};
  int grants = 0;
};
INSTANTIATE_TEST_SUITE_P(Capped, LiveLoad, testing::Bool());

TEST_P(LiveLoad, ACalmOneWaitsForNothingAndNeedsFewGrants) {
  const Seen seen = run(5s);
  EXPECT_LT(seen.of_the_last, 70);
  EXPECT_LT(seen.grants_per_second, 500);
}

// Each leaves 80 ms of the link's time queued, and a cut's own bytes take 25 more.
TEST_P(LiveLoad, ASurgeWaitsLittleLongerThanInOneQueue) {
  for (int surge = 0; surge < 3; ++surge) {
    run(250ms, 1.32);
    EXPECT_LT(run(4750ms).of_the_last, 145);
  }
}

TEST_P(LiveLoad, ASlowStandbyNodeLeavesTheLinkToTheOtherShards) {
  for (int index = 0; index < kShards; index += 12) {
    shards[index].standby_bytes_per_second = 0.5 * shares[index] * kUsableBytesPerSecond;
  }
  EXPECT_LT(run(5s).of_the_median, 400);
  for (Shard& shard : shards) shard.standby_bytes_per_second = 1e12;
  const Seen after = run(10s);
  EXPECT_LT(after.of_the_median, 600);
  EXPECT_LT(after.recovered_after, 7000);
}

TEST_P(LiveLoad, ANewLeaderHoldsNoShardUp) {
  elect("second");
  EXPECT_LT(run(3s).of_the_last, 100);
}

}  // namespace
}  // namespace tidemark::bandwidth
