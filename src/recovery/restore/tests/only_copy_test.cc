// A reload at a promoted site, while a second copy may have the only image of a shard.
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

enum class Owner : std::uint8_t { kServes, kIsAway, kIsEmpty };

class OnlyCopy : public testing::TestWithParam<std::tuple<Owner, bool>> {};

TEST_P(OnlyCopy, MovesOnlyWhileItsOwnerServes) {
  const auto [owner, adds_a_node] = GetParam();
  Cluster cluster(1, Shape{.east_nodes = 2, .west_nodes = 2, .shards = 1});
  ASSERT_OK(cluster.start());
  cluster.run_for(1s);
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  cluster.hosts().start_the_dead();
  cluster.run_for(3s);
  if (owner != Owner::kServes) cluster.hosts().wipe("west-0");
  cluster.run_for(4s);
  if (owner == Owner::kIsEmpty) cluster.hosts().start("west-0");
  cluster.run_for(2s);

  config::Config file = cluster.config();
  if (adds_a_node) add_node(file, "west", "west-0a");
  if (!adds_a_node) file.standby_copies = 1;
  cluster.edit(file);
  auto desk = cluster.desk();
  const Status reloaded = cluster.hosts().reload(desk);
  if (owner == Owner::kServes || adds_a_node) {  // A new node takes no copy.
    EXPECT_OK(reloaded);
  } else {
    ASSERT_FALSE(reloaded);
    EXPECT_THAT(reloaded.error().message,
                testing::HasSubstr("s0 on west-1, which may be the only"));
  }
}

INSTANTIATE_TEST_SUITE_P(, OnlyCopy,
                         testing::Combine(testing::Values(Owner::kServes, Owner::kIsAway,
                                                          Owner::kIsEmpty),
                                          testing::Bool()));

}  // namespace
}  // namespace tidemark::restore
