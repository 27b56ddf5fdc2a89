// The recovery table of docs/formats/store.md, but for its rows about staging.
#include <xxhash.h>

#include "store/record_format.h"
#include "store/superblock.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::HasSubstr;
using Recovery = StoreTest;

const std::string kJournal = "/shard/journal";
const std::string kSuperblock = "/shard/superblock";
constexpr std::uint64_t kInPayload = sizeof(Header) + 5;

TEST_F(Recovery, WhatAKillLeftUnsyncedIsDurableOnceItIsFound) {
  const Lsn end = write(kLog, 10, "written");
  disk.crash_after(1, fake::Crash::kKill);
  ASSERT_TRUE(world.run_until([&] { return !machine.is_running(); }));
  restart();
  ASSERT_EQ(store->head(), end);
  cut_power();
  restart();
  EXPECT_EQ(read({kLog, 10, 7}), "written");
}

TEST_F(Recovery, PowerCutKeepsWhatWasDurable) {
  write(kLog, 0, "kept");
  const Position kept = store->position(sync());
  const Position lost = store->position(write(kLog, 0, "lost"));
  cut_power();
  restart();
  EXPECT_EQ(read({kLog, 0, 4}), "kept");
  EXPECT_EQ(write(kLog, 0, "lost"), lost.lsn);
  EXPECT_TRUE(store->has_in_history(kept));
  EXPECT_FALSE(store->has_in_history(lost));
}

TEST_F(Recovery, ATornSyncNeverComesBack) {
  write(kLog, 0, pattern(1, 10000));
  disk.crash_after(1, fake::Crash::kKill);  // Between the write and its flush.
  ASSERT_FALSE(wait_until([&] { return store->durable() == store->head(); }));
  machine.restart();
  const Bytes untorn = read_file(kJournal, kMiB, 16 * kKiB);
  ASSERT_THAT(untorn, HasSubstr(pattern(1, 10000)));
  write_file(kJournal, kMiB + 4 * kKiB, Bytes(8 * kKiB, '\0'));
  restart();
  EXPECT_EQ(store->head(), Lsn{});
  write_file(kJournal, kMiB, untorn);
  restart();
  EXPECT_EQ(store->head(), Lsn{});
}

TEST_F(Recovery, TruncatedRecordsNeverComeBack) {
  const Lsn kept = write(kLog, 0, "kept");
  write(kLog, 0, "gone");
  ASSERT_TRUE(truncate(kept));
  EXPECT_EQ(read({kLog, 0, 4}), "kept");
  cut_power();
  restart();
  EXPECT_EQ(store->head(), kept);
}

TEST_F(Recovery, AnyFlippedBitInADurableRecordIsRefused) {
  write(kLog, 0, "12345678");
  write(kLog, 8, "12345678");
  const Lsn end = sync();
  restart();
  machine.kill();
  // Now only the ring has them.
  write_file(kJournal, kMiB, Bytes(disk.peek(kJournal)->size() - kMiB, '\0'));
  for (std::uint64_t offset = 0; offset < end - Lsn{}; ++offset) {
    disk.flip_bit(kJournal, offset, offset % 8);
    EXPECT_THAT(open_error(), HasSubstr("is damaged at position")) << offset;
    disk.flip_bit(kJournal, offset, offset % 8);
  }
  restart();
  EXPECT_EQ(store->head(), end);
}

TEST_F(Recovery, WipedJournalIsRefusedIfTheSuperblockKnowsBetter) {
  write(kLog, 0, "durable");
  sync();
  ASSERT_TRUE(save_state("any"));
  write_file(kJournal, 0, Bytes(disk.peek(kJournal)->size(), '\0'));
  EXPECT_THAT(open_error(), HasSubstr("is damaged at position 0"));
}

