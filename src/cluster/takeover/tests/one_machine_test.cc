// Any one source machine goes, and stays away.
#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

using testing::HasSubstr;

struct Loss {
  const char* name;
  void (*strike)(Site&, int);
  Nanos most_lag = 1s;
  bool can_return = true;
  friend void PrintTo(const Loss& loss, std::ostream* out) { *out << loss.name; }
};

constexpr Nanos kIfSilent = site::kLongestStall + 1s;
constexpr std::array kLosses{
    Loss{"Stopped", [](Site& site, int index) { site.hosts().stop(host(index)); }},
    Loss{"Killed", [](Site& site, int index) { site.machine(host(index)).kill(); }},
    Loss{"PowerCut", [](Site& site, int index) { site.machine(host(index)).power_cut(); },
         kIfSilent},
    Loss{"Paused", [](Site& site, int index) { site.machine(host(index)).pause(); }, kIfSilent},
    Loss{"CutOff", [](Site& site, int index) { site.cut_off(index); }, kIfSilent},
    Loss{"Wiped",
         [](Site& site, int index) {
           site.hosts().wipe(host(index));
           site.hosts().start(host(index));
         },
         1s, false}};

class OneMachine : public testing::TestWithParam<std::tuple<Loss, bool>> {};

TEST_P(OneMachine, CostsLittleLagAndNoWaitElsewhere) {
  const auto& [loss, is_leader] = GetParam();
  Site site(11);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + (is_leader ? 0 : 3);
  site.measure(victim);
  site.run_for(500ms);
  loss.strike(site, victim);
  site.run_for(7s);
  EXPECT_EQ(site.key(victim).state(), mirror::ShardKey::SEALED);
  EXPECT_LT(site.peak_lag(), loss.most_lag);
  EXPECT_LT(site.fresh_status("west").lag.value_or(1h), 200ms);
  EXPECT_LT(site.longest_write(), 10ms);
  EXPECT_GT(site.timed_writes(), 1400);
  for (int other = 1; other < kHosts; ++other) EXPECT_EQ(site.exposure(victim + other), "");
  if (!loss.can_return) {
    EXPECT_OK(site.promote("west"));
    return;
  }
  site.end_faults();
  site.hosts().start_the_dead();
  ASSERT_OK(site.await_mirrored());
  ASSERT_OK(site.await_commits());
  EXPECT_LT(site.peak_lag(), 5s);
  EXPECT_LT(site.longest_write(), 10ms);
}

INSTANTIATE_TEST_SUITE_P(, OneMachine,
                         testing::Combine(testing::ValuesIn(kLosses), testing::Bool()),
                         [](const auto& info) {
                           return std::string(std::get<1>(info.param) ? "Leader" : "Follower") +
                                  std::get<0>(info.param).name;
                         });

TEST(Seals, ARollingRestartNeedsNoMirrors) {
  Site site(3, config::Mirrors::kOff);
  ASSERT_OK(site.start(kLightLoad));
  site.run_for(1s);
  EXPECT_THAT(site.exposure(0), HasSubstr("\"off\""));
  const int leader = site.leader();
  site.measure(std::nullopt);
  for (int index = leader + 1; index <= leader + kHosts; ++index) {
    EXPECT_LT(site.peak_lag(), 600ms) << "only the leader's own restart, the last, costs more";
    site.hosts().stop(host(index));
    ASSERT_OK(site.await_state(index, mirror::ShardKey::SEALED));
    ASSERT_OK(site.await_commits());
    site.hosts().start(host(index));
    ASSERT_OK(site.await_state(index, mirror::ShardKey::ALONE));
    ASSERT_OK(site.await_commits());
  }
  EXPECT_LT(site.peak_lag(), 5s);
  EXPECT_LT(site.longest_write(), 10ms);
}

TEST(Takeover, MachinesMayGoOneAfterAnotherAndTheStandInToo) {
  Site site(5);
  ASSERT_OK(site.start_mirrored());
  for (int lost = 0; lost < 3; ++lost) {
    const int victim = site.leader();
    site.machine(host(victim)).power_cut();
    ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
    ASSERT_OK(site.await_commits());
  }
  EXPECT_OK(site.recover());
}

