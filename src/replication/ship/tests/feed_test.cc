// What one channel sends.
#include "ship/tests/rig.h"

namespace tidemark::ship {
namespace {

constexpr std::uint64_t kPages = 1024;

class FeedTest : public testing::Test, public Rig {
 protected:
  explicit FeedTest(std::uint64_t save_bytes = kMiB) : Rig(kPages, save_bytes) {
    connect(copy);
    catch_up();
  }

  Copy copy = empty_copy();
};

TEST_F(FeedTest, NothingFoldsWhileTheSenderKeepsUp) {
  for (int cycle = 0; cycle < 100; ++cycle) {
    write_pages(0);
    catch_up();
  }
  EXPECT_EQ(sent_bytes, 100 * kPage);
}

TEST_F(FeedTest, CyclesFoldWhenBehindThoughTheJournalHasRoom) {
  for (int cut = 2; cut <= 96; ++cut) {
    write_pages(0);
    mark_cut();
  }
  ASSERT_LT(store->head() - Lsn{}, store->capacity() / 2);
  drain();
  EXPECT_EQ(sent_bytes, 3 * kPage);
}

TEST_F(FeedTest, DoesNotWaitAtAnUndecidedCutThatTheApplierHasPassed) {
  write_pages(0);
  gate.undecided = store->head();
  write_pages(1);
  overflow_with(2);
  catch_up();
}

TEST_F(FeedTest, NamesNoCutOlderThanWhatAPartnerHasGivenTheCopy) {
  Copy partner = copy;
  write_pages(0);
  mark_cut();
  write_pages(1);
  catch_up();
  relay_page(copy, partner, 1);
  connect(partner);
  drain();
}

TEST_F(FeedTest, ClosesNoCycleAmongTheRecordsThatARestartReplays) {
  write_pages(0);
  fall_behind();
  settle(5s);
  write_pages(1);
  fall_behind();
  connect(copy);  // Syncs the chain, which is then ahead of the store's checkpoint.
  start();
  ASSERT_LT(outbox->limit(), store->head());
  connect(copy);
  catch_up();
}

class FeedWithoutSaves : public FeedTest {
 protected:
  FeedWithoutSaves() : FeedTest(0) {}
};

TEST_F(FeedWithoutSaves, MergesInEveryRoundTripDoNotStopIt) {
  constexpr std::uint64_t kHotPage = kPages - 1;  // Sent last, so always owed.
  write_pages(0, kPages);
  for (int trip = 0; trip < 30; ++trip) {
    for (int step = 0; step < 2; ++step) {
      send_batch();
      for (int i = 0; i < 20; ++i) write_pages(kHotPage);
    }
    acknowledge();
  }
  EXPECT_GT(outbox->summary().merges, 10);
  EXPECT_TRUE(copy.content.starts_with(ByteView(source).substr(0, kHotPage * kPage)));
  catch_up();
}

}  // namespace
}  // namespace tidemark::ship
