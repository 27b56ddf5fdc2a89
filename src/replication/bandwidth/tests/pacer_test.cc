// The leader and its clients, with shards that send into one first-in, first-out link.
#include "bandwidth/pacer.h"

#include <gtest/gtest.h>

#include <deque>

#include "bandwidth/cap.h"
#include "bandwidth/client.h"
#include "fake/world.h"

namespace tidemark::bandwidth {
namespace {

struct Link {
  double bytes_per_second = 30e6;
  Nanos round_trip = 35ms;
  Nanos free_at{};
  Nanos longest_wait{};
  double delivered_bytes = 0;
};

// Has a backlog of a million cycles of `cycle_bytes` each.
class Shard {
 public:
  Shard(fake::World& world, Link& link, const std::string& name, std::uint64_t cycle_bytes)
      : world_(world),
        link_(link),
        cycle_bytes_(cycle_bytes),
        client_(world.add_machine(name, "east").env(), 3, 0),
        allowance_(std::in_place, client_, name,
                   Allowance::Events{[this] { return demand(); }, [this] { pump(); }}) {
    client_.set_leader("leader");
  }
  std::uint64_t next_cut() const { return sent_bytes_ / cycle_bytes_; }
  void hang() { is_hung_ = true; }
  void stop() {
    hang();
    allowance_.reset();
  }
  void go_on() {
    is_hung_ = false;
    pump();
  }

 private:
  Demand demand() const {
    return {next_cut(), cycle_bytes_ * 1'000'000 - sent_bytes_, in_flight_bytes_, true};
  }

  void pump() {
    while (!is_hung_ && allowance_->may_send(in_flight_bytes_)) {
      const std::uint64_t bytes = std::min(allowance_->step_bytes(), 256 * kKiB);
      sent_bytes_ += bytes;
      in_flight_bytes_ += bytes;
      allowance_->on_sent(bytes);
      const Nanos now = world_.now();
      link_.longest_wait = std::max(link_.longest_wait, link_.free_at - now);
      link_.free_at =
          std::max(link_.free_at, now) +
          Nanos(std::llround(1e9 * static_cast<double>(bytes) / link_.bytes_per_second));
      const Nanos took = link_.free_at + link_.round_trip - now;
      world_.after(took, [=, this] {
        in_flight_bytes_ -= bytes;
        link_.delivered_bytes += static_cast<double>(bytes);
        if (allowance_) allowance_->on_delivered(bytes, took);
        pump();
      });
    }
  }

  fake::World& world_;
  Link& link_;
  std::uint64_t cycle_bytes_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t in_flight_bytes_ = 0;
  Client client_;
  std::optional<Allowance> allowance_;
  bool is_hung_ = false;
};

class Pacing : public testing::Test {
 protected:
  double rate_over(Nanos time) {
    link.delivered_bytes = 0;
    link.longest_wait = 0ns;
    world.run_for(time);
    return link.delivered_bytes / to_seconds(time);
  }
  void limit(std::uint64_t cap) {
    set_cap(leader.env(), "east", cap, [](const Status& done) { EXPECT_TRUE(done); });
    world.run_for(3s);
  }

