// A restore takes the best copy that is left, wherever that is.
#include "admin/detachment.h"
#include "node/tests/copies_rig.h"

namespace tidemark::node {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RestoreFromCopies : public CopiesRig {
 protected:
  // The link takes minutes over it.
  void adopt_an_archive() {
    group.world.network().between_sites().bytes_per_second = 20 * kKiB;
    Bytes content(4 * kMiB, '\0');
    for (char& byte : content) byte = static_cast<char>(group.world.random().next());
    adopt("archive", "east-0", content.replace(0, kSize, mail));
  }
  void replace_the_owner() {
    empty_the_disk_of("east-0");
    if (group.machine("east-0").disk().peek("/archive") != nullptr) {
      adopt("archive", "east-0", Bytes(4 * kMiB, '\0'));
    }
    run_for(5s);
    group.start("east-0");
    run_for(5s);
  }
  void lose_the_standbys_disks_and_the_owners(bool may_hand_over = false) {
    if (!may_hand_over) group.file.failover.move_after.reset();
    start_all();
    ASSERT_OK(write("east", "s0.log", mail));
    empty_the_disk_of("west-0");
    empty_the_disk_of("west-1");
    replace_the_owner();
    group.start("west-0");
    group.start("west-1");
    run_for(5s);
  }
  void restart_the_source_without_the_owners_disk() {
    const auto volume = group.open("east", "s0.log");
    ASSERT_OK(volume);
    (*volume)->write(0, mail, true, [](const Status&) {});
    run_for(150ms);
    for (const std::string& node : group.file.nodes_of("east")) group.machine(node).kill();
    group.start("east-1");
    group.start("east-2");
    replace_the_owner();
  }
  void expect_everywhere(const std::string& volume, const std::string& database) {
    group.world.network().between_sites().bytes_per_second = 100 * kMiB;
    EXPECT_TRUE(read("east", volume + "@stale") == mail);
    admin::Desk desk = group.desk();
    ASSERT_OK(admin::attach(desk, "east", {database}, true));
    expect_everywhere(volume);
  }
  void expect_everywhere(const std::string& volume) {
    ASSERT_OK(group.await_protection());
    run_for(5s);
    EXPECT_TRUE(read("east", volume) == mail);
    for (const char* node : {"east-1", "west-0", "west-1"}) {
      EXPECT_TRUE(file_on(node, "/data/shards/s0/volumes/" + volume) == mail) << node;
    }
  }
  // `sleeper` misses the second epoch, and `owner` loses its disk in the third.
  void sleep_through_an_epoch(const std::string& sleeper, const std::string& owner) {
    start_all();
    ASSERT_OK(write("east", "s0.log", mail));
    group.file.failover.move_after.reset();
    ASSERT_OK(group.reload());
    group.machine(sleeper).kill();
    ASSERT_OK(promote("west"));
    ASSERT_OK(write("west", "s0.log", later));
    ASSERT_OK(rejoin("east"));
    ASSERT_OK(promote("east"));
    empty_the_disk_of(owner);
    group.start(owner);
    group.start(sleeper);
    run_for(5s);
    ASSERT_OK(rejoin("west"));
  }
};

// restore-from-the-local-copy
TEST_F(RestoreFromCopies, TheLocalCopyGivesAShardWhoseFirstCopyHasNotCrossed) {
  group.file.failover.move_after.reset();
  adopt_an_archive();
  start_all();
  ASSERT_FALSE(group.look("west").is_promotable);
  replace_the_owner();
  ASSERT_OK(restore());
  expect_everywhere("archive", "archive");
}

TEST_F(RestoreFromCopies, TheLocalCopyGivesAVolumeWhoseFirstCopyHasNotCrossed) {
  start_all();
  adopt_an_archive();
  ASSERT_OK(group.reload());
  run_for(3s);
  group.open("east", "archive").value()->write(3 * kMiB, mail, true, [](const Status&) {});
  ASSERT_OK(write("east", "archive", later));
  replace_the_owner();
  ASSERT_OK(restore());
  EXPECT_THAT(plan.shards.at(0).withheld, ElementsAre("archive"));
  EXPECT_THAT(plan.shards.at(0).half_copied, ElementsAre("archive"));
  EXPECT_TRUE(read("east", "archive@stale") == later);
  Bytes far_in = blank;
  group.machine("east-0").disk().peek("/archive")->read(3 * kMiB, far_in);
  EXPECT_TRUE(far_in == mail);
}

TEST_F(RestoreFromCopies, TheLocalCopyHasAllOfAnAdoptedVolumeBeforeTheStandby) {
  start_all();
  adopt_an_archive();
  const auto file_on_the_owner = [this] {
    Bytes all(4 * kMiB, '\0');
    group.machine("east-0").disk().peek("/archive")->read(0, all);
    return all;
  };
  Bytes expected = file_on_the_owner();
  for (const auto& [name, node] : group.file.nodes) ASSERT_OK(group.hand(name, false));
  std::shared_ptr<nbd::Export> archive;
  ASSERT_TRUE(group.world.run_until([&] {
    archive = group.host("east-0").open("archive").value_or(nullptr);
    return archive != nullptr;
  }));
  for (int write = 0; write < 400; ++write) {
    const std::uint64_t offset = group.world.random().next() % (4 * kMiB - 4);
    archive->write(offset, "mail", false, [](const Status&) {});
    expected.replace(offset, 4, "mail");
    run_for(2ms);
  }
  archive.reset();
  run_for(3s);
  replace_the_owner();
  ASSERT_OK(restore());
  EXPECT_TRUE(file_on_the_owner() == expected);
}

TEST_F(RestoreFromCopies, TheLocalCopyGivesAVolumeThatTheStandbyNeverHeardOf) {
  group.file.mirrors = config::Mirrors::kOff;
  start_all();
  for (const char* node : {"west-0", "west-1"}) group.machine(node).kill();
  adopt("box", "east-0", mail);
  ASSERT_OK(group.spread_from("east-0"));
  ASSERT_TRUE(group.world.run_until(
      [&] { return file_on("east-1", "/data/shards/s0/volumes/box") == mail; }));
  run_for(1s);
  empty_the_disk_of("east-0");
  adopt("box", "east-0", blank);
  for (const char* node : {"west-0", "west-1"}) group.start(node);
  replace_the_owner();
  group.machine("east-1").kill();
  ASSERT_THAT(error_of(restore()), HasSubstr("may have the only"));
  group.start("east-1");
  run_for(3s);
  ASSERT_OK(restore());
  EXPECT_THAT(plan.shards.at(0).withheld, ElementsAre("box"));
  expect_everywhere("box", "box");
}

TEST_F(RestoreFromCopies, TheLocalCopyGivesWhatTheStandbyHasLost) {
  lose_the_standbys_disks_and_the_owners();
  ASSERT_OK(restore());
  expect_everywhere("s0.log", "s0");
}

TEST_F(RestoreFromCopies, ALocalCopyThatWasAwayDoesNotReplaceTheOwnersFile) {
  adopt_an_archive();
  start_all();
  group.machine("east-1").kill();
  run_for(5s);
  ASSERT_OK(write("east", "archive", later));
  for (int i = 0; i < 40; ++i) ASSERT_OK(write("east", "s0.log", mail));
  ASSERT_TRUE(file_on("east-0", "/archive") == later);
  empty_the_disk_of("east-0");
  for (const char* node : {"east-0", "east-1"}) group.start(node);
  run_for(10s);
  ASSERT_OK(restore());
  EXPECT_TRUE(read("east", "archive@stale") == later);
}

TEST_F(RestoreFromCopies, ALocalCopyThatIsBeingComparedGivesWhatItHasAsAMix) {
  adopt_an_archive();
  start_all();
  empty_the_disk_of("east-1");
  group.start("east-1");
  const std::string path = "/data/shards/s0/volumes/archive";
  ASSERT_TRUE(group.world.run_until([&] { return file_on("east-1", path) == mail; }));
  replace_the_owner();
  ASSERT_OK(restore());
  EXPECT_TRUE(read("east", "archive@stale") == mail);
  admin::Desk desk = group.desk();
  EXPECT_THAT(error_of(admin::attach(desk, "east", {"archive"}, true)),
              HasSubstr("--even-if-mixed"));
  EXPECT_OK(admin::attach(desk, "east", {"archive"}, true, /*takes_a_mix=*/true));
}

TEST_F(RestoreFromCopies, IsNeedlessIfTheLocalCopyInheritsWhatTheStandbyHasLost) {
  lose_the_standbys_disks_and_the_owners(true);
  expect_everywhere("s0.log");
}

TEST_F(RestoreFromCopies, IsNeedlessIfTheLocalCopyInheritsWhatHasNotCrossed) {
  adopt_an_archive();
  start_all();
  replace_the_owner();
  group.world.network().between_sites().bytes_per_second = 100 * kMiB;
  expect_everywhere("archive");
}

TEST_F(RestoreFromCopies, ASilentLocalCopyIsNotTakenForAnEmptyOne) {
  lose_the_standbys_disks_and_the_owners();
  group.machine("east-1").kill();
  EXPECT_THAT(error_of(restore()), HasSubstr("may have the only"));
  group.start("east-1");
  run_for(3s);
  ASSERT_OK(restore());
  expect_everywhere("s0.log", "s0");
}

TEST_F(RestoreFromCopies, AShardGoesOnBlankOnceEveryCopyIsKnownToBeEmpty) {
  lose_the_standbys_disks_and_the_owners();
  empty_the_disk_of("east-1");
  group.start("east-1");
  run_for(3s);
  ASSERT_OK(restore());
  EXPECT_TRUE(read("east", "s0.log@stale") == blank);
}

TEST_F(RestoreFromCopies, ALocalCopyInAdoptedFilesIsReadAfterItsRestart) {
  adopt("s0.log", "east-1", blank);
  start_all();
  restart_the_source_without_the_owners_disk();
  for (const char* node : {"west-0", "west-1"}) empty_the_disk_of(node);
  for (const char* node : {"west-0", "west-1"}) group.start(node);
  run_for(5s);
  ASSERT_OK(restore());
  EXPECT_TRUE(read("east", "s0.log@stale") == mail);
}

TEST_F(RestoreFromCopies, TheStandbyGivesAllIfTheLocalCopysDiskHangs) {
  group.file.failover.move_after.reset();
  start_all();
  ASSERT_OK(write("east", "s0.log", mail));
  replace_the_owner();
  group.machine("east-1").timing().disk = fake::kHung;
  ASSERT_OK(restore());
  EXPECT_TRUE(read("east", "s0.log") == mail);
}

// restore-no-image-of-a-past-epoch
TEST_F(RestoreFromCopies, TheDeposedSiteComesBeforeAnOwnerThatSlept) {
  sleep_through_an_epoch("east-0", "east-1");
  ASSERT_OK(restore());
  EXPECT_TRUE(read("east", "s0.log") == later);
}

TEST_F(RestoreFromCopies, TheDeposedSiteComesBeforeALocalCopyThatSlept) {
  sleep_through_an_epoch("east-1", "east-0");
  ASSERT_OK(restore());
  EXPECT_TRUE(read("east", "s0.log") == later);
}

TEST_F(RestoreFromCopies, NoPromotionTakesTheImageOfACopyThatSlept) {
  group.file.failover.move_after.reset();
  start_all();
  group.machine("east-0").kill();
  for (const char* site : {"west", "east"}) {
    ASSERT_OK(promote(site));
    ASSERT_OK(rejoin(group.file.other_site(site)));
  }
  ASSERT_OK(promote("west"));
  empty_the_disk_of("east-1");
  for (const char* node : {"east-0", "east-1"}) group.start(node);
  run_for(10s);
  for (const char* node : {"west-0", "west-1"}) group.machine(node).kill();
  EXPECT_THAT(error_of(promote("east", admin::Image::kBeforeRejoin)), HasSubstr("no whole image"));
}

}  // namespace
}  // namespace tidemark::node
