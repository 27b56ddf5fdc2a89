// Reads: records are mapped late, and the volumes are read in batches, off the loop.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using OverlayTest = StoreTest;

TEST_F(OverlayTest, TheFirstReadSeesEveryRecordHoweverFarTheApplierIs) {
  constexpr std::uint64_t kRecords = 6000;
  for (const std::uint64_t applied : {0, 10, 3000, 5000, 5999}) {
    Bytes expected(4000, '\0');
    for (std::uint64_t i = 0; i < kRecords; ++i) {
      const Bytes data = pattern(applied * kRecords + i, 4);
      const std::uint64_t offset = i * 7 % 1000 * data.size() % (4000 - i / 2);
      const Lsn end = write(kData, applied * kKiB + offset, data);
      expected.replace(offset, data.size(), data);
      if (i == applied) store->set_apply_limit(end);
    }
    sync();
    world.run_for(1s);
    EXPECT_EQ(read({kData, applied * kKiB, expected.size()}), expected) << applied;
    drain();
  }
}

TEST_F(OverlayTest, ReadsDuringATruncationDoNotBringDroppedRecordsBack) {
  bool is_reading = false;
  for (std::uint64_t at = 0; at < 64; at += 8) {
    const Lsn kept = write(kLog, at, "kept");
    write(kLog, at, "gonegone");
    bool is_done = false;
    store->truncate(kept, [&] { is_done = true; });
    ASSERT_TRUE(wait_until([&] {
      store->read({kLog, at, 4}, [](const Result<Bytes>&) {});
      // This one needs a job, whose events must not each bring another.
      if (!std::exchange(is_reading, true)) {
        store->read({kLog, at, 8}, [&](const Result<Bytes>&) { is_reading = false; });
      }
      return is_done;
    }));
    write(kLog, at + 4, "!");
    EXPECT_EQ(read({kLog, at, 8}), Bytes("kept!\0\0\0", 8));
  }
}

TEST_F(OverlayTest, TheLoopOnlyPlansAReadOfAVolume) {
  write(kData, 0, pattern(1, kBlockBytes));
  drain();
  disk.faults().uncached_chance = 0;
  const auto before = disk.counters();
  store->read({kData, 0, kBlockBytes}, [](const Result<Bytes>&) {});
  EXPECT_EQ(disk.counters(), before);
}

TEST_F(OverlayTest, ManyReadsAtOnceEachGetTheirOwnBytesFromEveryLayer) {
  std::map<VolumeId, Bytes> expected{{kLog, pattern(1, 200 * kKiB)},
                                     {kData, pattern(2, 200 * kKiB)}};
  for (const auto& [volume, content] : expected) write(volume, 0, content);
  drain();
  for (auto& [volume, content] : expected) {
    store->append_zero({volume, 10 * kKiB, 30 * kKiB});
    content.replace(10 * kKiB, 30 * kKiB, 30 * kKiB, '\0');
    write(volume, 99 * kKiB, pattern(3, 20 * kKiB));
    content.replace(99 * kKiB, 20 * kKiB, pattern(3, 20 * kKiB)).resize(kMiB);
  }
  fake::Random random(4);
  for (const double uncached_chance : {0.0, 0.3, 1.0}) {
    disk.faults().uncached_chance = uncached_chance;
    int left = 400;
    for (int i = left; i > 0; --i) {
      const Extent extent{i % 20 < 15 ? kData : kLog, random.next() % (220 * kKiB),
                          1 + random.next() % (i % 50 == 0 ? 800 * kKiB : 12 * kKiB)};
      store->read(extent, [&, extent](const Result<Bytes>& bytes) {
        EXPECT_TRUE(bytes == expected[extent.volume].substr(extent.offset, extent.length));
        --left;
      });
    }
    ASSERT_TRUE(wait_until([&] { return left == 0; }));
  }
}

TEST_F(OverlayTest, ReadsThatWaitForTheDeviceHoldUpNoCachedReadOfAnotherVolume) {
  for (const VolumeId volume : {kLog, kData}) write(volume, 0, pattern(1, kBlockBytes));
  drain();
  machine.timing().disk = 1h;
  disk.faults().uncached_chance = 1;
  int answered = 0;
  for (int i = 0; i < 500; ++i) {
    store->read({kData, 0, kBlockBytes}, [&](const Result<Bytes>&) { ++answered; });
  }
  world.run_for(1s);
  disk.faults().uncached_chance = 0;
  EXPECT_EQ(read({kLog, 0, kBlockBytes}), pattern(1, kBlockBytes));
  EXPECT_EQ(answered, 0);
}

TEST_F(OverlayTest, TheFirstAnswerOfABatchMayDestroyTheStore) {
  int answered = 0;
  for (int i = 0; i < 3; ++i) {
    store->read({kData, 0, kBlockBytes}, [&](const Result<Bytes>&) {
      ++answered;
      store.reset();
    });
  }
  world.run_for(1s);
  EXPECT_EQ(answered, 1);
}

}  // namespace
}  // namespace tidemark::store
