// Bad sectors in the last sync, and torn writes after it.
#include <numeric>

#include "store/ring.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kJournal = "/shard/journal";
const std::string kWitness = "/shard/witness";
constexpr std::uint64_t kLogBytes = 128 * kKiB;  // Of each copy, behind a ring of 1 MiB.
constexpr Nanos kUntilTheLastWord = 100ms;

class LastSync : public StoreTest {
 protected:
  // In one sync, behind all earlier data.
  void append(std::uint64_t length) {
    const Bytes more = pattern(data.size(), length);
    for (std::uint64_t at = 0; at < length; at += kMaxRecordPayload) {
      store->append_write(kLog, data.size() + at, more.substr(at, kMaxRecordPayload));
    }
    data += more;
  }
  bool keeps(std::uint64_t length) { return read({kLog, 0, length}) == data.substr(0, length); }

  void spoil(const std::string& path, const std::vector<std::uint64_t>& pages) {
    for (const std::uint64_t page : pages) disk.spoil_sector(path, page * kPageBytes);
  }

  // Gives the sectors of the journal that have changed by the time of the sync mark's word.
  std::vector<std::uint64_t> append_and_wait_for_the_word(std::uint64_t length) {
    const Bytes before = read_file(kJournal, 0, kMiB + 2 * kLogBytes);
    append(length);
    sync();
    world.run_for(kUntilTheLastWord);
    const Bytes after = read_file(kJournal, 0, before.size());
    std::vector<std::uint64_t> pages;
    for (std::uint64_t at = 0; at < after.size(); at += kPageBytes) {
      if (after.compare(at, kPageBytes, before, at, kPageBytes) != 0)
        pages.push_back(at / kPageBytes);
    }
    return pages;
  }

  void expect_kept_or_refused(Lsn end) {
    if (const Status opened = open(); opened) {
      ASSERT_EQ(store->head(), end);
      ASSERT_TRUE(keeps(data.size()));
    } else {
      ASSERT_THAT(opened.error().message, testing::HasSubstr("is damaged at position"));
    }
  }

  void expect_any_one_sector_is_mended() {
    sync();
    const auto pages = disk.peek(kJournal)->last_synced_pages();
    expect_mended(pages);
  }

  void expect_mended(const std::vector<std::uint64_t>& pages) {
    const Lsn end = store->head();
    cut_power(1);
    disk.faults() = {};
    ASSERT_GE(pages.size(), 2);
    const fake::Disk::Snapshot intact = disk.snapshot();
    for (const std::uint64_t page : pages) {
      machine.kill();
      disk.restore(intact);
      disk.spoil_sector(kJournal, page * kPageBytes);
      restart();
      cut_power();  // The repair must be durable.
      restart();
      ASSERT_EQ(store->head(), end) << "sector " << page;
      ASSERT_TRUE(keeps(data.size())) << "sector " << page;
    }
  }

  // Cuts the power after each write of the next sync, and leaves garbage in all that it wrote.
  void expect_no_tear_hurts(std::uint64_t length) {
    const std::uint64_t answered = data.size();
    const fake::Disk::Snapshot before = disk.snapshot();
    int tears = 0;
    for (std::uint64_t operations = 1;; ++operations, ++tears) {
      machine.kill();
      disk.restore(before);
      restart();
      data.resize(answered);
      disk.crash_after(operations, fake::Crash::kKill);
      append(length);
      if (wait_until([&] { return store->durable() == store->head(); })) break;
      const auto pages = disk.peek(kJournal)->unsynced_pages();
      cut_power();
      spoil(kJournal, pages);
      restart();
      cut_power();
      restart();
      ASSERT_TRUE(keeps(answered)) << operations;
    }
    disk.disarm();
    EXPECT_GT(tears, 0);
  }

  Bytes data;
};

class LastSyncOfSize : public LastSync, public testing::WithParamInterface<std::uint64_t> {};

// mend-the-last-sync
TEST_P(LastSyncOfSize, SurvivesAnyBadSector) {
  append(1000);
  sync();
  append(GetParam());
  expect_any_one_sector_is_mended();
}

// guard-what-a-recovery-copied
TEST_P(LastSyncOfSize, SurvivesAnyBadSectorOfWhatARecoveryOrATruncationCopied) {
  append(GetParam());
  const Lsn end = sync();
  std::vector<std::uint64_t> pages{0, std::to_underlying(end) / kPageBytes / 2,
                                   std::to_underlying(end) / kPageBytes};
  restart();
  expect_mended(pages);
  write(kData, 0, "dropped");
  ASSERT_TRUE(truncate(end));
  world.run_for(1s);
  expect_mended(pages);
  append(1000);
  sync();
  expect_mended(pages);
}

// guard-what-a-recovery-copied
TEST_P(LastSyncOfSize, IsNotHurtByATornSyncThatSharesItsSector) {
  append(1000);
  sync();
  expect_no_tear_hurts(GetParam());
}

