// Staged pages reach a volume together, in one call. Whatever interrupts it, none may be lost or
// pass for a bad block.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kPage = 8 * kKiB;
constexpr std::uint64_t kPages = 80;
constexpr std::uint64_t kSize = 2 * kPages * kPage;

struct StagedPages : Rig {
  explicit StagedPages(std::uint64_t seed) : Rig(seed, kSize) {
    restart();
    put(0, pattern(0, 128 * kKiB));
    drain();
    for (std::uint64_t page = 0; page < kPages; ++page) {
      put((2 * page + 1) * kPage, pattern(page + 1, kPage));
      if (page % 8 == 0) put(2 * page * kPage + 100, "part of a block");
    }
    store->set_spill_limit(sync());
    CHECK(wait_until([&] { return store->staged_bytes() >= kPages * kPage; }));
    world.run_for(5s);
  }
  void put(std::uint64_t offset, ByteView data) {
    write(kData, offset, data);
    expected.replace(offset, data.size(), data);
  }
  void expect_all_in_the_volume() {
    drain();
    EXPECT_TRUE(read({kData, 0, kSize}) == expected);
    EXPECT_TRUE(read_file("/shard/volumes/data", 0, kSize) == expected);
  }

  Bytes expected = Bytes(kSize, '\0');
};

TEST(ScatteredPages, OutlastAPowerCutAtAnyStep) {
  bool was_interrupted = true;
  for (std::uint64_t steps = 0; was_interrupted; steps += 3) {
    SCOPED_TRACE(steps);
    StagedPages rig(steps);
    rig.disk.crash_after(steps, fake::Crash::kPowerCut);
    rig.store->set_apply_limit(rig.store->head());
    rig.world.run_for(10s);
    was_interrupted = !rig.machine.is_running();
    if (!was_interrupted) rig.cut_power();
    EXPECT_TRUE(was_interrupted || steps > kPages);
    rig.restart();
    rig.expect_all_in_the_volume();
  }
}

TEST(ScatteredPages, WaitForADiskThatFillsHalfWay) {
  StagedPages rig(1);
  rig.disk.faults().capacity = rig.disk.bytes_used() + kPages * kPage / 2;
  rig.store->set_apply_limit(rig.store->head());
  ASSERT_TRUE(rig.wait_until([&] { return rig.store->space_wanted() != 0; }));
  EXPECT_TRUE(rig.read({kData, 0, kSize}) == rig.expected);
  rig.disk.faults() = {};
  rig.expect_all_in_the_volume();
}

TEST(ScatteredPages, GetTheirChecksums) {
  StagedPages rig(1);
  rig.drain();
  rig.disk.flip_bit("/shard/volumes/data", 41 * kPage + 5);
  EXPECT_FALSE(rig.read({kData, 41 * kPage, kPage}));
}

}  // namespace
}  // namespace tidemark::store
