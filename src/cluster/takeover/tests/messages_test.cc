// What a write and a cut cost in messages, and what a late neighbour costs a write.
#include <gtest/gtest.h>

#include "cut/protocol.h"
#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

TEST(Messages, AMirroredWriteCostsLittleOverTwoAndACutFour) {
  Site site(16);
  std::map<std::string, int> messages;  // Of one host's own channels, by service.
  std::string counted;
  site.network().tap([&](const fake::Network::Route& route, const env::Message&) {
    if ((route.is_reply ? route.to : route.from) == counted) ++messages[route.service];
  });
  ASSERT_OK(site.start_mirrored());
  site.traffic().stop();
  site.network().inside_sites().delay = {50us, 100us};
  const int writer = site.leader() + 1;
  counted = host(writer);
  constexpr int kWrites = 1000;
  for (int write = 0; write < kWrites; ++write) {
    site.client(writer).write({0, 0, 512}, false);
    site.run_for(3ms);
  }
  RecordProperty("mirror", messages[mirror::kKeeperService]);
  RecordProperty("cut", messages[cut::kService]);
  EXPECT_LT(messages[mirror::kKeeperService], kWrites * 2.15);
  EXPECT_LT(messages[cut::kService], 3s / 25ms * 4.2);
  site.network().tap([](const auto&, const auto&) {});
}

TEST(Messages, ABusyShardSpacesItsExchangesByItsDiskAndNoWriteWaitsForThat) {
  constexpr Nanos kDisk = 500us;
  constexpr int kWrites = 2000;
  Site site(18);
  std::string counted;
  int runs = 0;
  site.network().tap([&](const fake::Network::Route& route, const env::Message&) {
    if (route.from == counted && route.service == mirror::kKeeperService && !route.is_reply) ++runs;
  });
  ASSERT_OK(site.start_mirrored());
  site.traffic().stop();
  site.network().inside_sites().delay = {30us, 70us};
  const int writer = site.leader() + 1;
  site.machine(host(writer)).timing() = {.slow_job_chance = 0, .disk = kDisk};
  site.run_for(1s);
  counted = host(writer);
  std::vector<Nanos> took;
  for (int write = 0; write < kWrites; ++write) {
    site.client(writer).write({0, write % 64 * 512ULL, 512}, false, [&, sent = site.world().now()] {
      took.push_back(site.world().now() - sent);
    });
    site.run_for(write % 5 * 37us);
  }
  site.run_for(1s);
  ASSERT_EQ(took.size(), kWrites);
  std::ranges::sort(took);
  EXPECT_LT(runs, kWrites / 3);
  EXPECT_LT(took[kWrites * 99 / 100], 2 * kDisk);
  site.network().tap([](const auto&, const auto&) {});
}

TEST(Messages, OnASlowNetworkAWriteWaitsForOneRoundTripAndStillSharesItsFrame) {
  constexpr Nanos kRoundTrip = 3ms;
  constexpr int kWrites = 4000;
  Site site(19);
  std::string counted;
  int frames = 0;
  site.network().tap([&](const fake::Network::Route& route, const env::Message&) {
    if (route.from == counted && route.service == mirror::kKeeperService && !route.is_reply) {
      ++frames;
    }
  });
  ASSERT_OK(site.start_mirrored());
  site.traffic().stop();
  site.network().inside_sites().delay = {kRoundTrip * 2 / 5, kRoundTrip * 3 / 5};
  const int writer = site.leader() + 1;
  site.machine(host(writer)).timing() = {.slow_job_chance = 0, .disk = 500us};
  site.run_for(1s);
  counted = host(writer);
  std::vector<Nanos> took;
  for (int write = 0; write < kWrites; ++write) {
    site.client(writer).write({0, write % 64 * 512ULL, 512}, false, [&, sent = site.world().now()] {
      took.push_back(site.world().now() - sent);
    });
    site.run_for(write % 5 * 50us);
  }
  site.run_for(1s);
  ASSERT_EQ(took.size(), kWrites);
  std::ranges::sort(took);
  RecordProperty("p50_us", static_cast<int>(took[kWrites / 2] / 1us));
  RecordProperty("p99_us", static_cast<int>(took[kWrites * 99 / 100] / 1us));
  RecordProperty("frames", frames);
  EXPECT_LT(took[kWrites / 2], kRoundTrip * 13 / 10);
  EXPECT_LT(frames, kWrites / 4);
  site.network().tap([](const auto&, const auto&) {});
}

