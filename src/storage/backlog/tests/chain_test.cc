#include <gmock/gmock.h>

#include "backlog/cycle.h"
#include "backlog/tests/rig.h"

namespace tidemark::backlog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using ChainTest = Rig;

TEST_F(ChainTest, CycleNeverShipsALaterCyclesData) {
  write(at(0, 4096), 'a');
  const Bytes first = close();
  write(at(1000, 4096), 'b');
  const Bytes second = close();
  write(at(0, 8192), 'c');
  send_cycle();
  EXPECT_TRUE(standby_is(first));
  send_cycle();
  EXPECT_TRUE(standby_is(second));
}

TEST_F(ChainTest, CoarseningNeverShipsALaterCyclesData) {
  options.memory_bytes = 8 * kKiB;
  reopen();
  for (std::uint64_t i = 0; i < 1500; ++i) write(at(8 * i, 2), 'a');
  close();
  write(at(4, 2), 'b');  // In a gap of the closed cycle.
  for (std::uint64_t i = 0; i < 2000; ++i) write(at(64 * kKiB + 8 * i, 2), 'b');
  const Bytes image = close();
  send_cycle();
  EXPECT_EQ(sent.exact, applied);
  EXPECT_TRUE(standby_is(image));
}

TEST_F(ChainTest, CoarseningGoesInStepWithWritesAndSurvivesAPowerCut) {
  options.memory_bytes = 64 * kKiB;
  reopen();
  fake::Random random(1);
  std::uint64_t bytes = 0;
  int widening_writes = 0;
  while (widening_writes < 100) {
    write({static_cast<VolumeId>(random.below(kVolumes)), random.below(kVolumeBytes / 4) * 4, 1},
          'a');
    const Summary summary = chain->summary();
    ASSERT_LE(summary.memory_bytes, options.memory_bytes);
    const std::uint64_t before = std::exchange(bytes, summary.open_bytes);
    ASSERT_LT(bytes, before + kVolumeBytes / 20);
    if (bytes > before + 1) ++widening_writes;
  }
  cut_power_after_checkpoint();
  const Bytes image = close();
  send_cycle();
  EXPECT_TRUE(standby_is(image));
}

// Six cycles that each hold the same 500 bytes and 500 of their own have just begun to merge.
struct LargeMergeTest : Rig {
  static constexpr std::uint64_t kDistinctBytes = 3500;

  void SetUp() override {
    options.memory_bytes = kMiB;
    reopen();
    for (std::uint64_t cycle = 1; cycle <= 6; ++cycle) {
      for (std::uint64_t i = 0; i < 500; ++i) write(at(16 * i + 2 * cycle, 1), 'a');
      for (std::uint64_t i = 0; i < 500; ++i) write(at(16 * i, 1), '\0');
      close();
    }
    ASSERT_TRUE(chain->mark(std::array{at(0, 1)}, ""));
    ASSERT_EQ(chain->summary().merges, 1);
    ASSERT_GT(chain->summary().open_bytes, kDistinctBytes);
  }
  void expect_all_is_sent() {
    const Bytes image = close();
    EXPECT_EQ(send_cycle(), kDistinctBytes - 500);
    EXPECT_TRUE(standby_is(image));
  }
};

TEST_F(LargeMergeTest, EndsInStepWithLaterWrites) {
  for (int i = 0; i < 200; ++i) write(at(2, 1), 'b');
  EXPECT_EQ(chain->summary().open_bytes, kDistinctBytes);
  expect_all_is_sent();
}

TEST_F(LargeMergeTest, EndsWhenAReaderStarts) {
  EXPECT_EQ(chain->changed({}, SIZE_MAX).size(), kDistinctBytes);
  expect_all_is_sent();
}

TEST_F(LargeMergeTest, WithdrawsACycleThatAWriteWouldSpoil) {
  close();
  write(at(16 * 499 + 2, 1), 'b');
  EXPECT_FALSE(send(kKiB));
  expect_all_is_sent();
}

