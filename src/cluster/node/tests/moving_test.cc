// Standby copies that move from node to node, under load and faults.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "env/whole_file.h"
#include "node/tests/copy_moves.h"
#include "simulator/expect.h"

namespace tidemark::node {
namespace {

constexpr int kNodes = 4;

class Moving : public testing::TestWithParam<std::uint64_t> {
 protected:
  // The data is more than a journal holds, so a copy that catches up has batches waiting.
  void SetUp() override {
    for (const auto& [name, shard] : group.file.shards) {
      group.machine(shard.home.at("east"));
      group.prefill(shard.home.at("east"), name, shard.volumes[1]);
    }
    ASSERT_OK(group.start_all());
  }

  void move_a_copy_of_each() {
    const config::Config seated = seated_config(group, "west-0");
    for (const auto& [name, shard] : seated.shards) {
      const std::vector<std::string> copies = group.file.copies_of(shard, "west");
      std::vector<std::string> others = standby;
      std::erase_if(others, [&](const auto& node) { return std::ranges::count(copies, node) > 0; });
      ASSERT_OK(move_copy(group, name, random.pick(copies), random.pick(others)));
    }
  }

  void cut_power() {
    const std::string node = fmt::format("west-{}", random.below(kNodes));
    group.machine(node).power_cut();
    group.world.run_for(random.between(0ms, 1500ms));
    group.start(node);
    group.world.run_for(random.between(0ms, 1500ms));
  }

  void lose_the_link() {
    group.world.network().partition("east", "west");
    group.world.run_for(1500ms);
    group.world.network().heal_all();
  }

  void expect_both_copies_to_equal_the_source() {
    int copies = 0;
    for (const std::string& node : group.file.nodes_of("west")) {
      const admin::proto::NodeStatus status = group.host(node).node().status({});
      for (const auto& copy : status.shards()) {
        ++copies;
        const config::Shard& shard = group.file.shards.at(copy.name());
        for (const config::Volume& volume : shard.volumes) {
          const std::string path = simulator::folder_of(shard.name) + "/volumes/" + volume.name;
          auto content = [&](const std::string& at) {
            return env::read_file(group.machine(at).disk(), path, volume.size).value();
          };
          EXPECT_TRUE(content(node) == content(shard.home.at("east")))
              << volume.name << " differs on " << node;
        }
      }
    }
    EXPECT_EQ(copies, 2 * group.file.shards.size());
  }

  Group group{GetParam(),
              {.east_nodes = 2, .west_nodes = kNodes, .shards = 2, .data_bytes = 3 * kMiB}};
  fake::Random& random = group.world.random();
  const std::vector<std::string> standby = group.file.nodes_of("west");
};

// compare-after-earlier-batches
TEST_P(Moving, NoCopyLacksAWrite) {
  for (int round = 1; round <= 4; ++round) {
    for (const std::string& node : standby) {
      group.machine(node).timing().disk = random.one_of({0ms, 0ms, 2ms, 10ms, 30ms});
    }
    move_a_copy_of_each();
    group.world.run_for(random.between(0ms, random.one_of({100ms, 2000ms})));
    if (random.chance(0.5)) cut_power();
    if (random.chance(0.5)) lose_the_link();
  }
  group.world.run_for(3s);
  for (const std::string& node : standby) group.machine(node).timing().disk = {};
  group.stop_writes();
  ASSERT_OK(group.await_protection());
  group.world.run_for(15s);
  expect_both_copies_to_equal_the_source();
  ASSERT_OK(group.fail_over());
  EXPECT_OK(group.check_image("west"));
  EXPECT_EQ(group.writes_in_image, group.writes());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Moving, testing::Values(24, 103));

TEST(AddedNode, TakesNoCopy) {
  Group group(1, {.west_nodes = 2});
  ASSERT_OK(group.start_all());
  simulator::add_node(group.file, "west", "west-2");
  ASSERT_OK(group.reload());
  group.start("west-2");
  group.world.run_for(3s);
  EXPECT_EQ(group.host("west-0").node().status({}).shards_size(), 3);
  EXPECT_EQ(group.host("west-2").node().status({}).shards_size(), 0);

  group.file.shards.at("s0").home["west"] = "west-2";
  EXPECT_THAT(group.reload({.may_remove = true}).error().message,
              testing::HasSubstr("run `tidemark move s0 --site west --to west-2` first"));
  group.file.shards.at("s0").home["west"] = "west-0";
  ASSERT_OK(move_copy(group, "s0", "west-0", "west-2"));
  group.file.shards.at("s0").home["west"] = "west-2";
  EXPECT_OK(group.reload());
}

}  // namespace
}  // namespace tidemark::node
