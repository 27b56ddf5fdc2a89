// A node of the promoted site is dead while the old source rejoins.
#include "simulator/tests/scenario.h"

namespace tidemark::rejoin {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

class DeadOwner : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Both sites then have writes to s2 that the other lacks.
  void SetUp() override {
    ASSERT_OK(cluster.start());
    cluster.run_for(1s);
    cut_power(cluster, "east");
    ASSERT_OK(cluster.promote("west"));
    cluster.traffic().burst(cluster.traffic().client("west", "s2"), 2 * kMiB);
    cluster.run_for(5s);
    owner = cluster.fresh_status("west").node_of_shard.at("s2");
    cluster.hosts().start_the_dead();
    cluster.run_for(3s);
  }
  Status await_a_current_image() {
    return cluster.await("a current image", [&] {
      const status::SiteStatus& east = cluster.fresh_status("east");
      return east.is_promotable && east.lag.value_or(1s) < 1s;
    });
  }

  Cluster cluster{GetParam(), {.east_nodes = 3, .west_nodes = 3, .shards = 3, .is_split = true}};
  std::string owner;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DeadOwner, testing::Range<std::uint64_t>(1, 4));

// a-second-copy-ships-for-a-dead-owner
TEST_P(DeadOwner, KeepsNoDatabaseFromGettingItsRemoteCopy) {
  cluster.machine(owner).kill();
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(await_a_current_image());
  cluster.run_for(10s);
  const status::SiteStatus& east = cluster.fresh_status("east");
  EXPECT_LT(east.lag.value_or(1s), 1s);
  EXPECT_THAT(east.coverage.unprotected_volumes, testing::IsEmpty());
  cut_power(cluster, "west");
  EXPECT_OK(cluster.promote("east"));
}

TEST_P(DeadOwner, MayDieAndReturnAtAnyPointOfTheRejoin) {
  cluster.network().between_sites().bytes_per_second = 400 * kKiB;
  ASSERT_OK(cluster.rejoin("east"));
  cluster.run_for(GetParam() * 300ms);
  cluster.machine(owner).kill();
  cluster.run_for(GetParam() * 1s);
  cluster.network().between_sites().bytes_per_second = 100 * kMiB;
  if (GetParam() == 3) {
    ASSERT_OK(await_a_current_image());
  }
  cluster.hosts().start(owner);
  EXPECT_OK(cluster.catch_up());
}

}  // namespace
}  // namespace tidemark::rejoin
