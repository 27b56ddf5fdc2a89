// A source disk is lost just as the standby commits its first image.
#include "restore/restoration.h"
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

// Changes nothing.
Result<Plan> plan_of(Cluster& cluster) {
  std::optional<Plan> shown;
  std::optional<Status> outcome;
  auto decline = [&](const Plan& plan) -> Status {
    shown = plan;
    return fail("not confirmed");
  };
  const Restoration restoration(cluster.console("east").env(), cluster.config(), "east", kMiB,
                                {decline, [&](const Status& ended) { outcome = ended; }});
  TRY(cluster.await("a plan", [&] { return outcome.has_value(); }));
  if (shown) return *shown;
  TRY(*outcome);
  return fail("there is nothing to restore");
}

TEST(FirstImage, IsNotTakenForNoneWhileTheCopyStoresItsCommit) {
  Cluster cluster(1, kOnePair);
  cluster.hosts().start_the_dead();
  cluster.traffic().start(kLight);
  ASSERT_TRUE(cluster.world().run_until([&] { return cluster.oracle().committed_cut() != 0; }));
  cluster.machine("west-0").timing().disk = 1s;
  cluster.hosts().wipe("east-0");
  cluster.hosts().start("east-0");
  const Result<Plan> early = plan_of(cluster);
  EXPECT_TRUE(!early || early->shards.at(0).has_image());
  cluster.machine("west-0").timing().disk = 0ns;
  cluster.run_for(3s);
  const Result<Plan> plan = plan_of(cluster);
  ASSERT_OK(plan);
  EXPECT_TRUE(plan->shards.at(0).has_image());
}

}  // namespace
}  // namespace tidemark::restore
