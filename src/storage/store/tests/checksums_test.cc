// Volumes that rot, go back or vanish, and what their checksums make of it.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum BlockState;

const std::string kFile = "/shard/volumes/data";
const std::string kSums = "/shard/checksums/2";
const std::string kSpareSums = "/shard/checksums/spare-2";
constexpr std::uint64_t kBlock = kBlockBytes;

class Checksums : public StoreTest {
 protected:
  void SetUp() override {
    restart();
    write(kData, 0, content_);
    drain();
  }

  template <typename T>
  T await(auto call) {
    T value{};
    bool is_done = false;
    call([&](const Result<T>& outcome) {
      value = outcome.value();
      is_done = true;
    });
    CHECK(wait_until([&] { return is_done; }));
    return value;
  }
  BlockFacts facts(std::uint64_t block) {
    return await<std::vector<BlockFacts>>(
               [&](auto done) { store->blocks().inspect({kData, block * kBlock, kBlock}, done); })
        .at(0);
  }
  bool put_back(std::uint64_t block, const Bytes& data) {
    return await<std::size_t>([&](auto done) {
             store->blocks().put_back(kData, block * kBlock, {data}, done);
           }) == 1;
  }
  bool fails(std::uint64_t offset, std::uint64_t length = kBlock) {
    const Result<Bytes> bytes = read({kData, offset, length});
    return !bytes && bytes.error().code == kBadBlock && is_working();
  }
  std::vector<Extent> bad() { return store->blocks().bad({}, 0, 100); }
  Bytes block(std::uint64_t index) const { return content_.substr(index * kBlock, kBlock); }
  Bytes whole(const std::string& path) { return read_file(path, 0, disk.peek(path)->size()); }
  void replace(const std::string& path, const Bytes& content) {
    CHECK(disk.open("/copy", env::OpenMode::kCreate));
    write_file("/copy", 0, content);
    CHECK(disk.rename("/copy", path) && disk.sync_folder("/shard/volumes") &&
          disk.sync_folder("/shard/checksums"));
  }
  // Applies the journal, with no checkpoint after it.
  void apply() {
    store->set_apply_limit(sync());
    CHECK(wait_until([&] { return store->applied() == store->head(); }));
  }
  void adopt(std::uint64_t size, std::uint64_t offset) {
    machine.kill();
    machine.restart();
    CHECK(disk.remove("/shard") && disk.make_folders("/shard/volumes"));
    CHECK(disk.open(kFile, env::OpenMode::kCreate));
    write_file(kFile, offset, content_);
    options.volumes[1].size = size;
    restart();
  }

  Bytes content_ = pattern(1, 16 * kBlock);
};

TEST_F(Checksums, AFlippedBitIsNeverReadAndOnlyTheRightBlockIsTakenBack) {
  int events = 0;
  store->blocks().set_on_bad([&] { ++events; });
  disk.flip_bit(kFile, 3 * kBlock + 7);
  EXPECT_TRUE(fails(3 * kBlock + 100, 1));
  EXPECT_EQ(read_image({kData, 0, 8 * kBlock}).error().code, kBadBlock);
  EXPECT_EQ(read({kData, 2 * kBlock, kBlock}), block(2));
  EXPECT_THAT(bad(), ElementsAre(Extent{kData, 3 * kBlock, kBlock}));
  EXPECT_EQ(facts(3), (BlockFacts{kBad, block_sum(block(3))}));
  EXPECT_EQ(events, 1);

  EXPECT_FALSE(put_back(3, block(4)));
  EXPECT_TRUE(fails(3 * kBlock));
  EXPECT_TRUE(put_back(3, block(3)));
  EXPECT_THAT(bad(), IsEmpty());
  EXPECT_EQ(store->blocks().counts().mended, 1);
  world.run_for(3s);
  cut_power();
  restart();
  EXPECT_EQ(read({kData, 0, content_.size()}), content_);
}

TEST_F(Checksums, APeerGetsOnlyBlocksWithTheChecksumThatItWants) {
  const Bytes newer = pattern(2, kBlock);
  write(kData, 0, newer + newer);
  disk.flip_bit(kFile, 2 * kBlock);
  const auto found = await<std::vector<Bytes>>([&](auto done) {
    store->blocks().find({kData, 0, 3 * kBlock},
                         {block_sum(block(0)), block_sum(newer), block_sum(block(2))}, done);
  });
  EXPECT_THAT(found, ElementsAre(block(0), newer, ""));
}

