// Checksums of scattered writes, which wait in the log before they reach the tree.
#include "store/buffer_rehearsal.h"
#include "store/merge_planner.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kFolder = "/shard/checksums/";
const std::string kFile = "/shard/volumes/data";
constexpr std::uint64_t kSize = kTiB;
constexpr std::uint64_t kBound = kMiB / 256;  // Runs, with the rig's journal.

class Scattered : public Rig {
 public:
  explicit Scattered(std::uint64_t seed = 1) : Rig(seed, kSize) { restart(); }
  bool is_crowded = false;  // All places lie below one head, whose buckets overflow.

  // Otherwise each place has a leaf of its own.
  std::uint64_t offset_of(std::uint64_t place) const {
    if (is_crowded) return place * 2654435761U % (kGiB / 2 / kBlockBytes) * kBlockBytes;
    return place * 2654435761U % (kSize / (2 * kMiB)) * 2 * kMiB;
  }
  // False if the store stopped first.
  bool scatter(std::uint64_t first, std::uint64_t count) {
    for (std::uint64_t place = first; place < first + count; ++place) {
      store->set_apply_limit(store->head());
      if (!wait_until([&] { return store->has_room(kBlockBytes, 1); })) return false;
      unsure_[place].push_back(++version_);
      const Lsn end = store->append_write(kData, offset_of(place), pattern(version_, kBlockBytes));
      if (!wait_until([&] { return store->durable() >= end; })) return false;
      unsure_[place] = {version_};
    }
    return true;
  }
  void expect_all() {
    for (auto& [place, versions] : unsure_) {
      const Result<Bytes> found = read({kData, offset_of(place), kBlockBytes});
      ASSERT_TRUE(found) << place << ": " << found.error().message;
      std::erase_if(versions, [&](auto one) { return *found != pattern(one, kBlockBytes); });
      ASSERT_TRUE(!versions.empty() || *found == Bytes(kBlockBytes, '\0')) << place;
    }
  }
  std::uint64_t logged() const { return store->slowing().logged_runs; }
  std::vector<std::string> logs(char twin) const {
    return {kFolder + "log-0" + twin, kFolder + "log-1" + twin};
  }
  void spoil(char twin, std::uint64_t page) {
    for (const std::string& path : logs(twin)) write_file(path, page * kBlockBytes + 99, "spoilt");
  }

 private:
  std::uint64_t version_ = 0;
  std::map<std::uint64_t, std::vector<std::uint64_t>> unsure_;  // The versions that it may have.
};

class SumLogTest : public testing::Test, public Scattered {
 protected:
  void SetUp() override {
    scatter(0, 1000);
    drain();
    ASSERT_GT(logged(), 900);
  }
  void stop() {
    cut_power();
    machine.restart();
  }
};

TEST_F(SumLogTest, ScatteredWritesHardlyTouchTheTree) {
  EXPECT_LT(disk.peek(kFolder + "2")->bytes_used(), 200 * kBlockBytes);
}

// sync-the-log-of-checksums
TEST_F(SumLogTest, ALoggedChecksumOutlastsAPowerCutAndFindsRot) {
  cut_power();
  disk.flip_bit(kFile, offset_of(999));
  restart();
  EXPECT_EQ(read({kData, offset_of(999), kBlockBytes}).error().code, kBadBlock);
  scatter(999, 1);
  expect_all();
}

TEST_F(SumLogTest, EitherTwinWillDoForEachPageAndBothAreMadeWholeAgain) {
  for (int round = 0; round < 2; ++round) {
    stop();
    for (std::uint64_t page = 0; page < 16; ++page) spoil("ab"[(page + round) % 2], page);
    restart();
    expect_all();
    world.run_for(3s);
    ASSERT_GT(logged(), 800);
  }
}

TEST_F(SumLogTest, ALogThatIsDeletedWhileInUseIsWrittenAgain) {
  for (const char twin : {'a', 'b'}) {
    for (const std::string& path : logs(twin)) ASSERT_TRUE(disk.remove(path));
  }
  world.run_for(3s);
  cut_power();
  restart();
  ASSERT_GT(logged(), 800);
  expect_all();
}