// One client, whose host has a quick disk and has learned that its network is slow.
class SlowNetwork {
 public:
  static constexpr Nanos kRoundTrip = 4ms;

  Status start() {
    TRY(site_.start_mirrored());
    site_.traffic().stop();
    site_.network().inside_sites().delay = {kRoundTrip / 2, kRoundTrip / 2};
    writer_ = site_.leader() + 1;
    for (int next = 0; next < 3; ++next) neighbour(next).timing() = {.slow_job_chance = 0};
    site_.run_for(1s);
    for (int count = 0; count < 100; ++count) write(512, 2 * kRoundTrip);
    took_.clear();
    return {};
  }

  fake::Machine& neighbour(int next) { return site_.machine(host(writer_ + next)); }

  void write(std::uint64_t bytes, Nanos pause) {
    site_.client(writer_).write(
        {1, writes_++ % 16 * bytes, bytes}, false,
        [this, sent = site_.world().now()] { took_.push_back(site_.world().now() - sent); });
    site_.run_for(pause);
  }

  std::vector<Nanos> times() {
    site_.run_for(3 * kRoundTrip);
    std::ranges::sort(took_);
    return took_;
  }

 private:
  Site site_{20};
  int writer_ = 0;
  std::uint64_t writes_ = 0;
  std::vector<Nanos> took_;
};

TEST(Messages, OnASlowNetworkAClientsLastWriteDoesNotWaitForTheAnswerToItsFirst) {
  SlowNetwork slow;
  ASSERT_OK(slow.start());
  for (int pair = 0; pair < 50; ++pair) {
    slow.write(512, 100us);
    slow.write(512, 3 * SlowNetwork::kRoundTrip);
  }
  const std::vector<Nanos> took = slow.times();
  ASSERT_EQ(took.size(), 100);
  EXPECT_LT(took[90], SlowNetwork::kRoundTrip * 3 / 2);
}

TEST(Messages, OnASlowNetworkABusyShardsWritesTakeTheQuickerOfTwoRoundTrips) {
  for (const int next : {1, 2}) {
    SlowNetwork slow;
    ASSERT_OK(slow.start());
    slow.neighbour(next).pause();
    for (int count = 0; count < 6; ++count) slow.write(8 * kKiB, 300us);
    const std::vector<Nanos> took = slow.times();
    ASSERT_EQ(took.size(), 6);
    EXPECT_LT(took[4], SlowNetwork::kRoundTrip * 5 / 4);
  }
}

TEST(Messages, ANeighbourThatHangsCostsAWriteUnderThreeMilliseconds) {
  for (const int neighbour : {1, 2}) {
    Site site(17);
    ASSERT_OK(site.start_mirrored());
    site.measure(site.leader() + neighbour);
    site.run_for(500ms);
    site.machine(host(site.leader() + neighbour)).pause();
    site.run_for(400ms);
    EXPECT_LT(site.longest_write(), 3ms);
  }
}

TEST(Messages, TwoNeighboursThatHangCostAWriteUnderFiftyMilliseconds) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    Site site(seed);
    ASSERT_OK(site.start_mirrored());
    const int writer = site.leader() + 1;
    site.measure(std::nullopt);
    site.run_for(500ms);
    for (const int next : {1, 2}) site.machine(host(writer + next)).pause();
    Nanos longest{};
    int answers = 0;
    for (int write = 0; write < 1000; ++write) {
      site.client(writer).write({0, 0, 512}, false, [&, sent = site.world().now()] {
        longest = std::max(longest, site.world().now() - sent);
        ++answers;
      });
      site.run_for(2ms);
    }
    site.run_for(50ms);
    RecordProperty(fmt::format("ms{}", seed), static_cast<int>(longest / 1ms));
    EXPECT_EQ(answers, 1000);
    EXPECT_LT(longest, 50ms);
    EXPECT_OK(site.recover());
  }
}

}  // namespace
}  // namespace tidemark::takeover
