#include <numeric>
#include <set>

#include "store/copying.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kFloodBytes = 32 * kMiB;

// Fills half of the journal with records that lie `gap` apart, and applies them.
std::size_t steps_for_a_flood(std::uint64_t gap) {
  Rig rig(1, 2 * kFloodBytes);
  rig.options.journal_size = 2 * kFloodBytes;
  rig.restart();
  Bytes expected;
  while (expected.size() < kFloodBytes) {
    const Bytes data = pattern(expected.size(), kMaxRecordPayload);
    rig.write(kData, expected.size(), data);
    expected.append(data).append(gap, '\0');
  }
  rig.store->set_apply_limit(rig.sync());
  std::set<Lsn> stops;
  rig.wait_until([&] { return *stops.insert(rig.store->applied()).first == rig.store->head(); });
  rig.drain();
  rig.cut_power();
  rig.restart();
  EXPECT_TRUE(rig.read({kData, 0, expected.size()}) == expected);
  return stops.size() - 1;
}

TEST(LongRuns, TakeFewerStepsThanScatteredWrites) {
  EXPECT_LE(steps_for_a_flood(0), 4);
  EXPECT_GE(steps_for_a_flood(kBlockBytes), 8);
}

TEST(LongRuns, ACopyThatIsHeldBackIsNotReadFromTheJournal) {
  constexpr std::uint64_t kCopiedBytes = 2 * kLeadOfACopy;
  Rig rig(1, kCopiedBytes);
  rig.options.journal_size = 256 * kMiB;
  rig.restart();
  const Bytes content = pattern(1, kCopiedBytes);
  const std::uint64_t read_before = rig.disk.counters().bytes_read;
  for (std::uint64_t at = 0; at < kCopiedBytes;) {
    // It begins slowly, and then comes far faster than the volumes take it.
    const std::uint64_t end = std::min(at == 0 ? 12 * kMiB : at + 44 * kMiB, kCopiedBytes);
    for (; at < end; at += kMaxRecordPayload) {
      rig.write(kData, at, ByteView(content).substr(at, kMaxRecordPayload));
      rig.write(kLog, at, ByteView(content).substr(at, kBlockBytes));
    }
    rig.store->set_apply_limit(rig.sync());
    ASSERT_TRUE(rig.wait_until([&] { return !should_hold_copy_back(*rig.store); }));
  }
  rig.drain();
  EXPECT_LT(rig.disk.counters().bytes_read - read_before, 4 * kMiB);
  rig.cut_power();
  rig.restart();
  EXPECT_TRUE(rig.read({kData, 0, kCopiedBytes}) == content);
}

TEST(LongRuns, RecordsThatEndInsideBlocksAreJoinedUpToABlocksEdge) {
  Rig rig;
  rig.options.journal_size = 8 * kMiB;
  rig.restart();
  const Bytes content = pattern(2, 3 * kMiB);
  for (std::uint64_t at = 0; at < content.size(); at += 49 * kKiB) {
    rig.write(kData, at, ByteView(content).substr(at, 49 * kKiB));
  }
  rig.drain();
  rig.cut_power();
  rig.restart();
  EXPECT_TRUE(rig.read({kData, 0, content.size()}) == content);
}

TEST(LongRuns, StagedOnesAreShownInSlicesThatAnObserverReadsAhead) {
  struct Counter : ApplyObserver {
    Status before_apply(Image&, std::span<const Record> records) override {
      std::uint64_t& bytes = slices.emplace_back();
      for (const Record& record : records) bytes += record.extent.length;
      return {};
    }
    Status before_checkpoint(Lsn) override { return {}; }
    std::vector<std::uint64_t> slices;
  };
  Rig rig(1, 40 * kMiB);
  rig.restart();
  const auto counter = std::make_shared<Counter>();
  rig.store->add_observer(counter, rig.store->head());
  for (std::uint64_t at = 0; at < 40 * kMiB; at += 64 * kKiB) {
    rig.store->set_spill_limit(rig.write(kData, at, pattern(at, 64 * kKiB)));
  }
  rig.drain();
  EXPECT_EQ(std::ranges::max(counter->slices), 16 * kMiB);
  EXPECT_EQ(std::reduce(counter->slices.begin(), counter->slices.end()), 40 * kMiB);
}

}  // namespace
}  // namespace tidemark::store
