#include "store/staging_growth.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using Applying = StoreTest;
using testing::ElementsAre;

// Notes what each record is about to overwrite.
class Onlooker final : public ApplyObserver {
 public:
  Status before_apply(Image& image, std::span<const Record> records) override {
    if (refuses) return fail("not now");
    for (const Record& record : records) {
      Bytes& old = overwritten.emplace_back(record.extent.length, '?');
      TRY(image.read(record.extent.volume, record.extent.offset, old));
    }
    return {};
  }
  Status before_checkpoint(Lsn lsn) override {
    if (refuses) return fail("not now");
    checkpoint = lsn;
    return {};
  }

  bool refuses = false;
  std::vector<Bytes> overwritten;
  Lsn checkpoint{};
};

TEST_F(Applying, NothingReachesAVolumeBeforeItIsDurable) {
  machine.timing().urgent_job = {1s, 1s};
  store->set_apply_limit(write(kLog, 0, "x"));
  world.run_for(900ms);
  EXPECT_EQ(read_file("/shard/volumes/log", 0, 1), Bytes(1, '\0'));
  world.run_for(1s);
  EXPECT_EQ(read_file("/shard/volumes/log", 0, 1), "x");
}

TEST_F(Applying, AppliedRecordsLeaveMemoryUnlessTheyAreWanted) {
  std::vector<Lsn> ends;
  ends.reserve(8);
  for (int count = 0; count < 8; ++count) ends.push_back(write(kLog, 0, Bytes(16 * kKiB, 'x')));
  store->keep_in_memory_from(ends[0]);
  store->set_apply_limit(ends.back());
  ASSERT_TRUE(world.run_until([&] { return store->applied() == ends.back(); }, 1s));
  ASSERT_LT(store->tail(), ends[0]);
  EXPECT_TRUE(store->recent_records(ends[0], ends.back()));

  store->keep_in_memory_from(ends.back());
  write(kLog, 0, "y");
  world.run_for(1ms);
  EXPECT_GT(store->in_memory_from(), ends[4]);
  EXPECT_FALSE(store->recent_records(ends[0], ends[1]));
}

TEST_F(Applying, JobsRunInOrderAtExactlyTheirLsn) {
  Bytes seen;
  const auto look = [&](char label) {
    return [&seen, label](Image& image) {
      seen += {label, '?'};
      EXPECT_TRUE(image.read(kLog, 0, {&seen.back(), 1}));
    };
  };
  const Lsn first = write(kLog, 0, "1");
  store->run_at(write(kLog, 0, "2"), look('c'), {});
  store->run_at(first, look('a'), {});
  store->run_at(first, look('b'), {});
  write(kLog, 0, "3");
  drain();
  EXPECT_EQ(seen, "a1b1c2");
}

TEST_F(Applying, EndlessJobsDoNotStarveIt) {
  std::function<void()> again = [&] { store->run_at(store->scheduled(), [](Image&) {}, again); };
  again();
  again();
  write(kLog, 0, "x");
  drain();
  EXPECT_EQ(read_file("/shard/volumes/log", 0, 1), "x");
}

TEST_F(Applying, ObserverSeesOldContentAndHoldsTheApplierBack) {
  const auto sync_mark = std::make_shared<Onlooker>();
  const Lsn from = write(kLog, 0, "old");
  store->add_observer(sync_mark, from);
  sync_mark->refuses = true;
  store->set_apply_limit(write(kLog, 0, "new"));
  world.run_for(10s);
  EXPECT_EQ(store->applied(), from);
  EXPECT_EQ(store->tail(), Lsn{});
  sync_mark->refuses = false;
  drain();
  EXPECT_THAT(sync_mark->overwritten, ElementsAre(Bytes("old").append(kMarkCellBytes - 3, '\0')));
  EXPECT_EQ(sync_mark->checkpoint, store->head());
}

TEST_F(Applying, RemovingAFailingObserverLetsItGoOn) {
  const auto sync_mark = std::make_shared<Onlooker>();
  sync_mark->refuses = true;
  store->add_observer(sync_mark, {});
  store->set_apply_limit(write(kLog, 0, "x"));
  world.run_for(1s);
  store->remove_observer(sync_mark);
  drain();
  EXPECT_EQ(read_file("/shard/volumes/log", 0, 1), "x");
}

TEST_F(Applying, ObserverSeesStagedExtentsWhenTheyJoinTheImage) {
  const Bytes old = pattern(1, 200 * kKiB);
  write(kLog, 0, old);
  drain();
  const auto sync_mark = std::make_shared<Onlooker>();
  store->add_observer(sync_mark, store->head());
  for (int round = 2; round < 5; ++round) write(kLog, 0, pattern(round, old.size()));
  store->set_spill_limit(sync());
  ASSERT_TRUE(wait_until([&] { return store->applied() == store->head(); }));
  EXPECT_TRUE(sync_mark->overwritten.empty());
  drain();
  EXPECT_TRUE(sync_mark->overwritten == std::vector{old});
}