TEST_F(Checksums, APartialWriteDoesNotBlessTheRestOfItsBlock) {
  disk.flip_bit(kFile, 4000);
  write(kData, 0, pattern(2, 512));
  drain();
  EXPECT_TRUE(fails(3584, 512));
  EXPECT_EQ(facts(0).state, kLost);
  write(kData, 512, pattern(3, kBlock - 512));
  drain();
  EXPECT_EQ(read({kData, 0, kBlock}), pattern(2, 512) + pattern(3, kBlock - 512));
  EXPECT_THAT(bad(), IsEmpty());
}

TEST_F(Checksums, NorDoesItsReplayAfterAPowerCut) {
  for (const double keep_chance : {0.0, 0.5, 1.0}) {
    write(kData, 0, content_);
    drain();
    for (const std::uint64_t index : {0, 1}) write(kData, index * kBlock + 100, pattern(2, 2000));
    apply();
    cut_power(keep_chance);
    disk.flip_bit(kFile, 4000);
    restart();
    drain();
    EXPECT_TRUE(fails(4000, 1));
    EXPECT_EQ(read({kData, kBlock, kBlock}), block(1).replace(100, 2000, pattern(2, 2000)));
  }
}

TEST_F(Checksums, RecoveryLaysNoOlderPieceOverARepair) {
  const auto repair = [&](Image& image) {
    CHECK(image.mend({kData, 5, 4}, "part") && image.sync());
    CHECK(image.mend({kData, 0, kBlock}, block(7)) && image.sync());
  };
  ASSERT_TRUE(
      wait_for([&](Callback<> done) { store->run_at(store->head(), repair, std::move(done)); }));
  cut_power();
  restart();
  EXPECT_EQ(read({kData, 0, kBlock}), block(7));
}

TEST_F(Checksums, ABlockThatRotsAfterARepairAndAPowerCutIsStillBad) {
  const auto repair = [&](Image& image) {
    CHECK(image.mend({kData, 0, 3 * kBlock}, block(7) + block(8) + block(9)) && image.sync());
    CHECK(image.mend({kData, kBlock + 5, 4}, "part") && image.sync());
  };
  ASSERT_TRUE(
      wait_for([&](Callback<> done) { store->run_at(store->head(), repair, std::move(done)); }));
  cut_power();
  for (const std::uint64_t at : {0 * kBlock, kBlock}) disk.flip_bit(kFile, at + 100);
  restart();
  EXPECT_TRUE(fails(100, 1));
  EXPECT_TRUE(fails(kBlock + 100, 1));
  EXPECT_EQ(read({kData, 2 * kBlock, kBlock}), block(9));
}

TEST_F(Checksums, TornWritesGiveNoFalseAlarm) {
  const Bytes newer = pattern(2, 9 * kBlock);
  write(kData, 1000, newer);
  apply();
  cut_power(0.5);
  restart();
  EXPECT_TRUE(read_image({kData, 0, content_.size()}));
  drain();
  EXPECT_EQ(read({kData, 0, content_.size()}), Bytes(content_).replace(1000, newer.size(), newer));
  EXPECT_EQ(store->blocks().counts().found, 0);
}

TEST_F(Checksums, AVolumeThatGoesBackIsNoticedWithoutARead) {
  const Bytes older = whole(kFile);
  write(kData, kBlock, pattern(2, kBlock));
  write(kData, 5 * kMiB, pattern(3, kBlock));
  drain();
  machine.kill();
  machine.restart();
  replace(kFile, older);
  restart();
  world.run_for(3s);
  EXPECT_THAT(bad(), ElementsAre(Extent{kData, kBlock, kBlock}, Extent{kData, 5 * kMiB, kBlock}));
  EXPECT_EQ(read({kData, 0, kBlock}), block(0));
}

TEST_F(Checksums, AVolumeThatGoesBackIsNoticedThoughTheReplayWritesToIt) {
  const Bytes older = whole(kFile);
  const Bytes older_sums = whole(kSums);
  write(kData, kBlock, pattern(2, kBlock));
  drain();
  write(kData, 5 * kMiB, pattern(3, kBlock));
  sync();
  machine.kill();
  machine.restart();
  write_file(kFile, 0, older);  // In place, since another file is suspect anyway.
  write_file(kSums, 0, older_sums);
  write_file(kSpareSums, 0, older_sums);
  restart();
  apply();
  world.run_for(3s);
  EXPECT_THAT(bad(), testing::Not(IsEmpty()));
}

