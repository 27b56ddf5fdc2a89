// The old source comes back from a backup, and serves again before it hears of the promotion.
#include "admin/detachment.h"
#include "rejoin/carry_back.h"
#include "simulator/tests/scenario.h"

namespace tidemark::rejoin {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

// The oracle knows of the writes that the backup lacks, so these go past it.
void pass(Cluster& cluster, Nanos time) {
  cluster.world().run_until([] { return false; }, time);
}

Status fill(Cluster& cluster, char byte, int times) {
  const auto volume = cluster.hosts().node("east-1")->open("s1.data");
  TRY(volume);
  for (; times > 0; --times) {
    TRY(cluster.desk().await<Status>(
        [&](const auto& done) { (*volume)->write(0, Bytes(64 * kKiB, byte), true, done); }));
  }
  return {};
}

// Gives the outcome of the carry-back of s1, which is withheld with the image of its detach.
Status carry_back_after_a_restart(bool is_from_a_backup) {
  Cluster cluster(1, {.east_nodes = 2, .shards = 2, .mirrors = config::Mirrors::kOff});
  TRY(cluster.start(kLight));
  TRY(cluster.catch_up());
  for (const char* part : {"s0", "s1"}) cluster.traffic().client("east", part).stay_away();
  const auto etcd = cluster.world().etcd("east").snapshot();
  std::map<std::string, fake::Disk::Snapshot> disks;
  for (const char* node : {"east-0", "east-1"}) {
    disks.emplace(node, cluster.machine(node).disk().snapshot());
  }
  TRY(fill(cluster, 'a', 1));
  pass(cluster, 2s);
  cluster.machine("east-1").kill();
  pass(cluster, 3s);
  admin::Desk desk = cluster.desk();
  TRY(admin::detach(desk, {}, true));
  pass(cluster, 2s);
  cluster.network().partition("east", "west");
  cut_power(cluster, "east");
  cluster.console("west").begin_promotion();
  cluster.world().run_until([&] { return !cluster.console("west").is_busy(); });
  TRY(cluster.console("west").outcome());

  if (is_from_a_backup) {
    cluster.world().etcd("east").roll_back(etcd);
    for (const auto& [node, disk] : disks) cluster.hosts().restore(node, disk);
  }
  cluster.hosts().start_the_dead();
  pass(cluster, 2s);
  std::ignore = cluster.confirm("east", /*trusts_etcd=*/true);
  pass(cluster, 10s);
  TRY(fill(cluster, 'b', 4));
  cluster.network().heal_all();
  pass(cluster, 10s);
  TRY(carry_back(desk.env(), await_in(cluster.world()), cluster.config(), desk.look("east"),
                 desk.look("west"), {"s1.log", "s1.data"}, 0));
  return {};
}

// carry-back-only-the-promoted-history
TEST(ForkedDisk, IsNotCarriedOverWritesThatItLacksThoughItIsLonger) {
  const Status carried = carry_back_after_a_restart(true);
  ASSERT_FALSE(carried);
  EXPECT_THAT(carried.error().message, testing::HasSubstr("the disk of s1 on east-1 is old"));
}

TEST(ForkedDisk, IsToldFromOneThatHasOnlyRestarted) {
  EXPECT_OK(carry_back_after_a_restart(false));
}

}  // namespace
}  // namespace tidemark::rejoin
