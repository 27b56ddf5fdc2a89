#include "store/graft.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kPieceBytes = 50'000;
constexpr std::uint64_t kPieces = 80;  // Four journals' worth.
const Extent kAll{kData, 0, kPieces* kPieceBytes};

// Starts with a committed image, and a cycle in staging that overwrites all of it.
class Spilling : public StoreTest {
 protected:
  void SetUp() override {
    restart();
    store->append_note("committed");
    for (std::uint64_t at = 0; at < kAll.length; at += kPieceBytes) {
      store->set_apply_limit(write(kData, at, ByteView(old_).substr(at, kPieceBytes)));
    }
    drain();
    committed_ = store->head();
    store->append_note("uncommitted");
    spill(new_);
  }

  void spill(ByteView content) {
    for (std::uint64_t at = 0; at < kAll.length; at += kPieceBytes) {
      store->set_spill_limit(write(kData, at, content.substr(at, kPieceBytes)));
      sync();
    }
    world.run_for(5s);
    ASSERT_GT(store->tail(), committed_);
  }

  const Bytes old_ = pattern(1, kAll.length);
  const Bytes new_ = pattern(2, kAll.length);
  Lsn committed_{};
};

TEST_F(Spilling, CycleLargerThanTheJournalSurvivesAPowerCutAndDrains) {
  cut_power();
  restart();
  EXPECT_TRUE(read(kAll) == new_);
  EXPECT_TRUE(read_image(kAll) == old_);
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == new_);
}

TEST_F(Spilling, PromotionDropsItAndRestoresTheLastNote) {
  ASSERT_TRUE(truncate(committed_));
  EXPECT_TRUE(read(kAll) == old_);
  EXPECT_EQ(store->staged_bytes(), 0);
  cut_power();
  restart();
  EXPECT_TRUE(read(kAll) == old_);
  EXPECT_EQ(store->take_recovered_notes().back().bytes, "committed");
  EXPECT_THAT(*disk.list("/shard/staging"), testing::IsEmpty());
}

TEST_F(Spilling, WritesAfterAPromotionWinOverWhatIsStillDraining) {
  machine.timing().background_job = {1s, 1s};
  store->set_apply_limit(store->head());
  ASSERT_TRUE(truncate(store->head()));
  store->set_apply_limit(write(kData, 3 * kMiB, "promoted"));
  ASSERT_TRUE(wait_until([&] { return store->applied() == store->head(); }));
  EXPECT_NE(store->staged_bytes(), 0);
  const Bytes expected = Bytes(new_).replace(3 * kMiB, 8, "promoted");
  EXPECT_TRUE(read(kAll) == expected);
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == expected);
}

TEST_F(Spilling, RewritesFoldAndGiveTheirSpaceBack) {
  const std::uint64_t used = disk.bytes_used();
  for (int round = 0; round < 10; ++round) spill(new_);
  EXPECT_EQ(store->staged_bytes(), kAll.length);
  EXPECT_LT(disk.bytes_used(), used + kMiB);
  restart();
  EXPECT_TRUE(read(kAll) == new_);
}

TEST_F(Spilling, FullDiskStopsItWithRoomLeftForAPromotion) {
  disk.faults().capacity = disk.bytes_used() + store->capacity();
  while (store->has_room(kPieceBytes, 1)) write(kLog, 0, pattern(3, kPieceBytes));
  store->set_spill_limit(sync());
  ASSERT_TRUE(wait_until([&] { return store->space_wanted() != 0; }));
  ASSERT_TRUE(truncate(committed_));
  write(kLog, 0, "promoted");
  drain();
  EXPECT_TRUE(read(kAll) == old_);
}

TEST_F(Spilling, TruncationInsideItIsRefused) {
  EXPECT_FALSE(truncate(store->tail() + 8));
  EXPECT_THAT(failure->message, HasSubstr("cannot truncate"));
}

TEST_F(Spilling, DamagedDataIsNeverServedOrApplied) {
  disk.flip_bit("/shard/staging/" + disk.list("/shard/staging")->front() + "/data", 7);
  EXPECT_FALSE(read({kData, 0, 1}));
  store->set_apply_limit(store->head());
  ASSERT_TRUE(world.run_until([&] { return failure.has_value(); }));
  EXPECT_THAT(failure->message, HasSubstr("staged data"));
  EXPECT_EQ(read_file("/shard/volumes/data", 0, 8), old_.substr(0, 8));
}

