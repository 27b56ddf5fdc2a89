// The source's volumes have yet to take a committed burst. Shipping must not wait.
#include "ship/tests/rig.h"

namespace tidemark::ship {
namespace {

constexpr std::uint64_t kPages = 3900;  // Just under half of the journal.

class BehindSlowVolumes : public testing::TestWithParam<std::uint64_t>, public Rig {
 protected:
  BehindSlowVolumes() : Rig(2 * kPages, 16 * kMiB, 1, GetParam()) {
    machine.kill();
    disk.wipe();
    options.journal_size = 32 * kMiB;
    start();
    connect(copy);
    catch_up();
    machine.timing().volume_write = 10ms;
    for (std::uint64_t page = 0; page < kPages; ++page) write_pages(2 * page);
    catch_up();
    commit();
    settle();
    hang_up();
  }

  void expect_to_catch_up_in(Nanos limit) {
    const Nanos began = world.now();
    connect(copy);
    catch_up();
    EXPECT_LT(world.now() - began, limit);
    EXPECT_LT(store->applied(), outbox->limit());
  }

  Copy copy = empty_copy();
};

INSTANTIATE_TEST_SUITE_P(SpoolBytes, BehindSlowVolumes, testing::Values(0, kGiB));

// ship-before-the-volumes-catch-up
TEST_P(BehindSlowVolumes, ANewChannelShipsAtOnce) {
  write_pages(1);
  expect_to_catch_up_in(2s);
}

TEST_P(BehindSlowVolumes, SoItDoesAfterAnOutage) {
  write_pages(0, 40);
  fall_behind();
  expect_to_catch_up_in(2s);
}

TEST_P(BehindSlowVolumes, ACopyThatWentBackIsSentWhatItLost) {
  const Copy old = copy;
  connect(copy);
  write_pages(0, 40);
  catch_up();
  fall_behind();
  copy = old;
  expect_to_catch_up_in(2s);
}

TEST_P(BehindSlowVolumes, WhatHasLeftTheJournalIsSentBeforeTheyHaveTakenTheRest) {
  const Lsn held = store->head();
  for (std::uint64_t page = 0; page < kPages; ++page) write_pages(2 * page + 1);
  fall_behind();
  ASSERT_TRUE(world.run_until([&] { return store->tail() > held; }, 2min));
  expect_to_catch_up_in(12s);  // Each batch is read in a turn of its own.
}

}  // namespace
}  // namespace tidemark::ship
