// A superblock that outgrows the first piece of its slots.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kPath = "/shard/superblock";

std::vector<VolumeSpec> many_volumes(int count) {
  std::vector<VolumeSpec> volumes;
  volumes.reserve(count);
  for (int index = 0; index < count; ++index) {
    volumes.push_back({fmt::format("{:064}", index), kMiB});
  }
  return volumes;
}

class LargeSuperblock : public StoreTest {
 protected:
  void expect_each_volume_to_keep_a_write() {
    for (const VolumeSpec& volume : options.volumes) write(volume_id(volume.name), 0, volume.name);
    store->set_apply_limit(sync());
    ASSERT_TRUE(wait_until([&] { return store->is_at_rest(); })) << failure->message;
    cut_power();
    restart();
    for (const VolumeSpec& volume : options.volumes) {
      ASSERT_EQ(read({volume_id(volume.name), 0, volume.name.size()}), volume.name);
    }
  }
};

TEST_F(LargeSuperblock, FirstWritesMakeItGrow) {
  options.volumes = many_volumes(1000);
  restart();
  ASSERT_TRUE(save_state(pattern(1, 150 * kKiB)));
  expect_each_volume_to_keep_a_write();
}

TEST_F(LargeSuperblock, SoDoAddedVolumes) {
  options.volumes = many_volumes(3000);
  Status added = fail("no answer");
  store->set_volumes(options.volumes, [&](const Status& status) { added = status; });
  ASSERT_TRUE(wait_until([&] { return added.has_value(); }));
  expect_each_volume_to_keep_a_write();
}

TEST_F(LargeSuperblock, APowerCutAsItGrowsLeavesTheOldStateOrTheNew) {
  const Bytes large = pattern(1, 700 * kKiB);
  for (std::uint64_t steps = 0; steps < 12; ++steps) {
    ASSERT_TRUE(save_state("small"));
    disk.crash_after(steps, fake::Crash::kPowerCut);
    const bool is_saved = save_state(large);
    cut_power(0.5);
    restart();
    EXPECT_TRUE(store->state() == large || (!is_saved && store->state() == "small"));
  }
  EXPECT_TRUE(store->state() == large);
}

TEST_F(LargeSuperblock, EitherSlotAloneHasAllOfIt) {
  const Bytes large = pattern(1, 700 * kKiB);
  ASSERT_TRUE(save_state(large));
  for (std::uint64_t piece = 0; piece < 6; ++piece) {
    machine.kill();
    disk.spoil_sector(kPath, piece * 256 * kKiB);
    restart();
    EXPECT_TRUE(store->state() == large);
  }
}

TEST_F(LargeSuperblock, ItHasRoomToGrowOnAFullDisk) {
  ASSERT_TRUE(save_state(pattern(1, 250 * kKiB)));
  disk.faults().capacity = disk.bytes_used();
  EXPECT_TRUE(save_state(pattern(1, 490 * kKiB)));
}

}  // namespace
}  // namespace tidemark::store
