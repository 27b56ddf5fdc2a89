#include <set>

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

}  // namespace
}  // namespace tidemark::store
