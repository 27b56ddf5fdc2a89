#include "simulator/references.h"

#include <gmock/gmock.h>

#include "restore/tests/rig.h"

namespace tidemark::restore {
namespace {

TEST(References, NoneIsWrongAfterARestoreAndOneThatIsBentIsCaught) {
  Rig rig(1, config::Mirrors::kOn);
  simulator::Cluster& cluster = rig.cluster();
  simulator::ReferenceWatch watch(cluster);
  ASSERT_OK(cluster.start({.bulk_bytes_per_second = 2 * kMiB, .echo_chance = 0.7}));
  cluster.run_for(2s);
  ASSERT_OK(rig.await("mirrors", [&] { return cluster.fresh_status("east").exposures.empty(); }));
  rig.lose_disk("east-1");
  cluster.run_for(3s);
  ASSERT_OK(rig.restore(false));
  ASSERT_OK(cluster.read_back("east"));
  watch.referred_bytes = 0;
  cluster.run_for(3s);
  EXPECT_GT(watch.referred_bytes, 500 * kKiB);
  EXPECT_EQ(watch.failures, 0);
  watch.bends_next = true;
  ASSERT_OK(cluster.await("the refusal", [&] { return watch.failures == 1; }));
  ASSERT_OK(cluster.catch_up());
  EXPECT_OK(cluster.promote("west"));
}

}  // namespace
}  // namespace tidemark::restore
