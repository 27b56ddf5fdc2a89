// Who leads when machines stall.
#include "site/fitness.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "env/spare.h"
#include "fake/world.h"
#include "site/membership.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

proto::Report report_of(double stalling, std::uint32_t etcd_read_us) {
  proto::Report report;
  report.mutable_fitness()->set_stalling(stalling);
  report.mutable_fitness()->set_etcd_read_us(etcd_read_us);
  return report;
}

TEST(Followers, NeitherAFarOneNorOneOfAnEarlierReleaseIsTheFittest) {
  Followers followers;
  followers.add("earlier", {});
  EXPECT_EQ(followers.fittest(), "");
  followers.add("far", report_of(0, 20'000));
  followers.add("busy", report_of(0.02, 1'500));
  followers.add("calm", report_of(0.01, 2'000));
  EXPECT_EQ(followers.fittest(), "calm");
  EXPECT_EQ(followers.fittest("far"), "calm");
  EXPECT_EQ(followers.fittest("busy"), "busy");
}

class StallingSite : public testing::Test {
 protected:
  static constexpr int kNodes = 12;

  StallingSite() {
    Members members{.site = "east"};
    for (int index = 0; index < kNodes; ++index) members.nodes.insert(fmt::format("n{}", index));
    for (const std::string& name : members.nodes) {
      auto on_leader = [this, name] {
        if (nodes.at(name)->leader() == name) leaders.push_back(name);
      };
      nodes[name] = std::make_unique<Membership>(
          world.add_machine(name, "east").env(), name, members, wire::first_record("east"),
          Membership::Events{.on_record = [] {},
                             .on_leader = on_leader,
                             .fill_report = [](auto&) {},
                             .is_standing_in = [this] { return is_standing_in; }});
      world.run_for(7ms);
    }
    world.run_for(5s);
    first = leaders.back();
    leaders.clear();
  }

  bool do_all_follow(const std::string& leader) const {
    return std::ranges::all_of(std::views::values(nodes), [&](const auto& node) {
      return node->leader() == leader && node->problem().empty();
    });
  }

  std::vector<std::string> others(std::size_t count) const {
    std::vector<std::string> names;
    for (const auto& [name, node] : nodes) {
      if (name != first && names.size() < count) names.push_back(name);
    }
    return names;
  }

  bool await_a_change(Nanos limit) {
    return world.run_until([this] { return !leaders.empty(); }, limit);
  }

  void lose(const std::string& node) {
    world.machine(node).power_cut();
    nodes.erase(node);
  }

  fake::World world;
  std::string first;
  std::vector<std::string> leaders;  // After the first.
  std::map<std::string, std::unique_ptr<Membership>> nodes;
  bool is_standing_in = false;
};

TEST_F(StallingSite, ALeaderThatStallsPassesTheLeadOnceAndToAllAtOnce) {
  world.machine(first).timing().network = 2ms;
  world.machine(first).starve(60ms, 100ms);
  ASSERT_TRUE(await_a_change(6s));
  world.run_for(50ms);
  EXPECT_TRUE(do_all_follow(leaders[0]));
  EXPECT_EQ(world.etcd("east").get("leader").value, leaders[0]);
  world.run_for(60s);
  EXPECT_EQ(leaders.size(), 1);
}

TEST_F(StallingSite, EveryNodeHasCalledTheSuccessorBeforeItLeads) {
  std::map<std::string, std::set<std::string>> callers;
  for (const auto& [name, node] : nodes) {
    world.machine(name).env().network.listen(env::kSpareService, [&, name](const auto& spare) {
      callers[name].insert(spare->peer().name);
    });
  }
  world.run_for(10s);
  EXPECT_EQ(callers.size(), 0);
  world.machine(first).starve(60ms, 100ms);
  ASSERT_TRUE(await_a_change(6s));
  EXPECT_EQ(callers.size(), 1);
  EXPECT_EQ(callers[leaders[0]].size(), kNodes);
}

TEST_F(StallingSite, TheSuccessorNeitherStallsNorLacksEtcd) {
  const std::vector<std::string> unfit = others(4);
  for (const auto& [name, node] : nodes) world.machine(name).timing().timer_lateness = {1ms, 2ms};
  for (const std::string& name : unfit) world.machine(name).timing().timer_lateness = {};
  for (int index = 0; index < 3; ++index) world.machine(unfit[index]).starve(150ms, 200ms);
  world.etcd("east").faults().unreachable_from = {unfit[3]};
  world.run_for(30s);
  world.machine(first).starve(100ms, 200ms);
  world.run_for(30s);
  ASSERT_EQ(leaders.size(), 1);
  EXPECT_EQ(std::ranges::count(unfit, leaders[0]), 0) << leaders[0];
}

TEST_F(StallingSite, TheLeaderStaysWhileAllStallAlike) {
  for (const auto& [awake, period] : {std::pair{60ms, 100ms}, {100ms, 300ms}, {20ms, 500ms}}) {
    for (const auto& [name, node] : nodes) {
      world.machine(name).starve(awake, period);
      world.run_for(11ms);
    }
    world.run_for(30s);
    for (const auto& [name, node] : nodes) world.machine(name).starve({}, {});
    world.run_for(30s);
    EXPECT_EQ(leaders.size(), 0) << period / 1ms;
  }
}

TEST_F(StallingSite, OnACrowdedMachineOnlyALeaderThatHardlyRunsGoes) {
  for (const auto& [name, node] : nodes) world.machine(name).timing().timer_lateness = {0ms, 8ms};
  world.run_for(10s);
  world.machine(first).starve(120ms, 200ms);
  EXPECT_FALSE(await_a_change(60s));
  world.machine(first).starve(2ms, 200ms);
  EXPECT_TRUE(await_a_change(5s));
}

TEST_F(StallingSite, APauseNowAndThenCostsNoLead) {
  for (int round = 0; round < 5; ++round) {
    world.machine(first).pause();
    world.run_for(1500ms);
    world.machine(first).resume();
    world.run_for(2s);
  }
  EXPECT_EQ(leaders.size(), 0);
}

TEST_F(StallingSite, TheLeadMovesSeldomIfLeadingIsWhatMakesANodeStall) {
  const Nanos end = world.now() + 300s;
  std::string leader = first;
  int changes = 0;
  for (world.machine(leader).starve(100ms, 200ms); await_a_change(end - world.now()); ++changes) {
    world.machine(leader).starve({}, {});
    leader = std::exchange(leaders, {}).back();
    world.machine(leader).starve(100ms, 200ms);
  }
  EXPECT_GE(changes, 2);
  EXPECT_LE(changes, 15);
}

TEST_F(StallingSite, ALeaderThatStandsInStaysUnlessItIsStarved) {
  is_standing_in = true;
  world.machine(first).starve(60ms, 100ms);
  EXPECT_FALSE(await_a_change(30s));
  world.machine(first).starve(2ms, 200ms);
  EXPECT_TRUE(await_a_change(3s));
}

TEST_F(StallingSite, ASuccessorThatHasJustDiedIsSoonGivenUp) {
  for (const std::string& name : others(kNodes)) {
    if (name != others(1)[0]) world.machine(name).timing().timer_lateness = {1ms, 2ms};
  }
  world.run_for(5s);
  lose(others(1)[0]);
  nodes.at(first)->resign();
  world.run_for(100ms);
  ASSERT_NE(nodes.at(first)->leader(), first);
  world.run_for(1600ms);
  EXPECT_TRUE(do_all_follow(world.etcd("east").get("leader").value));
}

TEST_F(StallingSite, NodesThatStallStandLastWhenTheLeaderIsLost) {
  const std::vector<std::string> stalling = others(3);
  for (const std::string& name : stalling) world.machine(name).starve(60ms, 100ms);
  for (int round = 0; round < 5; ++round) {
    world.run_for(5s);
    lose(first);
    ASSERT_TRUE(await_a_change(3s));
    first = std::exchange(leaders, {}).back();
    ASSERT_EQ(std::ranges::count(stalling, first), 0) << round;
  }
}

}  // namespace
}  // namespace tidemark::site
