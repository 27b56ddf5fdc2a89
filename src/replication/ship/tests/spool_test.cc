// A backlog that goes through the spool. The rig checks every cut that a batch names.
#include "ship/tests/rig.h"

namespace tidemark::ship {
namespace {

constexpr std::uint64_t kPages = 1280;

class SpoolTest : public testing::Test, public Rig {
 protected:
  explicit SpoolTest(std::uint64_t spool_bytes = UINT64_MAX, std::uint64_t save_bytes = kMiB)
      : Rig(kPages, save_bytes, 1, spool_bytes) {
    connect(copy);
    write_pages(0);
    catch_up();
    commit();
    settle(5s);
    hang_up();
    sent_bytes = 0;
  }

  // With as many cuts, but in groups: the rig hashes the volume for each place that has one.
  void write_backlog(std::uint64_t pages, std::uint64_t first = 0) {
    for (std::uint64_t page = first; page < first + pages; page += 4) {
      write_pages(page, 4);
      for (int cut = 0; cut < 4; ++cut) mark_cut();
    }
  }

  // Gives how many cuts came before the last.
  std::size_t count_cuts_in_drain() {
    std::set<std::uint64_t> cuts{copy.cut};
    connect(copy);
    for (mark_cut(); feed->supply() != Feed::Supply::kNothing; acknowledge()) {
      send_batch();
      if (feed->position() < outbox->limit()) cuts.insert(copy.cut);
    }
    drain();
    return cuts.size() - 1;
  }

  Copy copy = empty_copy();
};

TEST_F(SpoolTest, DrainsWithoutReadingAVolumeOrSavingOldContent) {
  write_backlog(640);
  write_backlog(640);
  settle(5s);
  EXPECT_EQ(outbox->summary().saved_bytes, 0);
  disk.faults().read_errors_in = "/volumes/";
  disk.faults().read_error_chance = 1;
  EXPECT_GE(count_cuts_in_drain(), 38);
  EXPECT_EQ(disk.counters().failed_reads, 0);
  settle();
  EXPECT_EQ(disk.peek("/chain/spool")->size(), 0);
}

// no-cut-inside-a-span
TEST_F(SpoolTest, APageWrittenOftenBetweenTwoAnchorsCrossesOnce) {
  for (int cut = 2; cut <= 96; ++cut) {
    write_pages(cut % 2);
    mark_cut();
  }
  connect(copy);
  while (copy.cut < 64) send_batch(kPage);
  EXPECT_EQ(sent_bytes, 4 * kPage);
}

// cuts-outlast-a-restart
TEST_F(SpoolTest, CutsOutlastAKill) {
  write_backlog(640);
  start();
  write_backlog(64, 640);
  EXPECT_GE(count_cuts_in_drain(), 19);
  EXPECT_EQ(sent_bytes, 704 * kPage);
}

// sync-spool-before-checkpoint, a-reboot-voids-dates
TEST_F(SpoolTest, CutsOutlastAPowerCutButNotTheirDates) {
  write_backlog(640);
  settle(5s);
  cut_power();
  start();
  const cut::CompleteCut* first = outbox->cuts().first_from(Lsn{}, 0);
  ASSERT_NE(first, nullptr);
  EXPECT_EQ(first->not_before, kUndated);
  EXPECT_GE(count_cuts_in_drain(), 17);
}

TEST_F(SpoolTest, AnIdleShardKeepsItsCutsToo) {
  for (int cut = 0; cut < 320; ++cut) mark_cut();
  start();
  EXPECT_EQ(outbox->cuts().count_from(Lsn{}), 10);
}

// read-spooled-sets-too
TEST_F(SpoolTest, DamageCostsOnlyTheCuts) {
  write_backlog(640);
  disk.flip_bit("/chain/spool", 1500 * kKiB);
  connect(copy);
  catch_up();
  EXPECT_TRUE(outbox->spool().empty());
}

// spool-is-of-this-history
TEST_F(SpoolTest, OneThatTheJournalNeverReachedIsNotUsed) {
  const auto before = disk.snapshot();
  write_backlog(320);
  const Bytes index = read_file("/chain/spool-index", 0, disk.peek("/chain/spool-index")->size());
  machine.kill();
  disk.restore(before);
  write_file("/chain/spool-index", 0, index);
  start();
  EXPECT_TRUE(outbox->spool().empty());
  EXPECT_EQ(outbox->cuts().last_number(), 0);
}

TEST_F(SpoolTest, GivesWayToReferencesWhenFoldingSavesMuchMore) {
  for (int pass = 0; pass < 20; ++pass) write_backlog(100);
  EXPECT_TRUE(outbox->spool().empty());
  connect(copy);
  catch_up();
  EXPECT_LT(sent_bytes, 1000 * kPage);
}

TEST_F(SpoolTest, LeavesPartOfTheDiskFree) {
  write_pages(0, kPages);
  connect(copy);
  catch_up();
  commit();
  hang_up();
  settle(5s);
  disk.faults().capacity = disk.bytes_used() + 5 * kMiB;
  write_pages(0, kPages);
  EXPECT_GT(outbox->spool().disk_bytes(), 2 * kMiB);
  EXPECT_GT(disk.free_bytes("/").value(), 1900 * kKiB);
}

class SmallSaves : public SpoolTest {
 protected:
  SmallSaves() : SpoolTest(UINT64_MAX, 16 * kPage) {}
};

TEST_F(SmallSaves, CostNoCutsThoughABurstOverwritesFarMore) {
  write_backlog(640);
  write_backlog(640);
  settle(5s);
  EXPECT_GE(count_cuts_in_drain(), 38);
}

class SmallSpool : public SpoolTest {
 protected:
  SmallSpool() : SpoolTest(kMiB) {}
};

TEST_F(SmallSpool, ReferencesFollowItAndNothingCrossesTwiceThoughTheyMerge) {
  write_backlog(1024);
  EXPECT_LE(outbox->spool().disk_bytes(), kMiB);
  settle(5s);
  start();
  EXPECT_GE(count_cuts_in_drain(), 7);
  EXPECT_EQ(sent_bytes, 1024 * kPage);
}

TEST_F(SmallSpool, BeginsAgainWhileTheReferencesDrain) {
  write_backlog(1024);
  connect(copy);
  for (; !outbox->spool().empty(); acknowledge()) send_batch();
  settle(2s);
  write_backlog(200, 1024);
  EXPECT_GT(outbox->spool().disk_bytes(), 512 * kKiB);
  catch_up();
  EXPECT_EQ(sent_bytes, 1224 * kPage);
}

// no-spans-under-a-cycle
TEST_F(SpoolTest, ACycleThatIsHalfDeliveredIsFinishedByReference) {
  write_backlog(64);
  write_backlog(64);
  write_backlog(64, 64);
  settle(5s);
  const auto size_of = [&](const char* path) { return disk.peek(path)->size(); };
  const Bytes data = read_file("/chain/spool", 0, size_of("/chain/spool"));
  const Bytes index = read_file("/chain/spool-index", 0, size_of("/chain/spool-index"));
  outbox->spool().drop();
  connect(copy);
  send_batch(8 * kPage);
  acknowledge();
  settle(5s);
  write_file("/chain/spool", 0, data);  // As if a power cut had undone the drop.
  write_file("/chain/spool-index", 0, index);
  start();
  connect(copy);
  send_batch();
  send_batch();
  outbox->spool().drop();
  connect(copy);
  catch_up();
}

}  // namespace
}  // namespace tidemark::ship
