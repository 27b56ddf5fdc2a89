// A node's loop leaves the disk to its workers, so that one which hangs stops no other shard.
#include "admin/move.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(Loop, NoChangeOfRoleUsesTheDiskOnTheLoop) {
  Cluster cluster(1);
  ASSERT_OK(cluster.start(kLight));
  std::set<std::string>& used = cluster.machine("west-0").paths_used_on_loop();
  used.clear();
  cut_power(cluster, "east");
  ASSERT_OK(cluster.promote("west"));
  EXPECT_THAT(used, testing::IsEmpty());
}

TEST(Loop, NorDoesAHandoverASwitchoverOrARejoin) {
  Cluster cluster(1, Shape{.source_copies = 2, .mirrors = config::Mirrors::kOn});
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(
      cluster.await("no exposure", [&] { return cluster.fresh_status("east").exposures.empty(); }));
  const std::array nodes{"east-0", "east-1", "west-0", "west-1"};
  for (const char* node : nodes) cluster.machine(node).paths_used_on_loop().clear();
  admin::Desk desk = cluster.desk();
  auto plan = admin::plan_move(desk, "east", {{"east-0"}});
  ASSERT_OK(plan);
  for (const admin::Move& one : plan->moves) cluster.oracle().ownership().expect_move(one.shard);
  ASSERT_OK(admin::carry_out(
      desk, *plan, {[](const auto&) {}, [](const auto&, const auto&) { return Status{}; }}));
  ASSERT_OK(cluster.catch_up());
  ASSERT_OK(cluster.switch_over("west"));
  ASSERT_OK(cluster.catch_up());
  for (const char* node : nodes) {
    EXPECT_THAT(cluster.machine(node).paths_used_on_loop(), testing::IsEmpty()) << node;
  }
}

}  // namespace
}  // namespace tidemark::simulator
