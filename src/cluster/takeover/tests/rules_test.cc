// One scenario for each rule. It passes, and in a build with rule switches fails without the rule.
#include "base/rules.h"

#include "fake/strand.h"
#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

// The node unseals and answers where neither the leader nor the standby hears of it.
Status unseals_unheard(Site& site, int victim) {
  site.hosts().stop(host(victim));
  TRY(site.await_state(victim, mirror::ShardKey::SEALED));
  TRY(site.await_commits());
  site.network().isolate(host(victim));
  site.hosts().start(host(victim));
  site.run_for(8s);  // It first waits for the standby.
  return site.oracle().verdict();
}

Status is_fenced_while_alive(Site& site, int victim) {
  site.cut_off(victim);
  TRY(site.await_state(victim, mirror::ShardKey::SEALED));
  return site.await_commits();
}

Status reads_its_seal_and_loses_etcd(Site& site, int victim) {
  TRY(is_fenced_while_alive(site, victim));
  // Each opening is too short for a swap to follow a read.
  fake::EtcdFaults& etcd = site.world().etcd("east").faults();
  etcd.latency = {10ms, 10ms};
  for (int opening = 0; opening < 100; ++opening) {
    etcd.unreachable_from.clear();
    site.run_for(25ms);
    etcd.unreachable_from.insert(host(victim));
    site.run_for(25ms);
  }
  return site.oracle().verdict();
}

Status the_only_full_tail_is_lost(Site& site, int victim) {
  fake::strand(site.network(), host(victim), "west");
  site.run_for(100ms);
  site.network().block(host(victim), host(victim + 2));
  site.run_for(400ms);
  site.machine(host(victim)).power_cut();
  site.hosts().start(host(victim + 1));
  return site.expect_stall(victim, host(victim + 1));
}

Status answers_alone_then_mirrors_and_dies(Site& site, int victim) {
  site.network().isolate(host(victim));
  TRY(site.await_state(victim, mirror::ShardKey::ALONE));
  site.run_for(1s);
  fake::strand(site.network(), host(victim), "west");
  site.network().rejoin(host(victim));
  TRY(site.await_state(victim, mirror::ShardKey::MIRRORED));
  site.machine(host(victim)).kill();
  TRY(site.await_state(victim, mirror::ShardKey::SEALED));
  return site.await_commits();
}

Status reads_what_no_neighbour_has(Site& site, int victim) {
  site.traffic().stop();
  site.run_for(100ms);
  site.cut_off(victim);
  site.client(victim).write({0, 0, 4096}, false);
  site.run_for(1ms);
  site.client(victim).read({0, 0, 4096});
  site.run_for(5ms);
  site.machine(host(victim)).kill();
  site.traffic().start(kLightLoad);
  return site.await_commits();
}

Status loses_mirrored_writes_to_a_power_cut(Site& site, int victim) {
  TRY(site.cut_power_in_mid_sync(victim));
  return site.await_commits();
}

Status its_neighbours_restart_meanwhile(Site& site, int victim) {
  TRY(loses_mirrored_writes_to_a_power_cut(site, victim));
  site.machine(host(victim + 1)).power_cut();
  site.machine(host(victim + 2)).power_cut();
  return {};
}

Status etcd_brings_back_an_old_seal(Site& site, int victim) {
  fake::Etcd& etcd = site.world().etcd("east");
  site.hosts().stop(host(victim));
  TRY(site.await_state(victim, mirror::ShardKey::SEALED));
  TRY(site.await_commits());
  const fake::Etcd::Snapshot sealed = etcd.snapshot();
  site.network().isolate(host(victim));
  site.hosts().start(host(victim));
  site.run_for(notes::kPatienceWithStandby + 1s);
  site.cut_off(victim);
  etcd.roll_back(sealed);
  return site.expect_stall(victim, "members have restarted");
}

struct Scenario {
  const char* name;
  const char* rule;
  Status (*play)(Site&, int victim);
  friend void PrintTo(const Scenario& scenario, std::ostream* out) { *out << scenario.rule; }
};

constexpr std::array kScenarios{
    Scenario{"UnsealsUnheard", "same-seal-around-the-cut", unseals_unheard},
    Scenario{"IsFencedWhileAlive", "alone-before-answering", is_fenced_while_alive},
    Scenario{"FindsItsSeal", "unseal-before-answering", reads_its_seal_and_loses_etcd},
    Scenario{"TheOnlyFullTailIsLost", "no-tail-is-lost", the_only_full_tail_is_lost},
    Scenario{"AnswersAloneThenMirrors", "mirror-from-the-standby",
             answers_alone_then_mirrors_and_dies},
    Scenario{"ReadsWhatNoNeighbourHas", "mirror-before-showing", reads_what_no_neighbour_has},
    Scenario{"PowerCut", "fetch-before-serving", loses_mirrored_writes_to_a_power_cut},
    Scenario{"ItsNeighboursRestart", "save-fenced-tails", its_neighbours_restart_meanwhile},
    Scenario{"EtcdGoesBack", "doubt-keys-from-before-a-break", etcd_brings_back_an_old_seal}};

constexpr std::uint64_t kSeeds = 3;

Status play(const Scenario& scenario) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Site site(seed);
    TRY(site.start_mirrored());
    TRY(scenario.play(site, site.leader() + 1));
    TRY(site.recover());
  }
  return {};
}

class MirrorRule : public testing::TestWithParam<Scenario> {};

TEST_P(MirrorRule, KeepsThePromises) { EXPECT_OK(play(GetParam())); }

#ifdef TIDEMARK_RULE_SWITCHES
TEST_P(MirrorRule, IsNeeded) {
  removed_rule = GetParam().rule;
  const Status played = play(GetParam());
  removed_rule.clear();
  ASSERT_FALSE(played);
  fmt::print("without {}: {}\n", GetParam().rule, played.error().message);
}
#endif

INSTANTIATE_TEST_SUITE_P(, MirrorRule, testing::ValuesIn(kScenarios),
                         [](const auto& info) { return info.param.name; });

// Other shards may hold writes that depend on the lost ones, so no later cut may commit.
TEST(Takeover, ADiskLostWhileAloneHoldsTheCommittedCut) {
  Site site(2, config::Mirrors::kOff);
  ASSERT_OK(site.start(kLightLoad));
  site.run_for(1s);
  const int victim = site.leader() + 1;
  site.hosts().wipe(host(victim));
  site.hosts().start(host(victim));
  EXPECT_OK(site.expect_stall(victim, "not mirrored"));
  EXPECT_OK(site.promote("west"));
}

}  // namespace
}  // namespace tidemark::takeover