TEST_F(LargeMergeTest, SurvivesAPowerCut) {
  cut_power_after_checkpoint();
  expect_all_is_sent();
}

TEST_F(ChainTest, OldContentIsKeptUntilDeliveredNotUntilSent) {
  write(at(0, 4096), 'a');
  write(at(8192, 4096), 'a');
  const Bytes image = close();
  write(at(0, 4096), 'b');
  send_cycle();
  write(at(8192, 4096), 'b');
  sent = {};  // The link dropped, and nothing had arrived.
  standby = {};
  send_cycle();
  EXPECT_TRUE(standby_is(image));
  EXPECT_EQ(chain->summary().saved_bytes, 8192);
  acknowledge();
  EXPECT_EQ(chain->summary().saved_bytes, 0);
}

TEST_F(ChainTest, DamagedOldContentIsNeverSent) {
  write(at(0, 4096), 'a');
  close();
  write(at(0, 4096), 'b');
  ASSERT_TRUE(disk.flip_random_bit("saves"));
  EXPECT_FALSE(send(kKiB * 8));
  const Bytes image = close();
  send_cycle();
  EXPECT_TRUE(standby_is(image));
}

TEST_F(ChainTest, ShippingDoesNotStartAgainAfterAMerge) {
  write(at(0, 150 * kKiB), 'a');
  close();
  send(40 * kKiB);
  write(at(0, 1), 'b');
  write(at(50 * kKiB, 100 * kKiB), 'b');  // More than can be saved.
  EXPECT_EQ(chain->summary().merges, 1);
  EXPECT_FALSE(send(kKiB));
  const Bytes image = close();
  acknowledge();  // Late, and under the old id.
  EXPECT_EQ(send_cycle(), 110 * kKiB + 1);
  EXPECT_TRUE(standby_is(image));
}