TEST_F(Checksums, AVolumeThatGoesBackWithItsChecksumsIsStillOld) {
  const Bytes older = whole(kFile);
  const Bytes older_sums = whole(kSums);
  for (const std::uint64_t seed : {2, 3}) {  // Twice, so that the root is in the same slot again.
    write(kData, kBlock, pattern(seed, kBlock));
    drain();
  }
  machine.kill();
  machine.restart();
  replace(kFile, older);
  replace(kSums, older_sums);
  replace(kSpareSums, older_sums);
  restart();
  EXPECT_TRUE(fails(kBlock));
  EXPECT_EQ(facts(1).state, kLost);
  write(kData, kBlock, block(5));
  drain();
  restart();
  EXPECT_EQ(read({kData, kBlock, kBlock}), block(5));
  EXPECT_TRUE(fails(0));
}

TEST_F(Checksums, ADamagedLeafOfChecksumsIsMadeAgainFromASoundVolume) {
  machine.kill();
  for (const std::uint64_t at : {9, 30}) disk.flip_bit(kSums, 6 * kBlock + at);
  ASSERT_TRUE(disk.remove(kSpareSums));
  restart();
  EXPECT_EQ(read({kData, 0, content_.size()}), content_);
  EXPECT_EQ(store->blocks().counts().mended, 1);
}

TEST_F(Checksums, AFlippedBitInTheRootPageIsCorrected) {
  machine.kill();
  disk.flip_bit(kSums, 3);
  ASSERT_TRUE(disk.remove(kSpareSums));
  restart();
  EXPECT_EQ(read({kData, 0, content_.size()}), content_);
  EXPECT_EQ(store->blocks().counts().mended, 1);
}

TEST_F(Checksums, ALostVolumeStillReportsItsDataAndCanBePutBack) {
  machine.kill();
  machine.restart();
  ASSERT_TRUE(disk.remove(kFile));
  restart();
  const auto runs = await<std::vector<Extent>>(
      [&](auto done) { store->data_runs({kData, 0, 8 * kMiB}, 10, done); });
  EXPECT_THAT(runs, ElementsAre(Extent{kData, 0, content_.size()}));
  world.run_for(3s);
  EXPECT_EQ(bad(), runs);
  for (std::uint64_t index = 0; index < 16; ++index) EXPECT_TRUE(put_back(index, block(index)));
  EXPECT_EQ(read({kData, 0, content_.size()}), content_);
}

TEST_F(Checksums, AVolumeThatIsCutWhileItRunsGetsItsSizeBack) {
  ASSERT_TRUE(disk.open(kFile, env::OpenMode::kExisting).value()->resize(8 * kBlock));
  EXPECT_TRUE(fails(8 * kBlock));
  world.run_for(3s);
  EXPECT_THAT(bad(), ElementsAre(Extent{kData, 8 * kBlock, 8 * kBlock}));
  EXPECT_EQ(disk.peek(kFile)->size(), 8 * kMiB);
}

TEST_F(Checksums, FilesThatAreReplacedOrDeletedWhileTheyAreOpenArePutBack) {
  replace(kFile, "older");
  ASSERT_TRUE(disk.remove(kSums));
  const Bytes newer = pattern(2, kBlock);
  for (std::uint64_t index = 0; index < 2000; ++index) {
    write(kData, kMiB + index * 1000, newer);
    store->set_apply_limit(store->durable());
    world.run_for(1ms);
  }
  drain();
  world.run_for(2s);
  const Bytes expected = read({kData, 0, 8 * kMiB}).value();
  cut_power();
  restart();
  EXPECT_TRUE(read({kData, 0, 8 * kMiB}) == expected);
  EXPECT_EQ(whole(kFile + ".set-aside"), "older");
}

TEST_F(Checksums, AMarkFailsReadsInTheJournalAndAtRestUntilItIsOverwritten) {
  write(kData, kBlock, bad_mark({kData, kBlock, kBlock}));
  EXPECT_TRUE(fails(kBlock + 1, 1));
  drain();
  restart();
  EXPECT_TRUE(fails(kBlock + 1, 1));
  write(kData, kBlock, block(1).substr(0, kBlock - 3));
  drain();
  EXPECT_TRUE(fails(2 * kBlock - 1, 1)) << "a scrap of the mark passed for data";
  write(kData, 2 * kBlock - 512, block(1).substr(kBlock - 512));
  drain();
  EXPECT_EQ(read({kData, 0, content_.size()}), content_);
}

