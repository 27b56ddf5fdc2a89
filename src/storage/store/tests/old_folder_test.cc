// An old copy of a folder, over an adopted file that has had later writes.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kFile = "/archive.raw";
const std::string kKept = "/shard/salvage/archive.newer";
const VolumeId kArchive = volume_id("archive");
constexpr std::uint64_t kBytes = 4 * kBlockBytes;

class OldFolder : public testing::Test, public Rig {
 protected:
  // The journal has a whole block, and a piece that is also among the intents.
  void SetUp() override {
    CHECK(disk.open(kFile, env::OpenMode::kCreate));
    options.volumes.push_back({"archive", kMiB, kFile});
    restart();
    write(kArchive, 0, own.substr(0, 3 * kBlockBytes));
    drain();
    write(kArchive, 0, pattern(2, kBlockBytes));
    write(kArchive, kBlockBytes, pattern(3, 512));
    own.replace(0, kBlockBytes + 512, pattern(2, kBlockBytes) + pattern(3, 512));
    own.replace(3 * kBlockBytes, kBlockBytes, kBlockBytes, '\0');
    store->set_apply_limit(sync());
    CHECK(wait_until([&] { return store->applied() == store->head(); }));
    CHECK(store->tail() < store->head());
  }

  void start_held() {
    restart();
    store->hold_adopted_files();
    store->set_apply_limit(store->head());
    world.run_for(10s);
  }

  Bytes own = pattern(1, kBytes);
  const Bytes later = pattern(4, kBytes);
};

// hold-adopted-files
TEST_F(OldFolder, WritesNothingWhileItIsHeld) {
  machine.restart();
  write_file(kFile, 0, later);
  start_held();
  EXPECT_TRUE(read_file(kFile, 0, kBytes) == later);
}

TEST_F(OldFolder, ACurrentOneLosesNothingByBeingHeld) {
  cut_power();
  start_held();
  EXPECT_TRUE(read({kArchive, 0, kBytes}) == own);
  cut_power();
  start_held();
  store->release_adopted_files();
  drain();
  EXPECT_TRUE(read_file(kFile, 0, kBytes) == own);
  EXPECT_EQ(store->blocks().counts().found, 0);
}

// replay-warily
TEST_F(OldFolder, KeepsLaterWritesFromAWaryReplay) {
  machine.restart();
  write_file(kFile, 0, later);
  start_held();
  store->release_adopted_files_warily();
  drain();
  EXPECT_TRUE(read_file(kKept, 0, 2 * kBlockBytes) == later.substr(0, 2 * kBlockBytes));
}

TEST_F(OldFolder, StaysWaryWhileTheLastRecordsAreBeingWritten) {
  drain();
  write(kArchive, 0, pattern(5, kBlockBytes));
  sync();
  machine.restart();
  write_file(kFile, 0, later);
  start_held();
  store->set_events({.on_progress = [&] { store->come_to_rest(); }});  // It brings another turn.
  store->release_adopted_files_warily();
  drain();
  EXPECT_TRUE(read_file(kKept, 0, kBlockBytes) == later.substr(0, kBlockBytes));
}

TEST_F(OldFolder, StaysWaryUntilItsStagingHasDrained) {
  drain();
  const Bytes mail = pattern(5, 640 * kKiB);
  for (std::uint64_t at = 0; at < mail.size(); at += 64 * kKiB) {
    write(kArchive, at, pattern(6, 64 * kKiB));
  }
  store->set_spill_limit(sync());
  ASSERT_TRUE(wait_until([&] { return store->tail() == store->head(); }));
  machine.restart();
  write_file(kFile, 0, mail);
  start_held();
  store->release_adopted_files_warily();
  drain();
  EXPECT_TRUE(read_file(kKept, 0, mail.size()) == mail);
}

TEST_F(OldFolder, TakesNoChecksumFromALaterWriteBeforeItsReplay) {
  const std::string file = "/found.raw";
  CHECK(disk.open(file, env::OpenMode::kCreate));
  write_file(file, 0, pattern(5, kMiB));
  options.volumes.push_back({"found", kMiB, file});
  restart();
  write(volume_id("found"), kBlockBytes, pattern(6, kBlockBytes));
  sync();
  machine.restart();
  write_file(file, kBlockBytes, later);
  start_held();
  store->release_adopted_files_warily();
  drain();
  EXPECT_TRUE(read_file("/shard/salvage/found.newer", kBlockBytes, kBlockBytes) ==
              later.substr(0, kBlockBytes));
  EXPECT_TRUE(wait_until([&] { return store->blocks().counts().unknown_bytes == 0; }));
}

// keep-strangers
TEST_F(OldFolder, KeepsLaterWritesFromItsReplayFromNewWritesAndFromTheScrub) {
  machine.restart();
  write_file(kFile, 0, later);
  start_held();
  store->doubt_adopted_files();
  ASSERT_TRUE(save_state("doubted"));
  cut_power();
  restart();
  write(kArchive, 0, own.substr(0, 3 * kBlockBytes));
  drain();
  store->blocks().scrub_now();
  world.run_for(10s);
  EXPECT_TRUE(read_file(kFile, 0, kBytes) == own);
  cut_power();
  restart();
  EXPECT_TRUE(read_file(kKept, 0, kBytes) == later);
}

}  // namespace
}  // namespace tidemark::store