// The tree says that these blocks are zeroes, and a read would make them so.
TEST_F(SumLogTest, WithoutTheLogNoOlderChecksumIsBelieved) {
  const Bytes before = read_file(kFile, offset_of(1), kBlockBytes);
  stop();
  for (const char twin : {'a', 'b'}) spoil(twin, 0);
  restart();
  std::uint64_t lost = 0;
  for (std::uint64_t place = 0; place < 1000; ++place) {
    const Result<Bytes> found = read({kData, offset_of(place), kBlockBytes});
    lost += found ? 0 : 1;
    ASSERT_TRUE(!found || *found == pattern(place + 1, kBlockBytes)) << place;
  }
  EXPECT_GT(lost, 0);
  world.run_for(1min);
  EXPECT_TRUE(read_file(kFile, offset_of(1), kBlockBytes) == before);
  scatter(0, 1000);
  expect_all();
}

TEST_F(SumLogTest, AReadErrorThatPassesLosesNothing) {
  stop();
  disk.faults().read_errors_in = kFolder + "log-";
  disk.faults().read_error_chance = 1;
  EXPECT_THAT(open_error(), testing::HasSubstr("checksums/log-"));
  disk.faults() = {};
  restart();
  expect_all();
}

// log-what-the-tree-has-taken
TEST_F(SumLogTest, WhatWentStraightToTheTreeIsNotHiddenByTheLog) {
  const Bytes dense = pattern(0, 2 * kMiB);
  for (std::uint64_t at = 0; at < dense.size(); at += 128 * kKiB) {
    store->set_apply_limit(store->head());
    write(kData, offset_of(999) + at, dense.substr(at, 128 * kKiB));
  }
  store->set_apply_limit(store->append_zero({kData, offset_of(998), 2 * kMiB}));
  drain();
  cut_power();
  restart();
  EXPECT_TRUE(read({kData, offset_of(999), dense.size()}) == dense);
  EXPECT_TRUE(read({kData, offset_of(998), kBlockBytes}) == Bytes(kBlockBytes, '\0'));
}

TEST_F(SumLogTest, ALullEmptiesIt) {
  world.run_for(MergePlanner::kLull + 5s);
  EXPECT_EQ(logged(), 0);
  const std::uint64_t written = disk.counters().bytes_written;
  stop();
  for (const char twin : {'a', 'b'}) spoil(twin, 0);
  restart();
  expect_all();
  EXPECT_LT(disk.counters().bytes_written - written, kMiB);
}

TEST_F(SumLogTest, MemoryAndFilesStayBounded) {
  for (std::uint64_t first = 0; first < 3 * kBound; first += 256) {
    scatter(first, 256);
    ASSERT_LE(logged(), kBound + 256);
  }
  EXPECT_TRUE(store->slowing().has_full_log);
  EXPECT_LT(disk.peek(logs('a')[0])->size(), 48 * kBound);
  cut_power();
  restart();
  expect_all();
}

TEST_F(SumLogTest, OverwritingGoesOnWhenTheDiskIsFull) {
  disk.faults().capacity = disk.bytes_used();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(scatter(0, 1000));
    drain();
    world.run_for(MergePlanner::kLull + 5s);
  }
  expect_all();
}

TEST(SumLogModel, APowerCutAtAnyStepLeavesEveryWriteAndItsChecksum) {
  for (std::uint64_t seed = 1; seed <= 6 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Scattered rig(seed);
    rig.is_crowded = seed > 4;
    const BufferRehearsal buffers(rig.is_crowded ? 100 : 0);
    fake::Random random(seed);
    for (int round = 0; round < 25; ++round) {
      rig.disk.faults().keep_chance = random.one_of({0.0, 0.5, 1.0});
      rig.disk.crash_after(random.below(1500), fake::Crash::kPowerCut);
      while (rig.scatter(random.below(2 * kBound), random.below(300))) {
        if (random.chance(0.1)) rig.world.run_for(MergePlanner::kLull + 3s);
        if (!rig.is_working()) break;
      }
      ASSERT_FALSE(rig.failure) << rig.failure->message;
      rig.restart();
      if (round % 5 != 4) continue;
      rig.drain();
      rig.expect_all();
      EXPECT_EQ(rig.store->blocks().counts().found, 0);
    }
  }
}

}  // namespace
}  // namespace tidemark::store