// In each, the write leaves 3 bytes of the block.
TEST_F(Checksums, AScrapOfAMarkNeverPassesForData) {
  const auto has_whole_cell = [&](std::uint64_t index) {
    const auto bytes = await<Bytes>(
        [&](auto done) { store->read({kData, index * kBlock, kBlock}, done, OnBad::kMark); });
    return find_mark(kData, index * kBlock, bytes).has_value();
  };
  disk.flip_bit(kFile, 0);
  write(kData, kBlock, bad_mark({kData, kBlock, kBlock}));
  for (const std::uint64_t index : {0, 1}) write(kData, index * kBlock + 3, block(5).substr(3));
  for (const bool is_applied : {false, true}) {
    if (is_applied) drain();
    for (const std::uint64_t index : {0, 1}) {
      EXPECT_TRUE(fails(index * kBlock, 1));
      EXPECT_TRUE(has_whole_cell(index));
    }
  }
}

TEST_F(Checksums, NorDoesOneOfAStagedMark) {
  const auto fill_journal = [&] {
    for (int count = 0; count < 8; ++count) {
      store->set_spill_limit(write(kLog, 0, pattern(2, 128 * kKiB)));
    }
  };
  write(kData, 0, bad_mark({kData, 0, 2 * kBlock}));
  fill_journal();
  const Lsn cut = write(kData, 3, block(5).substr(3));
  fill_journal();
  ASSERT_GE(store->applied(), cut);
  write(kData, kBlock + 3, block(5).substr(3));
  for (const bool is_applied : {false, true}) {
    if (is_applied) drain();
    EXPECT_TRUE(fails(0, 1));
    EXPECT_TRUE(fails(kBlock, 1));
  }
}

TEST_F(Checksums, AMarkMeansNothingInAnotherPlace) {
  const Bytes mark = bad_mark({kData, 0, kBlock});
  write(kData, kBlock, mark);
  write(kLog, 0, mark);
  drain();
  EXPECT_EQ(read({kData, kBlock, kBlock}), mark);
  EXPECT_EQ(read({kLog, 0, kBlock}), mark);
}

TEST_F(Checksums, AReaderThatMustNotWaitGetsAMarkForABadBlock) {
  disk.flip_bit(kFile, kBlock);
  const auto bytes =
      await<Bytes>([&](auto done) { store->read({kData, 0, 3 * kBlock}, done, OnBad::kMark); });
  EXPECT_EQ(bytes, block(0) + bad_mark({kData, kBlock, kBlock}, block_sum(block(1))) + block(2));
}

TEST_F(Checksums, AnAdoptedVolumeIsUnknownAndNeverBecomesKnownByBeingRead) {
  adopt(16 * kTiB, 9 * kTiB);
  const std::uint64_t first = 9 * kTiB / kBlock;
  EXPECT_EQ(facts(first).state, kUnknown);
  EXPECT_EQ(store->blocks().counts().unknown_bytes, 16 * kTiB);
  EXPECT_FALSE(store->blocks().counts().last_scrub);
  const std::uint64_t read_before = disk.counters().bytes_read;
  world.run_for(5s);
  EXPECT_EQ(store->blocks().counts().unknown_bytes, 0);
  EXPECT_TRUE(store->blocks().counts().last_scrub);
  EXPECT_LT(disk.counters().bytes_read - read_before, 8 * kMiB);
  EXPECT_LT(disk.peek(kSums)->bytes_used(), 64 * kKiB);

  cut_power();
  disk.flip_bit(kFile, 9 * kTiB + kBlock);
  restart();
  write(kData, 9 * kTiB, "part");
  write(kData, 9 * kTiB + 2 * kBlock, block(0));
  drain();
  EXPECT_EQ(facts(first).state, kAdopted);
  EXPECT_EQ(facts(first + 1).state, kBad);
  EXPECT_EQ(facts(first + 2).state, kKnown);
}