// log-in-two-places
TEST_P(LastSyncOfSize, SurvivesTheLossOfEitherCopyOfTheLog) {
  append(GetParam());
  const Lsn end = sync();
  cut_power();
  const fake::Disk::Snapshot intact = disk.snapshot();
  for (const std::uint64_t log : {kMiB, kMiB + kLogBytes}) {
    machine.kill();
    disk.restore(intact);
    for (std::uint64_t at = 0; at < kLogBytes; at += kPageBytes)
      disk.spoil_sector(kJournal, log + at);
    restart();
    EXPECT_EQ(store->head(), end);
    EXPECT_TRUE(keeps(data.size()));
  }
}

// Of any width up to the distance between the copies, in the ring too, with no last word yet.
TEST_P(LastSyncOfSize, IsNotDroppedForWideDamageAnywhere) {
  append(GetParam());
  const Lsn end = sync();
  cut_power();
  const fake::Disk::Snapshot intact = disk.snapshot();
  const std::uint64_t pages = disk.peek(kJournal)->size() / kPageBytes;
  for (std::uint64_t first = 0; first < pages; first += first < kMiB / kPageBytes - 32 ? 37 : 1) {
    for (const std::uint64_t width : {2, 5, 24, 32}) {
      machine.kill();
      disk.restore(intact);
      for (std::uint64_t page = first; page < std::min(first + width, pages); ++page) {
        spoil(kJournal, {page});
      }
      ASSERT_NO_FATAL_FAILURE(expect_kept_or_refused(end)) << first << " + " << width;
    }
  }
}

// vouch-for-the-last-sync
TEST_P(LastSyncOfSize, IsNotDroppedForDamageToAllThatItWroteOnceItHasALastWord) {
  const auto pages = append_and_wait_for_the_word(GetParam());
  const Lsn end = store->head();
  cut_power();
  for (const std::uint64_t page : pages) {
    spoil(kJournal, {page});
    const fake::Disk::Snapshot spoiled = disk.snapshot();
    ASSERT_NO_FATAL_FAILURE(expect_kept_or_refused(end)) << "up to sector " << page;
    machine.kill();
    disk.restore(spoiled);
  }
  EXPECT_THAT(open_error(), testing::HasSubstr("is damaged at position"));
}

TEST_P(LastSyncOfSize, SurvivesATornLastWordAndAPowerCutAnywhereInTheNextStart) {
  append(GetParam());
  sync();
  world.run_for(kUntilTheLastWord);
  const auto word = disk.peek(kWitness)->last_synced_pages();
  cut_power();
  spoil(kWitness, word);
  const fake::Disk::Snapshot torn = disk.snapshot();
  disk.faults().garbage_chance = 1;
  for (std::uint64_t operations = 0; operations < 60; ++operations) {
    machine.restart();
    disk.restore(torn);
    disk.crash_after(operations, fake::Crash::kPowerCut);
    std::ignore = Store::open(machine.env(), options);
    cut_power();
    restart();
    ASSERT_TRUE(keeps(data.size())) << operations;
  }
}

TEST_P(LastSyncOfSize, SurvivesAnyBadSectorOfTheRing) {
  append(GetParam());
  const Lsn end = sync();
  std::vector<std::uint64_t> pages(2 + std::to_underlying(end) / kPageBytes);
  std::iota(pages.begin(), pages.end(), 0);
  expect_mended(pages);
}

TEST_P(LastSyncOfSize, IsNotDroppedWhenItsWitnessIsDamagedToo) {
  append(1000);
  sync();
  world.run_for(kUntilTheLastWord);
  const auto pages = append_and_wait_for_the_word(GetParam());
  const auto words = disk.peek(kWitness)->last_synced_pages();
  cut_power();
  spoil(kJournal, pages);
  spoil(kWitness, words);
  EXPECT_THAT(open_error(), testing::HasSubstr("witness is damaged"));
  spoil(kWitness, {0, 1, 2, 3});
  EXPECT_THAT(open_error(), testing::HasSubstr("witness is damaged"));
  ASSERT_TRUE(disk.remove(kWitness));
  restart();
  EXPECT_TRUE(keeps(1000));
}

INSTANTIATE_TEST_SUITE_P(, LastSyncOfSize, testing::Values(1, 4096, 50'000, 300'000));