// show-late-observers-the-image
TEST(ApplyingAhead, ObserverSeesTheOldContentOfEachBatch) {
  Rig rig;
  rig.options.journal_size = 32 * kMiB;
  rig.restart();
  const auto onlooker = std::make_shared<Onlooker>();
  rig.store->add_observer(onlooker, {});
  constexpr std::uint64_t kPieces = 9;  // More than a batch.
  std::vector<Bytes> versions(kPieces, Bytes(kMaxRecordPayload, '\0'));
  for (std::uint64_t piece = 0; piece < 10 * kPieces; ++piece) {
    rig.write(kLog, piece % kPieces * 2 * kMaxRecordPayload,
              versions.emplace_back(pattern(piece, kMaxRecordPayload)));
  }
  rig.store->set_apply_limit(rig.sync());
  ASSERT_TRUE(
      rig.wait_until([&] { return rig.store->scheduled() - rig.store->applied() > 4 * kMiB; }));
  rig.drain();
  versions.resize(versions.size() - kPieces);
  EXPECT_TRUE(onlooker->overwritten == versions);
}

// staging-always-drains
TEST_F(Applying, StagingDrainsThoughRecordsNeverStopRushingIn) {
  machine.timing().disk = 2ms;
  const Bytes data = pattern(1, 100 * kKiB);
  bool has_staged = false;
  for (const Nanos end = world.now() + 5s; world.now() < end;) {
    while (store->has_room(data.size(), 1)) store->append_write(kLog, 0, data);
    store->set_apply_limit(store->durable());
    store->set_spill_limit(store->durable());
    if (!has_staged && store->staged_bytes() != 0 && store->has_room(1, 1)) {
      store->append_write(kData, 0, "x");
      has_staged = true;
    }
    world.run_for(200us);
  }
  ASSERT_TRUE(has_staged);
  EXPECT_EQ(read_file("/shard/volumes/data", 0, 1), "x");
}

TEST(StagingGrowth, IsToldOfAfterAMinuteAndUntilItStops) {
  StagingGrowth growth;
  Nanos now{};
  std::uint64_t bytes = kMiB;
  const auto run_for = [&](Nanos time, int bytes_a_second) {
    for (const Nanos end = now + time; now < end; now += 1s)
      growth.note(bytes += bytes_a_second, now);
    return growth.has_lasted(now);
  };
  EXPECT_FALSE(run_for(55s, 100));
  EXPECT_TRUE(run_for(10s, 100));
  EXPECT_FALSE(growth.has_lasted(now + 40s));  // The applier stands still, which is told otherwise.
  EXPECT_FALSE(run_for(40s, -100));
  EXPECT_TRUE(run_for(80s, 100));
  growth.note(0, now);
  EXPECT_FALSE(growth.has_lasted(now));
}

TEST_F(Applying, FullDiskPausesItUntilSpaceIsFreed) {
  disk.faults().capacity = disk.bytes_used();
  store->set_apply_limit(write(kLog, 0, "waits"));
  ASSERT_TRUE(wait_until([&] { return store->space_wanted() != 0; }));
  EXPECT_EQ(read({kLog, 0, 5}), "waits");
  disk.faults() = {};
  drain();
  EXPECT_EQ(store->space_wanted(), 0);
  EXPECT_EQ(read_file("/shard/volumes/log", 0, 5), "waits");
}

TEST_F(Applying, ReaderKeepsItsRecordsInTheJournal) {
  write(kLog, 0, "pinned");
  auto reader = store->read_journal({}, sync());
  store->set_apply_limit(store->head());
  world.run_for(5s);
  EXPECT_EQ(store->tail(), Lsn{});
  reader.reset();
  EXPECT_TRUE(wait_until([&] { return store->tail() == store->head(); }));
}

TEST_F(Applying, IdleStoreWritesNothingAndReadsOneBlockASecond) {
  write(kLog, 0, "x");
  drain();
  world.run_for(5s);
  const fake::DiskCounters before = disk.counters();
  world.run_for(1h);
  EXPECT_EQ(disk.counters().operations, before.operations);
  EXPECT_LE(disk.counters().bytes_read - before.bytes_read, 3600 * kBlockBytes);
}

TEST_F(Applying, DataRunsLeaveOutHolesAndZeroedRanges) {
  write(kLog, 0, pattern(1, 64 * kKiB));
  drain();
  store->append_zero({kLog, 0, 16 * kKiB});
  write(kLog, kMiB, "x");
  std::optional<std::vector<Extent>> runs;
  store->data_runs({kLog, 0, 8 * kMiB}, 10, [&](const auto& found) { runs = found.value(); });
  ASSERT_TRUE(wait_until([&] { return runs.has_value(); }));
  EXPECT_THAT(*runs, ElementsAre(Extent{kLog, 16 * kKiB, 48 * kKiB}, Extent{kLog, kMiB, 1}));
}

TEST_F(Applying, OwnerMayDestroyTheStoreInACallback) {
  store->save_state("first", [&] { store.reset(); });
  store->save_state("second", [] { ADD_FAILURE(); });
  world.run_for(1s);
  restart();
  store->set_events({.on_progress = [&] { store.reset(); }});
  store->append_note("note");
  world.run_for(1s);
  EXPECT_FALSE(store);
}

}  // namespace
}  // namespace tidemark::store
