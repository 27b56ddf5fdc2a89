// Standby copies that reloads move from node to node, under load and faults.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "env/whole_file.h"
#include "node/tests/group.h"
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

  // The reload is refused if no copy with an image would stay.
  void try_to_move_homes(int by) {
    for (auto& [name, shard] : group.file.shards) {
      shard.home["west"] = fmt::format("west-{}", by++ % kNodes);
    }
    std::ignore = group.reload({.may_remove = true});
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
    try_to_move_homes(round % 2 == 0 ? 0 : random.one_of({1, 1, 2, 3}));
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

TEST(MovedCopy, IsNotSaidToEndAnyVolumesProtection) {
  Group group(1, {.west_nodes = 2});
  ASSERT_OK(group.start_all());
  simulator::add_node(group.file, "west", "west-2");
  ASSERT_OK(group.reload({.is_dry_run = true}));
  EXPECT_THAT(group.said, testing::HasSubstr("give up the copy"));
  EXPECT_THAT(group.said, testing::Not(testing::HasSubstr("no longer served")));
}

}  // namespace
}  // namespace tidemark::node
