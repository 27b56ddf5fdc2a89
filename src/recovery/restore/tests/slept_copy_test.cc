// A promoted site loses a disk, and the shard's other copy there has slept since an earlier epoch.
#include "restore/restoration.h"
#include "simulator/commands.h"
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

Result<Plan> plan_of(Cluster& cluster) {
  Result<Plan> shown = fail("no plan was shown");
  std::optional<Status> outcome;
  auto confirm = [&](const Plan& made) -> Status {
    shown = made;
    return fail("not confirmed");
  };
  const Restoration restoration(cluster.console("east").env(), cluster.config(), "east", kMiB,
                                {confirm, [&](const Status& ended) { outcome = ended; }}, false);
  TRY(cluster.await("a plan", [&] { return outcome.has_value(); }));
  return shown || *outcome ? shown : std::unexpected(outcome->error());
}

// restore-no-image-of-a-past-epoch
TEST(SleptCopy, IsNotTakenForThePromotedImage) {
  Cluster cluster(1, Shape{.east_nodes = 2, .west_nodes = 1, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("east-0").power_cut();
  ASSERT_OK(cluster.promote("west"));
  std::ignore = cluster.rejoin("east");  // It names the node that is away.
  ASSERT_OK(
      cluster.await("an image", [&] { return cluster.console("east").status().is_promotable; }));
  ASSERT_OK(cluster.promote("east"));
  cluster.run_for(1s);
  cluster.hosts().wipe("east-1");
  cluster.hosts().start("east-0");
  cluster.hosts().start("east-1");
  cluster.run_for(5s);
  if (const auto early = plan_of(cluster)) {
    EXPECT_NE(early->shards.front().copy, "east-0");
  }
  cluster.world().etcd("west").faults().down = true;
  ASSERT_OK(cluster.rejoin("west"));
  cluster.run_for(5s);

  const auto plan = plan_of(cluster);
  ASSERT_OK(plan);
  EXPECT_EQ(plan->shards.front().copy, "west-0");

  Mayhem mayhem(cluster);
  mayhem.chores.calm_down();
  mayhem.chores.begin([&](Chore& chore) { restore_source(mayhem, chore); });
  ASSERT_OK(
      cluster.await("the restore", [&] { return mayhem.chores.check_all_done().has_value(); }));
  EXPECT_OK(cluster.read_back("east"));
}

}  // namespace
}  // namespace tidemark::restore