TEST_F(Checksums, WhatAFirstCopyHasReadIsNotReadAgainByTheScrub) {
  content_ = pattern(2, 8 * kMiB);
  adopt(8 * kMiB, 0);
  const auto write_for = [&](Nanos time) {
    for (const Nanos end = world.now() + time; world.now() < end; world.run_for(1ms)) {
      store->set_apply_limit(write(kLog, 0, "busy"));
    }
  };
  ASSERT_TRUE(wait_until([&] { return store->blocks().counts().scrubbed_bytes > 0; }));
  write_for(1ms);
  for (std::uint64_t at = 0; at < content_.size(); at += kMiB) {
    await<Bytes>([&](auto done) { store->read({kData, at, kMiB}, done, OnBad::kMark); });
  }
  EXPECT_EQ(facts(2000).state, kAdopted);
  write_for(3s);
  EXPECT_EQ(store->blocks().counts().unknown_bytes, 0);
  EXPECT_LT(store->blocks().counts().scrubbed_bytes, 5 * kMiB);
  cut_power();
  disk.flip_bit(kFile, 2000 * kBlock);
  restart();
  EXPECT_TRUE(fails(2000 * kBlock));
}

TEST_F(Checksums, BlocksThatWereLostBeforeTheyHadChecksumsAreNotAdopted) {
  adopt(8 * kMiB, 0);
  machine.kill();
  machine.restart();
  ASSERT_TRUE(disk.remove(kFile));
  restart();
  EXPECT_TRUE(fails(0));
  cut_power();
  restart();
  world.run_for(5s);
  EXPECT_TRUE(fails(0));
}

TEST_F(Checksums, TheScrubFindsRotByItselfAndResumesAfterARestart) {
  constexpr std::uint64_t kSize = 160 * kGiB;
  options.volumes[1].size = kSize;
  restart();
  const Bytes piece = pattern(2, kMaxRecordPayload);
  for (std::uint64_t at = 0; at < kSize; at += kGiB / 2) {
    write(kData, at, piece);
    apply();
  }
  drain();
  disk.flip_bit(kFile, kSize - kGiB);
  const auto scrubbed = [&] { return store->blocks().counts().scrubbed_bytes; };
  machine.kill();
  world.run_for(25h);
  restart();
  ASSERT_TRUE(wait_until([&] { return scrubbed() >= 240 * piece.size(); }));
  EXPECT_THAT(bad(), IsEmpty());
  cut_power();
  restart();
  ASSERT_TRUE(wait_until([&] { return !bad().empty(); }));
  EXPECT_LT(scrubbed(), 160 * piece.size());
}

// A day passes while 1 MiB is read, as with volumes of 700 GB.
TEST_F(Checksums, TheScrubReachesEveryVolumeThoughEachTakesDays) {
  options.volumes.push_back({"third", 8 * kMiB});
  restart();
  for (const VolumeId volume : {kLog, kData, volume_id("third")}) {
    for (std::uint64_t at = 0; at < 3 * kMiB; at += kMaxRecordPayload) {
      write(volume, at, pattern(at, kMaxRecordPayload));
      apply();
    }
  }
  drain();
  for (int day = 0; day < 60; ++day) {
    machine.clock().step_wall(24h);
    world.run_for(125ms);
    ASSERT_LT((machine.clock().wall() - *store->blocks().counts().last_scrub) / 24h, 30);
  }
}

TEST_F(Checksums, AFirstPassThatNeverEndsDoesNotHideThatTheScrubIsBehind) {
  adopt(8 * kMiB, 0);
  EXPECT_FALSE(store->blocks().counts().last_scrub);
  machine.clock().step_wall(31 * 24h);
  EXPECT_GT(machine.clock().wall() - store->blocks().counts().last_scrub.value(), kScrubPeriod);
}

TEST_F(Checksums, TheScrubIsAsFastAsItsPeriodNeeds) {
  machine.timing().slow_job_chance = 0;  // The scrub rests long after a slow step, as it should.
  disk.faults().largest_file = options.volumes[1].size = 200 * kTiB;
  restart();
  for (std::uint64_t at = 0; at < 64 * kMiB; at += kMaxRecordPayload) {
    write(kData, at, pattern(at, kMaxRecordPayload));
    apply();
  }
  drain();
  machine.clock().step_wall(25h);
  const auto scrubbed = [&] { return store->blocks().counts().scrubbed_bytes; };
  ASSERT_TRUE(wait_until([&] { return scrubbed() > 0; }));
  const Nanos began = world.now();
  ASSERT_TRUE(wait_until([&] { return scrubbed() >= 64 * kMiB; }));
  EXPECT_LT(to_seconds(world.now() - began), to_seconds(kScrubPeriod) * 64 * kMiB / (200 * kTiB));
}

}  // namespace
}  // namespace tidemark::store