TEST_F(LastSync, SurvivesAnyBadSectorAcrossTheRingsEnd) {
  for (int record = 0; record < 3; ++record) write(kData, 0, pattern(1, kMaxRecordPayload));
  drain();
  append(300'000);
  expect_any_one_sector_is_mended();
}

TEST_F(LastSync, SurvivesAnyBadSectorWhenTheRingHasJustTakenItFromTheLog) {
  while (read_file(kJournal, 0, kPageBytes) == Bytes(kPageBytes, '\0')) {
    append(2700);
    sync();
  }
  std::vector<std::uint64_t> pages = disk.peek(kJournal)->last_synced_pages();
  for (std::uint64_t page = 0; page * kPageBytes < data.size(); ++page) pages.push_back(page);
  expect_mended(pages);
}

// The next sync is whole on the disk, though nobody was told: it failed, or the power went first.
TEST_P(LastSyncOfSize, SurvivesAnyBadSectorBehindASyncThatLandedUnanswered) {
  append(300'000);
  sync();
  auto pages = disk.peek(kJournal)->last_synced_pages();
  for (std::uint64_t page = 0; page * kPageBytes < data.size(); ++page) pages.push_back(page);
  disk.faults().keep_chance = 1;
  disk.faults().garbage_chance = 0;
  append(GetParam());
  const std::uint64_t flushes = disk.counters().syncs;
  if (GetParam() > kLogBytes) wait_until([&] { return disk.counters().syncs > flushes; });
  disk.faults().sync_error_chance = 1;  // For that of its frame.
  ASSERT_FALSE(wait_until([&] { return store->durable() == store->head(); }));
  expect_mended(pages);
}

// To the older sync's parity, a sector that the next lap has taken looks like a bad one.
TEST_F(LastSync, IsNotUndoneByTheParityOfTheLapBefore) {
  append(20'000);
  const Lsn applied = store->head();
  append(200'000);
  sync();
  store->set_apply_limit(applied);
  ASSERT_TRUE(wait_until([&] { return store->tail() == applied; }));
  append(kMiB + kPageBytes - std::to_underlying(store->head()));
  const Lsn end = sync();
  ASSERT_EQ(sector_of(end), Lsn{kMiB + kPageBytes});
  cut_power();
  restart();
  EXPECT_EQ(store->head(), end);
  EXPECT_TRUE(keeps(data.size()));
}

TEST_F(LastSync, SurvivesASectorThatCannotBeRead) {
  append(10'000);
  const Lsn end = sync();
  cut_power();
  disk.faults().unreadable_offset = kMiB + kPageBytes;
  restart();
  EXPECT_EQ(store->head(), end);
  disk.faults() = {};
  EXPECT_TRUE(keeps(data.size()));
}

TEST_F(LastSync, VouchesForTheOneBeforeEvenIfItIsTorn) {
  append(10'000);
  sync();
  append(10'000);
  sync();
  cut_power();
  for (const std::uint64_t log : {kMiB, kMiB + kLogBytes}) {
    for (const int sector : {0, 1, 4, 5}) disk.spoil_sector(kJournal, log + sector * kPageBytes);
  }
  EXPECT_THAT(open_error(), testing::HasSubstr("is damaged at position 0"));
}

TEST_F(LastSync, SurvivesAnyBadSectorOfItsWitnessAndTheLossOfThat) {
  const auto survives = [&](auto mishap) {
    append(1000);
    sync();
    world.run_for(kUntilTheLastWord);
    machine.restart();
    mishap();
    restart();
    return keeps(data.size());
  };
  for (std::uint64_t page = 0; page < 4; ++page) {
    EXPECT_TRUE(survives([&] { spoil(kWitness, {page}); }));
  }
  EXPECT_TRUE(survives([&] { CHECK(disk.remove(kWitness)); }));
  EXPECT_TRUE(survives([&] {
    disk.faults().read_errors_in = kWitness;
    disk.faults().unreadable_offset = 0;
  }));
}

// vouch-for-the-last-sync
TEST_F(LastSync, TheLossOfBothLogsIsNoticedThoughSyncsNeverPause) {
  append(100);
  const Lsn first = sync();
  for (Nanos passed{}; passed < kUntilTheLastWord; passed += 5ms) {
    append(100);
    world.run_for(5ms);
  }
  cut_power();
  machine.restart();
  write_file(kJournal, kMiB, Bytes(2 * kLogBytes, '\0'));
  EXPECT_TRUE(!open() || store->head() >= first);
}

TEST_F(LastSync, IsNotDroppedWhenNeitherCopyCanBeRead) {
  append(1000);
  sync();
  cut_power();
  disk.faults().read_errors_in = kJournal;
  disk.faults().read_error_chance = 1;
  EXPECT_FALSE(open());
  disk.faults() = {};
  restart();
  EXPECT_TRUE(keeps(data.size()));
}

TEST_F(LastSync, CostsOneFlushUnlessItIsLargeAndSoDoesItsLastWord) {
  const auto flushes_of = [&](auto action) {
    const std::uint64_t before = disk.counters().syncs;
    action();
    return disk.counters().syncs - before;
  };
  for (const std::uint64_t length : {2700, 2700, 300'000}) {
    EXPECT_EQ(flushes_of([&] { append(length), sync(); }), length == 2700 ? 1 : 2);
  }
  EXPECT_EQ(flushes_of([&] { world.run_for(1s); }), 1);
}

}  // namespace
}  // namespace tidemark::store