TEST(Takeover, ShipsTheTailOnceTheLinkIsBack) {
  Site site(6);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  site.network().partition("east", "west");
  site.traffic().burst(site.client(victim), 3 * kMiB);
  site.run_for(2s);
  site.hosts().wipe(host(victim));
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  site.traffic().stop();
  site.network().heal_all();
  ASSERT_OK(
      site.await("equal sites", [&] { return site.oracle().check_sites_are_equal().has_value(); }));
  ASSERT_OK(site.promote("west"));
  EXPECT_FALSE(site.oracle().began_with_loss(site.oracle().epoch()));
}

TEST(Alone, WhileTheStandbyIsFarBehind) {
  Site site(7);
  ASSERT_OK(site.start_mirrored());
  site.network().partition("east", "west");
  while (site.key(0).state() == mirror::ShardKey::MIRRORED && site.world().now() < 60s) {
    site.traffic().burst(site.client(0), 512 * kKiB);
    site.run_for(100ms);
  }
  EXPECT_THAT(site.exposure(0), HasSubstr("further behind"));
  EXPECT_OK(site.recover());
}

// keep-the-tail-while-alone
TEST(Alone, EndsInAnOutageThoughTheBacklogHasLeftTheJournal) {
  Site site(7, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  site.network().isolate(host(victim));
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::ALONE));
  site.run_for(1s);
  site.traffic().burst(site.client(victim), 3 * kMiB);
  site.run_for(2s);
  site.network().partition("east", "west");
  site.network().rejoin(host(victim));
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::MIRRORED));
  site.hosts().wipe(host(victim));
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  site.traffic().stop();
  site.network().heal_all();
  ASSERT_OK(
      site.await("equal sites", [&] { return site.oracle().check_sites_are_equal().has_value(); }));
  ASSERT_OK(site.promote("west"));
  EXPECT_FALSE(site.oracle().began_with_loss(site.oracle().epoch()));
}

TEST(Alone, UntilTheStandbyHasWhatWasLostWithBothNeighbours) {
  Site site(7, config::Mirrors::kOn);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  site.network().partition("east", "west");
  site.traffic().burst(site.client(victim), 3 * kMiB);
  site.run_for(2s);
  site.hosts().start(host(victim + 1));
  site.hosts().start(host(victim + 2));
  site.run_for(5s);
  EXPECT_THAT(site.exposure(victim), HasSubstr("neither the journal nor a neighbour"));
  EXPECT_OK(site.recover());
}

TEST(Mirrors, StayOnASlowNetwork) {
  for (const auto mode : {config::Mirrors::kAuto, config::Mirrors::kOn}) {
    Site site(8, mode);
    ASSERT_OK(site.start_mirrored());
    site.network().inside_sites().delay = {450us, 500us};
    site.run_for(9s);
    EXPECT_EQ(site.key(0).state(), mirror::ShardKey::MIRRORED);
    EXPECT_EQ(site.exposure(0), "");
  }
}

TEST(Mirrors, ASubstituteThatIsSlowToBeginReplacesADeadNeighbour) {
  Site site(9);
  ASSERT_OK(site.start_mirrored());
  site.network().partition("east", "west");
  site.measure(1);
  site.run_for(4s);
  site.machine(host(3)).timing().network = 400ms;
  site.machine(host(1)).kill();
  site.run_for(15s);
  EXPECT_EQ(site.exposure(0), "");
}

TEST(Mirrors, NoWriteWaitsForEtcdWhileOneNeighbourIsLeft) {
  Site site(9);
  ASSERT_OK(site.start_mirrored());
  site.world().etcd("east").faults().down = true;
  site.network().partition("east", "west");
  site.machine(host(1)).pause();
  site.measure(1);
  site.run_for(4s);
  EXPECT_LT(site.longest_write(), 10ms);
  EXPECT_GT(site.timed_writes(), 780);
  EXPECT_NE(site.exposure(0), "");
}

}  // namespace
}  // namespace tidemark::takeover