TEST_F(ChainTest, WritesTravelAsExactRanges) {
  for (std::uint64_t i = 0; i < 10; ++i) write(at(i * 10'000 + 7, 2700), 'a');
  close();
  EXPECT_EQ(send_cycle(), 27'000);
}

TEST_F(ChainTest, ShippedButUncommittedExtentsAreRemembered) {
  write(at(0, 10), 'a');
  close();
  write(at(100, 10), 'a');
  close();
  send_cycle();
  send_cycle();
  acknowledge();
  chain->commit(Lsn{1});
  cut_power_after_checkpoint();
  EXPECT_THAT(chain->changed({}, 10), ElementsAre(at(100, 10)));
  ASSERT_TRUE(chain->rewind({.exact = Lsn{1}}));
  EXPECT_EQ(chain->summary().open_bytes, 10);
}

TEST_F(ChainTest, StandbysCursorSparesItsWorkAfterAPowerCut) {
  source.fill(at(0, 100 * kKiB), 'a');
  ASSERT_TRUE(chain->mark({{at(0, 100 * kKiB)}}, "copying"));
  close();
  send(90 * kKiB);
  disk.faults().keep_chance = 0;
  disk.power_cut();
  reopen();
  EXPECT_EQ(chain->summary().memo, "copying");
  EXPECT_FALSE(send(kKiB));
  close();
  acknowledge();
  EXPECT_EQ(send_cycle(), 10 * kKiB);
  EXPECT_TRUE(standby_is(source.bytes));
}

TEST_F(ChainTest, MarkedCycleAtTheReadersPositionLastsUntilTheCursorEndsIt) {
  write(at(0, 100), 'a');
  chain->commit(applied);
  sent.exact = applied;
  ASSERT_TRUE(chain->mark({{at(0, 100)}}, ""));
  close();
  acknowledge();
  EXPECT_TRUE(chain->summary().holds_marks);
  EXPECT_EQ(send_cycle(), 100);
  EXPECT_FALSE(send(kKiB));
  acknowledge();
  EXPECT_FALSE(chain->summary().holds_marks);
  EXPECT_TRUE(chain->summary().closed.empty());
}

TEST_F(ChainTest, MarksThatTheReaderSkippedAreSentLater) {
  source.fill(at(0, 100), 'a');
  ASSERT_TRUE(chain->mark({{at(0, 100)}}, ""));
  close();
  sent.exact = Lsn{1};  // From the journal.
  acknowledge();
  write(at(500, 1), 'b');
  close();
  EXPECT_EQ(send_cycle(), 100);
}

TEST_F(ChainTest, HolesAndZeroesCrossAsZeroPieces) {
  standby.fill(at(0, kVolumeBytes), 'x');
  source.fill(at(80 * kKiB, 4096), 'a');
  source.fill(at(120 * kKiB, 4096), 'a');
  ASSERT_TRUE(chain->mark({{at(0, kVolumeBytes)}}, ""));
  const Bytes image = close();
  write(at(0, 100 * kKiB), 'b');
  EXPECT_EQ(chain->summary().saved_bytes, 4096);
  EXPECT_EQ(send_cycle(), 8192);
  EXPECT_TRUE(standby_is(image));
}

TEST_F(ChainTest, ChunkHasABoundedNumberOfPieces) {
  for (std::uint64_t i = 0; i < kMaxChunkPieces + 1; ++i) write(at(2 * i, 1), 'a');
  close();
  EXPECT_EQ(send(kMiB)->pieces.size(), kMaxChunkPieces);
  EXPECT_TRUE(send(kMiB)->ends_cycle);
}

TEST_F(ChainTest, FullDiskMergesCyclesAndLetsTheApplierGoOn) {
  write(at(0, 32 * kKiB), 'a');
  close();
  disk.faults().capacity = disk.bytes_used();
  write(at(0, 32 * kKiB), 'b');
  EXPECT_EQ(chain->summary().merges, 1);
  const Bytes image = close();
  send_cycle();
  EXPECT_TRUE(standby_is(image));
}

TEST_F(ChainTest, FoldingKeepsTheRoundestCutsAndTheCycleBeingRead) {
  options.max_cycles = 4;
  reopen();
  for (std::uint64_t cut = 1; cut <= 17; ++cut) {
    write(at(cut * 10, 5), 'a');
    close(cut);
    if (cut == 1) send(1);
  }
  std::vector<std::uint64_t> cuts;
  for (const auto& cycle : chain->summary().closed) cuts.push_back(cycle.cut_number);
  EXPECT_THAT(cuts, ElementsAre(1, 8, 16, 17));
}

TEST_F(ChainTest, FoldUnderAReaderNeverSendsAFinishedCycleAgain) {
  options.max_cycles = 2;
  reopen();
  ASSERT_TRUE(chain->mark({{at(0, 100)}}, ""));
  close(1024);
  write(at(0, 100), 'a');
  close(1);
  send_cycle();
  send(50);
  write(at(200, 100), 'b');
  close(2);
  EXPECT_EQ(send(kKiB)->cycle.end, Lsn{1});
}

TEST_F(ChainTest, HealthyStateDoesNoIoYetBaseIsRightAfterACrash) {
  const auto operations = disk.counters().operations;
  for (int i = 0; i < 100; ++i) {
    chain->deliver({.batches = ++sent.batches, .exact = applied + 2});
    chain->commit(applied + 1);
    write(at(0, 10), 'a');
    close(32);
    ASSERT_TRUE(chain->before_checkpoint(applied));
  }
  EXPECT_EQ(disk.counters().operations, operations);
  cut_power_after_checkpoint();
  EXPECT_EQ(chain->summary().base, Lsn{100});
  write(at(50, 10), 'a');
  cut_power_after_checkpoint();
  EXPECT_EQ(chain->summary().base, Lsn{100});
  EXPECT_THAT(chain->changed({}, 10), ElementsAre(at(50, 10)));
}

TEST_F(ChainTest, LongOutageStaysWithinDiskAndFileBounds) {
  options.max_cycles = 16;
  reopen();
  for (std::uint64_t cut = 1; cut <= 100'000; ++cut) {
    write(at(cut * 7919 % 150'000, 100), 'a');
    ASSERT_TRUE(chain->close(applied, cut));
  }
  ASSERT_TRUE(chain->sync());
  EXPECT_LE(chain->summary().closed.size(), 16);
  EXPECT_LE(disk.bytes_used(), 256 * kKiB);
  EXPECT_THAT(disk.files(), ElementsAre("/chain/changes", "/chain/saves"));
}

TEST_F(ChainTest, FlippedBitNeverYieldsAChainThatLacksAnExtent) {
  write(at(0, 10), 'a');
  ASSERT_TRUE(chain->mark({{at(100, 10)}}, "memo"));
  ASSERT_TRUE(chain->sync());
  const auto good = disk.snapshot();
  const auto size = disk.open("/chain/changes", env::OpenMode::kExisting).value()->size().value();
  for (std::uint64_t offset = 32; offset < size; ++offset) {
    disk.restore(good);
    disk.flip_bit("/chain/changes", offset);
    reopen();
    EXPECT_EQ(chain->summary().base, applied) << offset;
    EXPECT_EQ(chain->summary().memo, "") << offset;
  }
}

TEST_F(ChainTest, ChangesSeenAfterAFailedSyncAreMadeDurable) {
  for (std::uint64_t i = 0; i < 50; ++i) {
    write(at(2 * i, 1), 'a');
    disk.faults().sync_error_chance = 1;
    ASSERT_FALSE(chain->sync());
    disk.faults().sync_error_chance = 0;
    disk.kill();
    applied = Lsn{i};  // The checkpoint did not move, so the record comes again.
    reopen();
    write(at(2 * i, 1), 'a');
    cut_power_after_checkpoint();
    ASSERT_EQ(chain->changed({}, 100).size(), i + 1);
  }
}

TEST_F(ChainTest, MergeForcedByTheMemoryOfSavesSurvivesARestart) {
  options.memory_bytes = 8 * kKiB;
  reopen();
  write(at(0, 1000), 'a');
  close();
  for (std::uint64_t i = 0; chain->summary().merges == 0; ++i) write(at(2 * i, 1), 'b');
  close();
  send(400);
  acknowledge();
  cut_power_after_checkpoint();
  close();
  EXPECT_EQ(send_cycle(), 600);
}

TEST_F(ChainTest, ManyReadsAreInFlightAndEachIsStartedOnce) {
  constexpr std::size_t kExtents = 700;
  for (std::size_t i = 0; i < kExtents; ++i) write(at(i * 200, 100), 'a');
  close();
  source.counts_reads = true;
  send(1000);
  EXPECT_TRUE(std::ranges::is_sorted(source.started));
  send_cycle();
  ASSERT_GE(source.in_flight_at_each_read.size(), kExtents);
  EXPECT_THAT(std::span(source.in_flight_at_each_read).first(kExtents - 32),
              testing::Each(testing::Ge(32)));
  EXPECT_LT(source.started.size(), 10);  // Those that a chunk's end cut in two.
}

TEST_F(ChainTest, UnknownVersionIsRefusedByName) {
  disk.flip_bit("/chain/changes", 8, 0);
  EXPECT_THAT(Chain::open(disk, options, applied).error().message, HasSubstr("version 3"));
}

TEST_F(ChainTest, ResetForgetsEverythingDurably) {
  write(at(0, 10), 'a');
  close();
  ASSERT_TRUE(chain->reset(applied, "new"));
  disk.power_cut();
  reopen();
  EXPECT_EQ(chain->summary().base, applied);
  EXPECT_EQ(chain->summary().memo, "new");
  EXPECT_TRUE(chain->changed({}, 1).empty());
}

}  // namespace
}  // namespace tidemark::backlog