TEST_F(Recovery, DamageWhileRunningIsNeverServedShippedOrApplied) {
  write(kLog, 0, "12345678");
  const Lsn end = sync();
  restart();  // Takes it out of memory.
  disk.flip_bit(kJournal, kInPayload);
  EXPECT_FALSE(read({kLog, 0, 1}));
  EXPECT_FALSE(store->read_journal({}, end)->for_each([](auto&&...) { ADD_FAILURE(); }));
  store->set_apply_limit(end);
  ASSERT_TRUE(world.run_until([&] { return failure.has_value(); }));
  EXPECT_THAT(failure->message, HasSubstr("damaged"));
  EXPECT_EQ(read_file("/shard/volumes/log", 0, 8), Bytes(8, '\0'));
}

TEST_F(Recovery, NothingIsWrittenBehindDamageThatAReaderFound) {
  write(kLog, 0, "12345678");
  const Lsn end = sync();
  restart();  // Takes it out of memory.
  disk.flip_bit(kJournal, kInPayload);
  EXPECT_FALSE(store->read_journal({}, end)->for_each([](auto&&...) {}));
  store->append_write(kLog, 8, "lost");
  ASSERT_TRUE(world.run_until([&] { return failure.has_value(); }));
  EXPECT_EQ(store->durable(), end);
}

TEST_F(Recovery, RecentRecordsAreReadWithoutTheDisk) {
  const Bytes data = pattern(1, kMaxRecordPayload);
  write(kLog, 0, data);
  sync();
  const std::uint64_t read_before = disk.counters().bytes_read;
  machine.timing().disk = fake::kHung;
  const Lsn end = write(kLog, data.size(), "unsynced");
  world.run_for(1s);
  ASSERT_LT(store->durable(), end);
  Bytes found;
  EXPECT_TRUE(store->read_journal({}, end)->for_each([&](auto&, ByteView one) { found += one; }));
  EXPECT_TRUE(found == data + "unsynced");
  EXPECT_TRUE(read({kLog, 0, found.size()}) == found);
  EXPECT_EQ(disk.counters().bytes_read, read_before);
}

TEST_F(Recovery, FailedSyncIsNeverRetriedIntoSuccess) {
  write(kLog, 0, "doubtful");
  disk.faults().sync_error_chance = 1;
  ASSERT_TRUE(world.run_until([&] { return failure.has_value(); }));
  disk.faults() = {};
  world.run_for(10s);
  EXPECT_EQ(store->durable(), Lsn{});
  EXPECT_FALSE(store->has_room(1, 1));

  restart();
  const Lsn found = store->head();
  cut_power();
  restart();
  EXPECT_EQ(store->head(), found);
}

TEST(FailedSync, NeverLetsAReadShowOlderData) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Rig rig(seed);
    rig.restart();
    rig.write(kLog, 0, "new");
    rig.store->set_apply_limit(rig.sync());
    rig.world.run_for(1s);
    rig.machine.timing().done = {1s, 1s};  // The loop hears late of the checkpoint's failure.
    rig.disk.faults().sync_error_chance = 1;
    while (rig.is_working()) {
      rig.store->read({kLog, 0, 3}, [](const auto& got) { EXPECT_EQ(got.value_or("new"), "new"); });
      rig.world.run_for(100ms);
    }
  }
}

TEST_F(Recovery, OneDamagedSlotDoesNotBringBackAnOlderState) {
  for (const std::uint64_t slot : {0, 1, 0}) {
    ASSERT_TRUE(save_state("old"));
    ASSERT_TRUE(save_state("new"));
    disk.flip_bit(kSuperblock, slot * SuperblockFile::kSlotBytes + 40);
    restart();
    EXPECT_EQ(store->state(), "new");
  }
}

TEST_F(Recovery, TwoDamagedSlotsAreRefused) {
  disk.flip_bit(kSuperblock, 40);
  disk.flip_bit(kSuperblock, SuperblockFile::kSlotBytes + 40);
  EXPECT_THAT(open_error(), HasSubstr("both copies"));
}

TEST_F(Recovery, UnknownVersionIsRefused) {
  Bytes slot = read_file(kSuperblock, 0, 32);
  slot[16] = 9;                  // The version.
  slot.replace(20, 4, 4, '\0');  // The body's length.
  const std::uint64_t checksum = XXH3_64bits(&slot[8], slot.size() - 8);
  std::memcpy(slot.data(), &checksum, sizeof checksum);
  write_file(kSuperblock, 0, slot);
  EXPECT_THAT(open_error(), HasSubstr("format version 9"));
}

