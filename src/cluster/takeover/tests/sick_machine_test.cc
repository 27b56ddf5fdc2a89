// One source machine is sick but not dead, and later well again.
#include <gmock/gmock.h>

#include "fake/strand.h"
#include "simulator/expect.h"
#include "status/problem_code.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

struct Sickness {
  const char* name;
  void (*strike)(fake::Machine&);
  Nanos most_lag;
  friend void PrintTo(const Sickness& sickness, std::ostream* out) { *out << sickness.name; }
};

constexpr std::array kSicknesses{
    Sickness{"SlowDisk", [](fake::Machine& sick) { sick.timing().disk = 450ms; }, 1s},
    Sickness{"HungDisk", [](fake::Machine& sick) { sick.timing().disk = fake::kHung; }, 1s},
    Sickness{"Runs2In200", [](fake::Machine& sick) { sick.starve(2ms, 200ms); }, 2s},
    Sickness{"Runs2In500", [](fake::Machine& sick) { sick.starve(2ms, 500ms); }, 2s},
    Sickness{"Runs10In500", [](fake::Machine& sick) { sick.starve(10ms, 500ms); }, 2s}};

using Case = std::tuple<Sickness, bool /*is_leader*/, config::Mirrors>;
class SickMachine : public testing::TestWithParam<Case> {};

TEST_P(SickMachine, HoldsBackNoOtherAndIsNotTakenOver) {
  const auto& [sickness, is_leader, mode] = GetParam();
  Site site(12, mode);
  ASSERT_OK(mode == config::Mirrors::kOff ? site.start(kLightLoad) : site.start_mirrored());
  site.run_for(1s);
  const int victim = site.leader() + (is_leader ? 0 : 3);
  fake::Machine& sick = site.machine(host(victim));
  site.measure(victim);
  site.run_for(500ms);
  sickness.strike(sick);
  for (int look = 0; look < 1500; ++look) {
    site.run_for(10ms);
    ASSERT_LE(site.key(victim).state(), mirror::ShardKey::MIRRORED);
  }
  RecordProperty("peak_lag_ms", std::to_string(site.peak_lag() / 1ms));
  EXPECT_LT(site.peak_lag(), sickness.most_lag);
  EXPECT_LT(site.longest_write(), 10ms);
  EXPECT_GT(site.timed_writes(), 3000);
  EXPECT_EQ(site.leader() == victim, is_leader && sick.timing().disk > 0ns);

  if (sick.timing().disk == fake::kHung) {
    EXPECT_THAT(site.fresh_status("east").problems,
                testing::Contains(testing::FieldsAre(status::Code::kMachineSick,
                                                     host(victim) + ": its disk hangs")));
  }
  if (sick.timing().disk == 0ns && mode == config::Mirrors::kOn) {
    for (int other = 1; other < kHosts; ++other) {
      const mirror::ShardKey shard_key = site.key(victim + other);
      EXPECT_EQ(shard_key.tails_size(), 2);
      for (const auto& tail : shard_key.tails()) EXPECT_NE(tail.node(), host(victim));
    }
  }

  sick.timing().disk = {};
  sick.starve({}, {});
  EXPECT_OK(site.catch_up());
}

INSTANTIATE_TEST_SUITE_P(
    , SickMachine,
    testing::Combine(testing::ValuesIn(kSicknesses), testing::Bool(),
                     testing::Values(config::Mirrors::kOn, config::Mirrors::kOff)),
    [](const auto& info) {
      return std::string(std::get<2>(info.param) == config::Mirrors::kOn ? "Mirrored" : "Lone") +
             (std::get<1>(info.param) ? "Leader" : "Follower") + std::get<0>(info.param).name;
    });

class HungDisk : public testing::TestWithParam<std::tuple<config::Mirrors, bool /*loses_power*/>> {
};

// hung-disk-steps-aside
TEST_P(HungDisk, HoldsBackNobodyThoughItsChannelToTheStandbyIsReset) {
  const auto [mode, loses_power] = GetParam();
  Site site(18, mode);
  ASSERT_OK(mode == config::Mirrors::kOff ? site.start(kLightLoad) : site.start_mirrored());
  site.run_for(1s);
  const int victim = site.leader() + 1;
  fake::Machine& sick = site.machine(host(victim));
  site.measure(victim);
  sick.timing().disk = fake::kHung;
  site.run_for(3s);
  site.network().reset(host(victim), "west");
  site.run_for(4s);
  EXPECT_LT(site.peak_lag(), 1s);

  if (loses_power) sick.power_cut();
  sick.timing().disk = {};
  site.hosts().start_the_dead();
  ASSERT_OK(site.catch_up());
  EXPECT_LE(site.key(victim).state(), mirror::ShardKey::MIRRORED);
}

