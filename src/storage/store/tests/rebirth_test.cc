// A volume that has an earlier one's name.
#include "env/whole_file.h"
#include "store/superblock.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using Rebirth = StoreTest;

TEST_F(Rebirth, AFileFromBeforeTheFirstConfigIsKeptByItButNotByALaterBirth) {
  const Bytes mail = pattern(1, 100);
  for (const std::uint64_t born : {std::uint64_t{1}, std::uint64_t{1} << 32U | 3U}) {
    store.reset();
    disk.wipe();
    for (VolumeSpec& volume : options.volumes) volume.born = 0;
    restart();
    write(kData, 0, mail);
    drain();
    for (VolumeSpec& volume : options.volumes) volume.born = born;
    restart();
    EXPECT_EQ(read({kData, 0, mail.size()}), born == 1 ? mail : Bytes(mail.size(), '\0'));
  }
}

TEST_F(Rebirth, ASmallerAdoptedFileTakesTheNameOfAVolumeThatIsStillListed) {
  restart();
  write(kData, 0, pattern(1, 100));
  sync();
  VolumeSpec again = options.volumes.back();
  options.volumes.pop_back();
  restart();
  drain();
  again = {again.name, again.size / 2, "/adopted", std::uint64_t{1} << 32U | 3U};
  ASSERT_TRUE(disk.open(again.path, env::OpenMode::kCreate) && disk.sync_folder("/"));
  options.volumes.push_back(again);
  restart();
  const Bytes mail = pattern(2, 100);
  write(kData, 0, mail);
  drain();
  EXPECT_EQ(read({kData, 0, mail.size()}), mail);
}

TEST_F(Rebirth, ASmallerDeviceTakesTheNameOfAVolumeThatStillHasRecords) {
  restart();
  VolumeSpec& again = options.volumes.back();
  const std::uint64_t size = again.size / 2;
  write(kData, size - 50, pattern(1, 100));
  write(kData, size + kBlockBytes, pattern(1, 100));
  sync();
  again = {again.name, size, "/device", std::uint64_t{1} << 32U | 3U};
  const auto device = disk.open(again.path, env::OpenMode::kCreate).value();
  ASSERT_TRUE(device->resize(size) && device->sync() && disk.sync_folder("/"));
  disk.make_device(again.path);
  ASSERT_EQ(open_error(), "(it opened)");
  const Bytes mail = pattern(2, 100);
  write(kData, size - mail.size(), mail);
  drain();
  EXPECT_EQ(read({kData, size - mail.size(), mail.size()}), mail);
}

// void-a-removed-volumes-records
TEST_F(Rebirth, AnAdoptedFileTakesNoRecordOfTheVolumeThatHadItsName) {
  for (const std::uint64_t size : {4 * kMiB, 8 * kMiB}) {
    machine.restart();
    disk.wipe();
    options.volumes.back() = {"data", 8 * kMiB};
    restart();
    write(kData, 0, "old");
    const Lsn kept = sync();
    write(kData, 3, "old");
    sync();
    options.volumes.pop_back();
    restart();
    const Bytes mail = pattern(1, size);
    ASSERT_TRUE(env::replace_file(disk, "/adopted", mail));
    options.volumes.push_back({"data", size, "/adopted", std::uint64_t{1} << 32U | 3U});
    ASSERT_EQ(open_error(), "(it opened)");
    EXPECT_EQ(read({kData, 0, 9}), mail.substr(0, 9));
    ASSERT_TRUE(truncate(kept));
    write(kData, 6, "new");
    sync();
    restart();
    drain();
    EXPECT_EQ(read_file("/adopted", 0, 9), mail.substr(0, 6) + "new");
  }
}

// void-a-removed-volumes-records
TEST_F(Rebirth, AnAdoptedFileTakesNoRecordThoughTheStoreMissedTheRemoval) {
  for (const bool is_vouched_for : {true, false}) {
    machine.restart();
    disk.wipe();
    options.volumes.back() = {"data", 4 * kMiB};
    restart();
    write(kData, 0, "old");
    sync();
    machine.restart();
    const Bytes mail = pattern(1, 4 * kMiB);
    ASSERT_TRUE(env::replace_file(disk, "/adopted", mail));
    if (is_vouched_for) {
      ASSERT_TRUE(disk.open("/shard/trust-volume-data", env::OpenMode::kCreate));
    }
    options.volumes.back() = {"data", mail.size(), "/adopted", std::uint64_t{1} << 32U | 3U};
    ASSERT_EQ(open_error(), "(it opened)");
    EXPECT_EQ(read({kData, 0, 9}), mail.substr(0, 9));
    write(kData, 6, "new");
    sync();
    restart();
    drain();
    EXPECT_EQ(read_file("/adopted", 0, 9), mail.substr(0, 6) + "new");
  }
}

TEST_F(Rebirth, AFileThatTheFirstReleaseRemovedIsNotAdopted) {
  const Bytes mail = pattern(1, 100);
  restart();
  write(kData, 0, mail);
  drain();
  machine.restart();
  const std::string path = "/shard/superblock";
  SuperblockFile slots(disk.open(path, env::OpenMode::kExisting).value(), path);
  pb::Superblock superblock = slots.load().value();
  superblock.clear_births();
  superblock.mutable_volumes()->RemoveLast();
  ASSERT_TRUE(slots.write(superblock.SerializeAsString()));
  VolumeSpec removed = options.volumes.back();
  ASSERT_EQ(volume_id(removed.name), kData);
  options.volumes.pop_back();
  restart();

  removed.born = 1;
  options.volumes.push_back(removed);
  restart();
  EXPECT_EQ(read({kData, 0, mail.size()}), Bytes(mail.size(), '\0'));
  EXPECT_NE(disk.peek("/shard/removed/data.1"), nullptr);
}

}  // namespace
}  // namespace tidemark::store