TEST_F(Spilling, DamageThatAReadFindsStopsTheStore) {
  disk.flip_bit("/shard/staging/" + disk.list("/shard/staging")->front() + "/data", 7);
  EXPECT_FALSE(read({kData, 0, 1}));
  EXPECT_TRUE(world.run_until([&] { return failure.has_value(); }));
}

// promote-without-uncommitted-staging
TEST_F(Spilling, APromotionDoesNotNeedIt) {
  ASSERT_TRUE(disk.flip_random_bit("index"));
  restart();
  store->set_spill_limit(store->head());
  world.run_for(5s);
  ASSERT_TRUE(truncate(committed_));
  EXPECT_TRUE(read(kAll) == old_);
}

TEST_F(Spilling, DamagedIndexStopsTheStoreOnceItIsNeeded) {
  ASSERT_TRUE(disk.flip_random_bit("index"));
  for (const bool is_committed : {false, true}) {
    restart();
    world.run_for(1s);
    EXPECT_FALSE(read(kAll));
    is_committed ? store->set_apply_limit(store->head()) : void(write(kData, 0, "more"));
    ASSERT_TRUE(world.run_until([&] { return failure.has_value(); }));
    EXPECT_THAT(failure->message, HasSubstr("staging index"));
    EXPECT_EQ(read_file("/shard/volumes/data", 0, 8), old_.substr(0, 8));
  }
}

TEST_F(Spilling, MoreExtentsThanFitInMemoryOutlastARestartAndDrain) {
  constexpr std::uint64_t kExtents = 250'000;
  Bytes expected = new_;
  for (std::uint64_t at = 0; at < kExtents * 16; at += 16) {
    store->set_spill_limit(write(kData, at, "12345678"));
    expected.replace(at, 8, "12345678");
  }
  sync();
  world.run_for(5s);
  ASSERT_NE(disk.peek("/shard/staging/" + disk.list("/shard/staging")->front() + "/pages"),
            nullptr);
  restart();
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == expected);
}

// drain-for-a-spill-that-waits
TEST_F(Spilling, ACycleThatLacksRoomGetsThatOfTheOneBefore) {
  const Bytes newer = pattern(3, kAll.length);
  const Lsn first = store->head();
  disk.faults().capacity = disk.bytes_used() + store->capacity() + 3 * kMiB / 2;
  while (store->has_room(kPieceBytes, 1)) write(kLog, 0, pattern(3, kPieceBytes));
  sync();
  machine.timing().background_job = {10ms, 10ms};
  store->set_apply_limit(first);
  store->set_spill_limit(store->head());
  spill(newer);
  EXPECT_TRUE(read_image(kAll) == new_);
  EXPECT_TRUE(read(kAll) == newer);
}

TEST_F(Spilling, ACycleThatLacksRoomGetsThatOfEveryEarlierOne) {
  drain();
  for (std::uint64_t cycle = 0; cycle < 10; ++cycle) {
    store->set_apply_limit(sync());
    for (std::uint64_t piece = 0; piece < 22; ++piece) {
      store->set_spill_limit(write(kData, piece * kPieceBytes, pattern(cycle, kPieceBytes)));
    }
  }
  const Lsn committed = sync();
  while (store->has_room(kPieceBytes, 1)) write(kLog, 0, pattern(3, kPieceBytes));
  ASSERT_GE(disk.list("/shard/staging")->size(), 6);
  disk.faults().capacity = disk.bytes_used() + kMiB / 8;
  store->set_apply_limit(committed);
  store->set_spill_limit(sync());
  const Bytes newer = pattern(7, kAll.length);
  spill(newer);
  EXPECT_EQ(store->space_wanted(), 0);
  EXPECT_TRUE(read(kAll) == newer);
}

// A second cycle overwrites a part of the first, and fills a layer over it.
class Layers : public Spilling {
 protected:
  void SetUp() override {
    Spilling::SetUp();
    first_ = store->head();
    for (std::uint64_t at = 0; store->has_room(kPieceBytes, 1); at += kPieceBytes) {
      const Bytes piece = pattern(at, kPieceBytes);
      newer_.replace(at, kPieceBytes, piece);
      write(kData, at, piece);
    }
    sync();
    store->set_apply_limit(first_);
    store->set_spill_limit(store->head());
    ASSERT_TRUE(wait_until([&] { return store->tail() > first_; }));
  }

  Lsn first_{};
  Bytes newer_ = new_;
};

TEST_F(Layers, APromotionDropsOnlyTheUncommittedOne) {
  ASSERT_EQ(disk.list("/shard/staging")->size(), 2);
  cut_power();
  restart();
  store->set_apply_limit(first_);
  ASSERT_TRUE(truncate(first_));
  cut_power();
  restart();
  EXPECT_TRUE(read(kAll) == new_);
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == new_);
}