INSTANTIATE_TEST_SUITE_P(, HungDisk,
                         testing::Combine(testing::Values(config::Mirrors::kOn,
                                                          config::Mirrors::kOff),
                                          testing::Bool()));

class SickDisk : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    victim = site.leader() + 1;
    timing().disk = 1ns;  // So the oracle lets its writes wait.
  }
  void TearDown() override {
    timing() = {.disk = 1ns};
    EXPECT_OK(site.recover());
  }
  fake::Timing& timing() { return site.machine(host(victim)).timing(); }
  void expect_a_stand_in_for(Nanos duration) {
    ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
    const std::uint64_t serial = site.key(victim).serial();
    site.run_for(duration);
    EXPECT_EQ(site.key(victim).serial(), serial);
    EXPECT_LT(site.fresh_status("west").lag.value_or(1h), 1s);
    const auto own = site.hosts().node(host(victim))->status({}).shards(0);
    EXPECT_EQ(own.sickness(), "its disk hangs");
    EXPECT_TRUE(own.holds_writes());
  }

  Site site{18, config::Mirrors::kOn};
  int victim = 0;
};

// probe-the-applier
TEST_F(SickDisk, OneThatHangsWithNoSyncUnderWayIsStoodInForAtANewChannel) {
  site.traffic().stop();
  site.client(victim).write({1, 0, 256 * kKiB}, false);
  ASSERT_OK(site.await("answers", [&] { return site.traffic().is_idle(); }));
  timing().disk = fake::kHung;
  site.run_for(4s);
  site.network().reset(host(victim), "west");
  expect_a_stand_in_for(5s);
}

TEST_F(SickDisk, OneThatLetsTheJournalFillUpIsNotCalledServing) {
  fake::Disk& disk = site.machine(host(victim)).disk();
  auto serves = [&] { return site.fresh_status("east").serving_shards.contains(shard(victim)); };
  site.traffic().stop();
  site.client(victim).zero({1, 0, 448 * kKiB}, false);
  site.run_for(3s);
  for (const bool is_full : {true, false}) {
    if (is_full) disk.faults().capacity = disk.bytes_used();
    if (!is_full) timing().background_job = {15s, 15s};
    for (std::uint64_t write = 0; write < 32; ++write) {
      site.client(victim).write({1, 0, 256 * kKiB}, false);
    }
    site.run_for(5s);
    ASSERT_FALSE(site.client(victim).is_idle());
    EXPECT_FALSE(serves()) << is_full;
    disk.faults() = {};
    timing() = {.disk = 1ns};
    ASSERT_OK(site.await("its writes", [&] { return site.client(victim).is_idle(); }));
    EXPECT_TRUE(serves());
  }
}

// The parameter is how much has been shipped by then.
class DiskThatHangsWhileABacklogDrains : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(After, DiskThatHangsWhileABacklogDrains, testing::Values(0, kMiB));

TEST_P(DiskThatHangsWhileABacklogDrains, IsStoodInFor) {
  simulator::Cluster cluster(1, {.data_bytes = 8 * kMiB, .mirrors = config::Mirrors::kOn});
  ASSERT_OK(cluster.start(kLightLoad));
  auto own = [&] { return cluster.hosts().node("east-1")->status({}).shards(0); };
  ASSERT_OK(cluster.await("mirrors", [&] { return own().exposure().empty(); }));
  cluster.network().partition("east", "west");
  for (std::uint64_t at = 0; at < 8 * kMiB; at += 256 * kKiB) {
    cluster.traffic().client("east", "s1").write({1, at, 256 * kKiB}, false);
    cluster.run_for(200ms);
  }
  cluster.network().between_sites().bytes_per_second = kMiB;
  cluster.network().heal_all();
  const std::uint64_t before = own().shipped_bytes();
  const auto has_shipped = [&] { return own().shipped_bytes() > before + GetParam(); };
  ASSERT_TRUE(cluster.world().run_until(has_shipped, 30s));
  ASSERT_GT(own().backlog_bytes(), 0);
  cluster.machine("east-1").timing().disk = fake::kHung;
  cluster.network().between_sites().bytes_per_second = 0;
  cluster.run_for(8s);
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h), 1s);
  cluster.machine("east-1").timing().disk = 1ns;
  EXPECT_OK(cluster.catch_up());
}