TEST_F(Recovery, AnotherOwnerIsRefused) {
  options.owner = "west/0";
  EXPECT_THAT(open_error(), HasSubstr("belongs to east/0"));
}

TEST_F(Recovery, AMissingOrShortJournalOrSuperblockIsRefused) {
  machine.kill();
  const auto intact = disk.snapshot();
  for (const std::string path : {"/shard/journal", "/shard/superblock"}) {
    ASSERT_TRUE(disk.remove(path));
    EXPECT_FALSE(open()) << path;
    disk.restore(intact);
    ASSERT_TRUE(disk.open(path, env::OpenMode::kExisting).value()->resize(10));
    EXPECT_FALSE(open()) << path;
    disk.restore(intact);
  }
  EXPECT_TRUE(open());
}

TEST(Creation, StartsAgainAfterAPowerCutAtAnyStep) {
  for (std::uint64_t step = 0; step < 200; ++step) {
    Rig rig(step);
    rig.disk.crash_after(step % 40, fake::Crash::kPowerCut);
    std::ignore = Store::open(rig.machine.env(), rig.options);
    rig.machine.power_cut();
    rig.restart();
    EXPECT_EQ(rig.read({kData, 0, 3}), Bytes(3, '\0'));
  }
}

TEST_F(Recovery, VolumesMayBeAddedAndGrownButNotShrunk) {
  write(kLog, 0, "old");
  sync();
  options.volumes[0].size *= 2;
  options.volumes.push_back({"extra", kMiB});
  restart();
  cut_power();
  restart();
  EXPECT_EQ(read({kLog, 0, 3}), "old");
  EXPECT_EQ(read({kLog, 15 * kMiB, 1}), Bytes(1, '\0'));
  EXPECT_EQ(store->volume_size(volume_id("extra")), kMiB);
  options.volumes[0].size /= 2;
  EXPECT_THAT(open_error(), HasSubstr("cannot shrink"));
}

TEST_F(Recovery, VolumeLeavesOnlyWhenNothingWaitsForIt) {
  write(kData, 0, "waiting");
  sync();
  options.volumes.pop_back();
  restart();
  EXPECT_EQ(read({kData, 0, 7}), "waiting");
  drain();
  restart();
  EXPECT_FALSE(store->volume_size(kData));
}

TEST_F(Recovery, NewVolumeKeepsWhatItsFileHolds) {
  options.volumes.push_back({"adopted", 4, "/disk.img"});
  EXPECT_THAT(open_error(), HasSubstr("/disk.img: No such file"));
  ASSERT_TRUE(disk.open("/disk.img", env::OpenMode::kCreate).value()->write(5, "mail"));
  options.volumes.push_back({"seed", 4});
  ASSERT_TRUE(disk.open("/shard/volumes/seed", env::OpenMode::kCreate).value()->write(5, "mail"));
  EXPECT_THAT(open_error(), HasSubstr("already has 9 bytes"));
  options.volumes.pop_back();
  options.volumes.back().size = kMiB;
  restart();
  EXPECT_EQ(read({volume_id("adopted"), 5, 4}), "mail");
}

TEST_F(Recovery, HistoryOfAnotherStoreIsNotRecognised) {
  Rig other(2);
  other.restart();
  EXPECT_FALSE(store->has_in_history(other.store->position({})));
  EXPECT_EQ(write(kLog, 0, "same"), other.write(kLog, 0, "same"));
  EXPECT_FALSE(store->has_in_history(other.store->position(store->head())));
}

TEST_F(Recovery, HistoryIsRememberedForThousandsOfIncarnations) {
  std::vector<Position> positions;
  for (int run = 0; run < 4200; ++run) {
    positions.push_back(store->position(write(kLog, 0, "x")));
    store->set_apply_limit(store->head());
    ASSERT_TRUE(truncate(store->head()));
  }
  drain();
  restart();
  EXPECT_FALSE(store->has_in_history(positions[0]));
  EXPECT_TRUE(store->has_in_history(positions[200]));
}

}  // namespace
}  // namespace tidemark::store