TEST_F(Layers, TheNewerWinsWhereverAPowerCutMeetsTheirDraining) {
  for (std::uint64_t operations = 1; !disk.list("/shard/staging")->empty(); ++operations) {
    store->set_apply_limit(store->head());
    disk.crash_after(operations, fake::Crash::kPowerCut);
    wait_until([&] { return disk.list("/shard/staging")->empty(); });
    cut_power(0.5);
    restart();
    ASSERT_TRUE(wait_until([&] { return read(kAll) == newer_; }));
  }
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == newer_);
}

TEST_F(Spilling, CyclesWaitForTheOldestLayerOnceThereAreSixteen) {
  constexpr std::uint64_t kCycleBytes = 30 * kPieceBytes;
  Bytes expected = new_;
  std::size_t most_layers = 0;
  for (std::uint64_t cycle = 0; cycle < 40; ++cycle) {
    store->set_apply_limit(sync());
    for (std::uint64_t at = 0; at < kCycleBytes; at += kPieceBytes) {
      const Bytes piece = pattern(cycle * kCycleBytes + at, kPieceBytes);
      expected.replace(cycle * 1000 + at, kPieceBytes, piece);
      store->set_spill_limit(write(kData, cycle * 1000 + at, piece));
    }
    most_layers = std::max(most_layers, disk.list("/shard/staging")->size());
  }
  EXPECT_THAT(most_layers, testing::AnyOf(16, 17));  // One may be on its way out.
  EXPECT_TRUE(read(kAll) == expected);
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == expected);
}

// Scattered pages that are committed as they come, and faster than the applier's steps.
class Rush : public StoreTest {
 protected:
  static constexpr std::uint64_t kPages = 1024;

  void write_pages() {
    machine.timing().background_job = {20ms, 20ms};
    for (std::uint64_t page = 0; page < kPages; ++page) {
      const std::uint64_t offset = page * 389 % kPages * 4 * kKiB;
      const Bytes content = pattern(page, 4 * kKiB);
      expected_.replace(offset, content.size(), content);
      const Lsn end = write(kData, offset, content);
      store->set_apply_limit(end);
      if (may_spill_) store->set_spill_limit(end);
    }
    ASSERT_TRUE(wait_until([&] { return store->applied() == store->head(); }));
  }
  void expect_all_to_arrive() {
    EXPECT_TRUE(read_image({kData, 0, expected_.size()}) == expected_);
    cut_power();
    restart();
    drain();
    EXPECT_TRUE(read_file("/shard/volumes/data", 0, expected_.size()) == expected_);
  }

  bool may_spill_ = true;
  Bytes expected_ = Bytes(kPages * 4 * kKiB, '\0');
};

// stage-what-the-volumes-cannot-take
TEST_F(Rush, GoesToStagingAndFromThereToTheVolumes) {
  write_pages();
  EXPECT_EQ(store->staged_bytes(), expected_.size());
  expect_all_to_arrive();
}

TEST_F(Rush, IsNotStagedAtASource) {
  may_spill_ = false;
  write_pages();
  EXPECT_EQ(store->staged_bytes(), 0);
  expect_all_to_arrive();
}

TEST_F(Rush, NeedsNoSpaceForStaging) {
  disk.faults().capacity = disk.bytes_used() + expected_.size() + kMiB;
  write_pages();
  EXPECT_EQ(store->staged_bytes(), 0);
  expect_all_to_arrive();
}

// trim-in-slices
TEST(LargeTrim, HoldsUpNoLaterRecordAndEndsAsAHole) {
  constexpr std::uint64_t kSize = 256 * kMiB;
  Rig rig(1, kSize);
  rig.restart();
  for (std::uint64_t at = 0; at < kSize; at += 8 * kMiB) rig.write(kData, at, "old");
  rig.drain();
  rig.store->set_apply_limit(rig.store->append_zero({kData, 0, kSize}));
  ASSERT_TRUE(rig.wait_until([&] { return rig.store->applied() == rig.store->head(); }));
  rig.store->set_apply_limit(rig.write(kData, 128 * kMiB + 1, "new"));
  ASSERT_TRUE(rig.wait_until([&] { return rig.store->applied() == rig.store->head(); }));
  const std::uint64_t last = kSize - 8 * kMiB;
  EXPECT_EQ(rig.read_file("/shard/volumes/data", last, 3), "old");
  EXPECT_EQ(rig.read({kData, last, 3}), Bytes(3, '\0'));
  std::optional<std::vector<Extent>> runs;
  rig.store->data_runs({kData, last, kMiB}, 9, [&](const auto& found) { runs = *found; });
  ASSERT_TRUE(rig.wait_until([&] { return runs.has_value(); }));
  EXPECT_TRUE(runs->empty()) << "staged zeroes hide what lies below them";
  rig.cut_power();
  rig.restart();
  rig.drain();
  for (std::uint64_t at = 0; at < kSize; at += 8 * kMiB) {
    EXPECT_EQ(rig.read_file("/shard/volumes/data", at, 4),
              at == 128 * kMiB ? Bytes("\0new", 4) : Bytes(4, '\0'));
  }
}