// a-slow-disk-stays-aside
TEST_F(SickDisk, OneWhoseSyncsEndButTakeSecondsStaysAside) {
  timing().disk = 4s;
  site.network().partition("east", "west");
  site.run_for(8s);
  site.network().heal_all();
  expect_a_stand_in_for(15s);
}

class SeldomAwake : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    victim = site.leader() + 3;
  }

  void set_slow_job_chance(double chance) {
    for (const auto& [name, node] : site.hosts().config().nodes) {
      site.machine(name).timing().slow_job_chance = chance;
    }
  }

  // The longest pause is its last sleep and the takeover, which a status may or may not fall into.
  void starve_with_no_pause_over(Nanos limit) {
    site.measure(victim);
    site.machine(host(victim)).starve(2ms, kSleep);
    for (const Nanos end = site.world().now() + 10s; site.world().now() < end;) {
      const std::uint64_t last = site.oracle().whole_cut();
      ASSERT_OK(site.await("a commit", [&] { return site.oracle().whole_cut() > last; }, limit));
    }
  }

  void expect_it_aside_until_it_is_well() {
    EXPECT_EQ(site.key(victim).state(), mirror::ShardKey::SEALED);
    EXPECT_LT(site.fresh_status("west").lag.value_or(1h), 500ms);
    site.machine(host(victim)).starve({}, {});
    EXPECT_OK(site.recover());
  }

  static constexpr Nanos kSleep = 900ms;
  Site site{GetParam(), config::Mirrors::kOn};
  int victim = 0;
};

// A job that is late besides misses a waking of 2 ms, and nothing can make up for that. So this is
// timed with starvation as the only fault.
TEST_P(SeldomAwake, StaysTakenOverUntilItIsWell) {
  set_slow_job_chance(0);
  ASSERT_NO_FATAL_FAILURE(starve_with_no_pause_over(1s));
  EXPECT_LT(site.peak_lag(), 2s);  // It may not vouch for all the cuts of a sleep in one waking.
  set_slow_job_chance(fake::Timing{}.slow_job_chance);
  expect_it_aside_until_it_is_well();
}

TEST_P(SeldomAwake, IsTakenOverThoughSomeJobsAreLateBesides) {
  ASSERT_NO_FATAL_FAILURE(starve_with_no_pause_over(1s + kSleep));  // One waking may be missed.
  EXPECT_LT(site.peak_lag(), 2s + kSleep);
  expect_it_aside_until_it_is_well();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeldomAwake, testing::Values(14, 15, 16, 17, 18, 19));

