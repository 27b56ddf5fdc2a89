#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::HasSubstr;

class SetVolumes : public StoreTest {
 protected:
  Status set_volumes() {
    std::optional<Status> outcome;
    store->set_volumes(options.volumes, [&](Status status) { outcome = std::move(status); });
    wait_until([&] { return outcome.has_value(); });
    return outcome.value_or(fail("the store has failed"));
  }
};

TEST_F(SetVolumes, WhatIsAddedOrGrownOutlivesAPowerCut) {
  write(kData, 0, "old");
  options.volumes[1].size = 16 * kMiB;
  options.volumes.push_back({"new", kMiB});
  ASSERT_TRUE(set_volumes());
  write(kData, 15 * kMiB, "grown");
  write(volume_id("new"), 0, "added");
  drain();
  cut_power();
  restart();
  EXPECT_EQ(read({kData, 0, 3}), "old");
  EXPECT_EQ(read({kData, 15 * kMiB, 5}), "grown");
  EXPECT_EQ(read({volume_id("new"), 0, 5}), "added");
}

TEST_F(SetVolumes, ARefusalChangesNothing) {
  options.volumes[1].size = 16 * kMiB;
  options.volumes.push_back({"new", kMiB, "/absent"});
  EXPECT_THAT(set_volumes().error().message, HasSubstr("/absent"));
  EXPECT_EQ(store->volume_size(kData), 8 * kMiB);
  write(kData, 0, "on");
  drain();
  EXPECT_EQ(read_image({kData, 0, 2}), "on");
}

TEST_F(SetVolumes, ARemovedVolumeStillGetsItsLastWrites) {
  write(kData, 0, "last");
  options.volumes.pop_back();
  ASSERT_TRUE(set_volumes());
  drain();
  EXPECT_EQ(read_file("/shard/volumes/data", 0, 4), "last");
}

TEST_F(SetVolumes, ARemovedVolumesFileIsThenLeftAlone) {
  const fake::Disk::Snapshot empty = disk.snapshot();
  const std::vector<VolumeSpec> both = options.volumes;
  for (const bool restarts : {false, true}) {
    machine.kill();
    disk.restore(empty);
    options.volumes = both;
    restart();
    write(kData, 0, "last");
    sync();
    options.volumes.pop_back();
    ASSERT_TRUE(restarts ? open() : set_volumes());
    drain();
    const Bytes other = pattern(1, 64 * kKiB);
    write_file("/shard/volumes/data", 0, other);
    world.run_for(10s);
    EXPECT_TRUE(read_file("/shard/volumes/data", 0, other.size()) == other);
    ASSERT_TRUE(disk.remove("/shard/volumes/data"));
    world.run_for(10s);
    EXPECT_EQ(disk.peek("/shard/volumes/data"), nullptr);
  }
}

TEST_F(SetVolumes, AVolumeThatComesBackDoesNotUseItsDeletedFile) {
  write(kData, 0, "last");
  options.volumes.pop_back();
  ASSERT_TRUE(set_volumes());
  drain();
  ASSERT_TRUE(disk.remove("/shard/volumes/data"));
  options.volumes.push_back({"data", kMiB});
  ASSERT_TRUE(set_volumes());
  write(kData, 4, "anew");
  drain();
  EXPECT_EQ(read_file("/shard/volumes/data", 0, 8), Bytes(4, '\0') + "anew");
}

}  // namespace
}  // namespace tidemark::store
