// The restore of a backup with --without-standby, though the standby comes back.
#include "restore/backup_restore.h"

#include <gmock/gmock.h>

#include "restore/tests/damaged.h"

namespace tidemark::restore {
namespace {

// Gives more pieces of a volume than are sent ahead, so that some are answered, and then fails.
class BrokenReader final : public BackupReader {
 public:
  Result<Run> read_from(std::uint64_t offset) override {
    if (offset >= 48 * kKiB) return fail("the backup cannot be read");
    return Run{kKiB, Bytes(kKiB, 'b')};
  }
};

Backup broken_backup_of(const Contents& contents) {
  Backup backup{.name = "monday"};
  backup.open = [](const std::string&) -> Result<std::unique_ptr<BackupReader>> {
    return std::make_unique<BrokenReader>();
  };
  for (const auto& [volume, content] : contents) backup.sizes[volume] = content.size();
  return backup;
}

using BackupRestoreWithCopies = testing::TestWithParam<int>;

// change-volumes-alone
TEST_P(BackupRestoreWithCopies, LeavesNoHalfForAStandInToShipUnannounced) {
  Damaged rig(3, 448 * kKiB, [](config::Config& config) { config.source_copies = GetParam(); });
  ASSERT_OK(rig.prepare());
  rig.run_for(3s);
  simulator::Cluster& cluster = rig.cluster();
  cluster.network().partition("east", "west");
  rig.run_for(2s);
  admin::Desk desk(cluster.console("east").env(), cluster.config(),
                   simulator::await_in(cluster.world()), [](const std::string&) {});
  auto go_on = [](const auto&) { return Status{}; };
  Progress progress;
  ASSERT_THAT(
      refusal_of(restore_backup(desk, {"east", {"split"}, /*without_standby=*/true},
                                broken_backup_of(rig.damaged), {go_on, go_on, [] {}}, progress)),
      testing::HasSubstr("the backup cannot be read"));
  ASSERT_GT(progress.moved_bytes, 0U);
  rig.run_for(2s);
  cluster.machine("east-1").power_cut();
  cluster.network().heal_all();
  rig.run_for(20s);
  for (const std::string& node : cluster.config().nodes_of("east"))
    cluster.machine(node).power_cut();
  rig.run_for(2s);
  ASSERT_OK(rig.promote("west"));
  rig.run_for(3s);
  EXPECT_TRUE(rig.read("west").value_or(rig.damaged) == rig.damaged);
}

INSTANTIATE_TEST_SUITE_P(AtTheSource, BackupRestoreWithCopies, testing::Values(1, 2));

}  // namespace
}  // namespace tidemark::restore