// It wakes often enough, but gets nothing shipped.
TEST(Starved, StepsAsideOnceTheCommitsLeaveItBehind) {
  Site site(14, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 3;
  fake::Machine& sick = site.machine(host(victim));
  sick.starve(2ms, 200ms);
  sick.timing().background_job = {12s, 12s};
  site.run_for(11s);
  EXPECT_EQ(site.key(victim).state(), mirror::ShardKey::SEALED);
  EXPECT_LT(site.fresh_status("west").lag.value_or(1h), 1s);
  sick.power_cut();
  EXPECT_OK(site.promote("west"));
}

// It is too slow for any handshake, so it can neither seal itself nor hear that it is left behind.
TEST(Starved, StepsAsideThoughItReachesNeitherEtcdNorTheStandby) {
  Site site(14, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 3;
  site.machine(host(victim)).starve(2ms, 200ms);
  site.world().etcd("east").faults().unreachable_from.insert(host(victim));
  fake::strand(site.network(), host(victim), "west");
  site.run_for(12s);
  EXPECT_EQ(site.key(victim).state(), mirror::ShardKey::SEALED);
  EXPECT_LT(site.fresh_status("west").lag.value_or(1h), 1s);
  site.machine(host(victim)).starve({}, {});
  EXPECT_OK(site.recover());
}

TEST(Starved, GoesOnServingWhileTheLinkIsDown) {
  Site site(14, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 3;
  site.network().partition("east", "west");
  site.machine(host(victim)).starve(2ms, 200ms);
  site.run_for(15s);
  EXPECT_EQ(site.key(victim).state(), mirror::ShardKey::MIRRORED);
  site.machine(host(victim)).starve({}, {});
  EXPECT_OK(site.recover());
}

TEST(Starved, GoesOnServingWhileTheBacklogOfAnOutageDrains) {
  Site site(14, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 3;
  site.network().partition("east", "west");
  site.machine(host(victim)).starve(50ms, 200ms);
  site.client(victim).write({0, 0, 256 * kKiB}, false);
  site.run_for(15s);
  site.network().between_sites().bytes_per_second = 64 * kKiB;
  site.network().heal_all();
  site.run_for(4s);
  EXPECT_EQ(site.key(victim).state(), mirror::ShardKey::MIRRORED);
  site.machine(host(victim)).starve({}, {});
  site.network().between_sites().bytes_per_second = 64 * kMiB;
  EXPECT_OK(site.recover());
}

TEST(Starved, ForMinutesHoldsNoImageBack) {
  Site site(14, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored({.bulk_bytes_per_second = 32 * kKiB}));
  site.machine(host(site.leader() + 3)).starve(2ms, 500ms);
  for (int second = 0; second < 120; ++second) {
    site.run_for(1s);
    ASSERT_LT(site.fresh_status("west").lag.value_or(1h) / 1s, 30);
  }
  site.machine(host(site.leader() + 3)).power_cut();
  EXPECT_OK(site.promote("west"));
}

// A stand-in would get its writes across no sooner.
TEST(Starved, GoesOnServingWhileItsOwnBurstFillsTheLink) {
  Site site(14, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored());
  ASSERT_OK(site.catch_up());  // Its neighbours have so little to ship that they keep up.
  const int victim = site.leader() + 3;
  site.machine(host(victim)).starve(50ms, 200ms);
  site.network().between_sites().bytes_per_second = 32 * kKiB;
  for (std::uint64_t write = 0; write < 60; ++write) {
    ASSERT_OK(site.await("its turn", [&] { return site.client(victim).is_ready(); }));
    if (write < 12) {
      Bytes noise(64 * kKiB, '\0');
      for (char& byte : noise) byte = static_cast<char>(site.world().random().next());
      site.client(victim).write_bytes({1, write % 7 * 64 * kKiB, noise.size()}, noise, false);
    }
    site.run_for(300ms);
    ASSERT_EQ(site.key(victim).state(), mirror::ShardKey::MIRRORED) << write;
  }
  site.machine(host(victim)).starve({}, {});
  site.network().between_sites().bytes_per_second = 64 * kMiB;
  EXPECT_OK(site.recover());
}

// The idle round trip is fine. One message in twenty waits 3 ms, as on machines with busy cores.
TEST(AutoMirrors, StayWhenNeighboursAreOftenLateSoADeadHostIsStoodInFor) {
  Site site(15);
  ASSERT_OK(site.start_mirrored());
  site.network().inside_sites().stall = {2ms, 3ms};
  site.network().inside_sites().stall_chance = 0.05;
  const int victim = site.leader() + 1;
  for (int write = 0; write < 3000; ++write) {
    site.client(victim).write({0, 0, 512}, false);
    site.run_for(3ms);
    ASSERT_EQ(site.key(victim).state(), mirror::ShardKey::MIRRORED);
  }
  site.machine(host(victim)).kill();
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  EXPECT_OK(site.await_commits());
}

TEST(Election, AStarvedLeaderHearsOfItsSuccessorAsSoonAsItRuns) {
  for (std::uint64_t seed = 20; seed < 24; ++seed) {
    Site site(seed, config::Mirrors::kOff);
    ASSERT_OK(site.start(kLightLoad));
    const int victim = site.leader();
    const auto& own = *site.hosts().node(host(victim))->membership();
    const auto& other = *site.hosts().node(host(victim + 1))->membership();
    site.machine(host(victim)).starve(2ms, 500ms);
    ASSERT_OK(site.await("a successor", [&] { return other.leader() != host(victim); }));
    site.run_for(510ms);
    EXPECT_NE(own.leader(), host(victim)) << seed;
  }
}

TEST(Election, LeavesTheKeyWhereItIsWhileEveryNodeIsStarved) {
  Site site(13, config::Mirrors::kOff);
  ASSERT_OK(site.start(kLightLoad));
  for (int index = 0; index < kHosts; ++index) site.machine(host(index)).starve(20ms, 400ms);
  site.run_for(5s);
  const int leader = site.leader();
  for (int look = 0; look < 100; ++look) {
    site.run_for(100ms);
    ASSERT_EQ(site.leader(), leader);
  }
}

}  // namespace
}  // namespace tidemark::takeover
