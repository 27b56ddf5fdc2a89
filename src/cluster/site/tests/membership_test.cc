#include "site/membership.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "fake/world.h"
#include "wire/record.h"

namespace tidemark::site {
namespace {

// A large site on a crowded network, where a call takes long to be answered.
class LargeSite : public testing::Test {
 protected:
  LargeSite() {
    Members members{.site = "east"};
    for (int index = 0; index < 60; ++index) members.nodes.insert(fmt::format("east-{}", index));
    for (const std::string& name : members.nodes) {
      fake::Machine& machine = world.add_machine(name, "east");
      machine.timing().network = 300ms;
      world.run_for(17ms);
      auto on_leader = [this, name] {
        if (nodes.at(name)->leader() == name) leaders.push_back(name);
      };
      nodes[name] =
          std::make_unique<Membership>(machine.env(), name, members, wire::first_record("east"),
                                       Membership::Events{[] {}, on_leader, [](auto&) {}});
    }
    world.run_for(10s);
  }

  bool do_all_follow() const {
    return std::ranges::all_of(std::views::values(nodes), [this](const auto& node) {
      return node->leader() == leaders.back() && node->problem().empty();
    });
  }

  fake::World world;
  std::vector<std::string> leaders;
  std::map<std::string, std::unique_ptr<Membership>> nodes;
};

TEST_F(LargeSite, ALeaderThatResignsIsSoonReplacedThoughItWasNew) {
  for (int round = 0; round < 3; ++round) {
    nodes.at(leaders.back())->resign();
    const std::size_t before = leaders.size();
    ASSERT_TRUE(world.run_until([&] { return leaders.size() > before; }, 1500ms)) << round;
    world.run_for(5s);
  }
}

TEST_F(LargeSite, ALongTimeWithNoLeaderSetsOffNoStormOfThem) {
  for (int round = 0; round < 3; ++round) {
    const std::string lost = leaders.back();
    const std::size_t before = leaders.size();
    nodes.erase(lost);
    world.machine(lost).power_cut();
    world.run_for(12s);
    EXPECT_EQ(leaders.size(), before + 1) << round;
    EXPECT_TRUE(do_all_follow()) << round;
  }
}

TEST_F(LargeSite, ManyNodesThatCannotReachTheLeaderMakeOneNewOne) {
  world.run_for(30s);
  const std::string parted = leaders.back();
  const std::size_t before = leaders.size();
  for (int index = 5; index < 60; index += 6) {
    world.network().partition(fmt::format("east-{}", index), parted);
  }
  world.run_for(30s);
  EXPECT_EQ(leaders.size(), before + 1);
  EXPECT_TRUE(do_all_follow());
}

TEST_F(LargeSite, ANewLeaderThatSomeAreSlowToReachIsGivenTime) {
  const std::size_t before = leaders.size();
  nodes.erase(leaders.back());
  world.machine(leaders.back()).power_cut();
  ASSERT_TRUE(world.run_until([&] { return leaders.size() > before; }));
  for (int index = 5; index < 60; index += 6) {
    const std::string late = fmt::format("east-{}", index);
    if (late != leaders.back()) world.network().partition(late, leaders.back());
  }
  world.run_for(15s);
  EXPECT_EQ(leaders.size(), before + 1);
  world.run_for(45s);
  EXPECT_EQ(leaders.size(), before + 2);
  EXPECT_TRUE(do_all_follow());
}

TEST_F(LargeSite, ASuccessorThatDiesIsReplacedAsSoonAsAnOldLeader) {
  nodes.at(leaders.back())->resign();
  world.run_for(5s);
  const std::size_t before = leaders.size();
  world.machine(leaders.back()).kill();
  nodes.erase(leaders.back());
  EXPECT_TRUE(world.run_until([&] { return leaders.size() > before; }, 1500ms));
}

}  // namespace
}  // namespace tidemark::site