  fake::World world;
  Link link;
  fake::Machine& leader = world.add_machine("leader", "east");
  std::optional<Pacer> pacer{std::in_place, leader.env(),
                             std::set<std::string>{"hot", "warm", "cold"},
                             std::set<std::string>{"hot", "warm", "cold"}, 0};
  Shard hot{world, link, "hot", 800 * kKiB};
  Shard warm{world, link, "warm", 100 * kKiB};
  Shard cold{world, link, "cold", 10 * kKiB};
};

TEST_F(Pacing, LinkIsBusyItsQueueShortAndShardsLevel) {
  world.run_for(2s);
  EXPECT_GT(rate_over(20s), 0.98 * link.bytes_per_second);
  EXPECT_LT(link.longest_wait, 2 * link.round_trip);
  EXPECT_NEAR(hot.next_cut(), warm.next_cut(), 20);
  EXPECT_NEAR(hot.next_cut(), cold.next_cut(), 40);
}

TEST_F(Pacing, FollowsALinkThatChanges) {
  for (const double rate : {300e6, 5e6, 100e6}) {
    link.bytes_per_second = rate;
    world.run_for(12s);
    EXPECT_GT(rate_over(5s), 0.97 * rate);
    EXPECT_LT(link.longest_wait, 4 * link.round_trip) << rate;
  }
}

TEST_F(Pacing, DelayOfOthersMakingDoesNotStarveIt) {
  world.run_for(3s);
  link.round_trip = 150ms;
  world.run_for(8s);
  EXPECT_GT(rate_over(5s), 0.95 * link.bytes_per_second);
}

TEST_F(Pacing, CapIsHeldToAndChangesLive) {
  for (const double cap : {10e6, 1e6, 20e6}) {
    limit(std::llround(cap));
    EXPECT_NEAR(rate_over(10s), cap, 0.03 * cap);
  }
  EXPECT_NEAR(hot.next_cut(), cold.next_cut(), 40);
  limit(0);
  EXPECT_GT(rate_over(5s), 0.97 * link.bytes_per_second);
}

// Batches are charged only once they are packed, so a burst can leave a debt of several.
TEST(PacingUnderACap, AQuietShardPaysItsDebtAtTheGroupsRate) {
  for (const std::uint64_t cap : {5'000'000, 200'000}) {
    fake::World world;
    Pacer pacer(world.add_machine("leader", "east").env(), {"host"}, {"busy", "quiet"}, cap);
    Client client(world.add_machine("host", "east").env(), 2, cap);
    client.set_leader("leader");
    std::uint64_t cut = 1;
    Allowance busy(client, "busy", {[&] { return Demand{cut, 64 * kKiB, 128 * kKiB}; }, [] {}});
    Allowance quiet(client, "quiet", {[] { return Demand{1, 512}; }, [] {}});
    quiet.on_sent(kMiB);
    const Nanos began = world.now();
    for (; !quiet.may_send(0) && world.now() - began < 1min; ++cut) {
      busy.on_delivered(64 * kKiB, 35ms);
      world.run_for(25ms);
    }
    const double at_the_cap = static_cast<double>(kMiB) / static_cast<double>(cap);
    EXPECT_GE(to_seconds(world.now() - began), at_the_cap);
    EXPECT_LT(to_seconds(world.now() - began), 4 * at_the_cap + 1);
  }
}

TEST_F(Pacing, CapOutlivesTheLeader) {
  limit(6'000'000);
  pacer.reset();
  world.run_for(1s);
  EXPECT_NEAR(rate_over(10s), 6e6, 0.2e6);
}

// Its demand is the oldest for ever, and a slow link has no window to spare.
TEST_F(Pacing, AShardThatStopsLeavesTheLinkToTheOthers) {
  link.bytes_per_second = 1e6;
  world.run_for(10s);
  hot.stop();
  world.run_for(1s);
  EXPECT_GT(rate_over(1s), 0.8 * link.bytes_per_second);
  EXPECT_GT(rate_over(30s), 0.95 * link.bytes_per_second);
}

TEST_F(Pacing, AShardThatHangsLeavesTheLinkToTheOthersUntilItMoves) {
  link.bytes_per_second = 1e6;
  for (const std::uint64_t cap : {0, 500'000}) {
    limit(cap);
    world.run_for(10s);
    hot.hang();
    world.run_for(5s);
    EXPECT_GT(rate_over(20s), cap == 0 ? 0.95e6 : 0.45e6);
    const std::uint64_t before = hot.next_cut();
    hot.go_on();
    world.run_for(20s);
    EXPECT_GT(hot.next_cut(), before + 8);
  }
}

// The samples are those of a new channel on the lab's link of 300 MB/s.
TEST(LinkWindow, IsNotCutWhileTcpStartsSlowly) {
  LinkWindow window;
  const std::uint64_t first = window.bytes();
  Nanos now{};
  for (const auto& [bytes, round_trip] :
       {std::pair(100, 36ms), {100, 36ms}, {700'000, 72ms}, {4'800'000, 96ms}}) {
    window.add_delivered(bytes, round_trip, now += 100ms);
  }
  EXPECT_EQ(window.bytes(), first);
  window.add_delivered(4'800'000, 96ms, now + 100ms);
  EXPECT_LT(window.bytes(), first);
}

class Opening : public testing::Test {
 protected:
  Opening() { client.set_leader("leader"); }
  // Whether "a" may pass any window, after a second in which acknowledgements took that long.
  bool is_open_after(Nanos round_trip) {
    for (int i = 0; i < 20; ++i) {
      a.on_delivered(10 * kKiB, round_trip);
      world.run_for(50ms);
    }
    return a.may_send(kGiB);
  }

  fake::World world;
  Pacer pacer{world.add_machine("leader", "east").env(), {"host"}, {"a", "b"}, 0};
  Client client{world.add_machine("host", "east").env(), 2, 0};
  Demand of_a{.waiting_bytes = 64 * kKiB};
  Demand of_b = of_a;
  Allowance a{client, "a", {[this] { return of_a; }, [] {}}};
  Allowance b{client, "b", {[this] { return of_b; }, [] {}}};
};

TEST_F(Opening, AnyBacklogBringsTheWindowsBack) {
  EXPECT_TRUE(is_open_after(35ms));
  of_b.is_behind = true;
  EXPECT_FALSE(is_open_after(35ms));
  of_b.is_behind = false;
  EXPECT_TRUE(is_open_after(35ms));
  of_a.is_behind = true;
  EXPECT_FALSE(a.may_send(kGiB));
}

TEST_F(Opening, SoDoesAQueueOnTheLink) {
  EXPECT_TRUE(is_open_after(35ms));
  EXPECT_FALSE(is_open_after(90ms));
  EXPECT_TRUE(is_open_after(35ms));
}

TEST_F(Opening, ALoneShardsLateReceiptsDoNotPassForAFullLink) {
  is_open_after(35ms);
  is_open_after(45ms);
  EXPECT_FALSE(a.is_nearly_full());
}

}  // namespace
}  // namespace tidemark::bandwidth