// The journal is empty long before the trim has drained, and staged zeroes take no space.
TEST(LargeTrim, EndsWithNewsThatTheStoreIsAtRest) {
  constexpr std::uint64_t kSize = 256 * kMiB;
  Rig rig(1, kSize);
  rig.restart();
  for (std::uint64_t at = 0; at < kSize; at += 8 * kMiB) rig.write(kData, at, "old");
  rig.drain();
  rig.store->append_zero({kData, 0, kSize});
  ASSERT_TRUE(rig.wait_until([&] { return rig.store->witnessed() == rig.store->head(); }));
  bool was_told = false;
  rig.store->set_events({.on_progress = [&] { was_told = rig.store->is_at_rest(); }});
  rig.store->come_to_rest();
  ASSERT_TRUE(rig.wait_until([&] { return rig.store->tail() == rig.store->head(); }));
  ASSERT_FALSE(rig.store->is_at_rest());
  EXPECT_TRUE(rig.wait_until([&] { return was_told; }));
}

TEST(LargeTrim, HoldsUpNoGraftAndGoesOnAfterIt) {
  constexpr std::uint64_t kSize = 256 * kMiB;
  constexpr std::uint64_t kLast = kSize - 8 * kMiB;
  Rig rig(1, kSize);
  rig.restart();
  for (std::uint64_t at = 0; at < kSize; at += 8 * kMiB) rig.write(kData, at, "old");
  rig.drain();
  rig.store->append_zero({kData, 0, kSize});
  rig.write(kData, kLast + 1, "new");
  rig.sync();
  rig.store->come_to_rest();
  ASSERT_TRUE(rig.wait_until([&] { return rig.store->may_be_grafted(); }));
  rig.cut_power();
  rig.machine.restart();
  ASSERT_EQ(rig.read_file("/shard/volumes/data", kLast - 8 * kMiB, 3), "old");
  ASSERT_TRUE(graft(rig.machine.env(), "/shard", {7, Lsn{kMiB}}, "state"));
  rig.restart();
  EXPECT_EQ(rig.read({kData, kLast - 8 * kMiB, 3}), Bytes(3, '\0'));
  rig.drain();
  EXPECT_EQ(rig.read_file("/shard/volumes/data", kLast - 8 * kMiB, 3), Bytes(3, '\0'));
  EXPECT_EQ(rig.read_file("/shard/volumes/data", kLast, 4), Bytes("\0new", 4));
}

// What the checksums call zeroes is spoilt here, to show how far the device has been written.
TEST(LargeTrim, OfADeviceGoesInSlicesThoughItHoldsNoDataOrComesInParts) {
  constexpr std::uint64_t kSize = 256 * kMiB;
  for (const std::uint64_t part : {kSize, 8 * kMiB}) {
    Rig rig(1, kSize);
    rig.restart();
    rig.store->append_zero({kData, 0, kSize});
    rig.drain();
    rig.disk.make_device("/shard/volumes/data");
    rig.disk.spoil_sector("/shard/volumes/data", kSize - 512);
    for (std::uint64_t at = 0; at < kSize; at += part) rig.store->append_zero({kData, at, part});
    rig.store->set_apply_limit(rig.store->head());
    ASSERT_TRUE(rig.wait_until([&] { return rig.store->applied() == rig.store->head(); }));
    rig.store->set_apply_limit(rig.write(kLog, 0, "new"));
    ASSERT_TRUE(rig.wait_until([&] { return rig.store->applied() == rig.store->head(); }));
    EXPECT_NE(rig.read_file("/shard/volumes/data", kSize - 512, 512), Bytes(512, '\0'));
    rig.drain();
    EXPECT_EQ(rig.read_file("/shard/volumes/data", kSize - 512, 512), Bytes(512, '\0'));
  }
}

}  // namespace
}  // namespace tidemark::store
