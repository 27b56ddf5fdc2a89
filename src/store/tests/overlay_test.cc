// Records are mapped late, when a read comes or many have gathered.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using OverlayTest = StoreTest;

TEST_F(OverlayTest, TheFirstReadSeesEveryRecordHoweverFarTheApplierIs) {
  constexpr std::uint64_t kRecords = 6000;
  for (const std::uint64_t applied : {0, 10, 3000, 5000, 5999}) {
    Bytes expected(4000, '\0');
    for (std::uint64_t i = 0; i < kRecords; ++i) {
      const Bytes data = pattern(applied * kRecords + i, 4);
      const std::uint64_t offset = i * 7 % 1000 * data.size() % (4000 - i / 2);
      const Lsn end = write(kData, applied * kKiB + offset, data);
      expected.replace(offset, data.size(), data);
      if (i == applied) store->set_apply_limit(end);
    }
    sync();
    world.run_for(1s);
    EXPECT_EQ(read({kData, applied * kKiB, expected.size()}), expected) << applied;
    drain();
  }
}

TEST_F(OverlayTest, ReadsDuringATruncationDoNotBringDroppedRecordsBack) {
  for (std::uint64_t at = 0; at < 64; at += 8) {
    const Lsn kept = write(kLog, at, "kept");
    write(kLog, at, "gonegone");
    bool is_done = false;
    store->truncate(kept, [&] { is_done = true; });
    ASSERT_TRUE(wait_until([&] {
      store->read({kLog, at, 8}, [](const Result<Bytes>&) {});
      return is_done;
    }));
    write(kLog, at + 4, "!");
    EXPECT_EQ(read({kLog, at, 8}), Bytes("kept!\0\0\0", 8));
  }
}

}  // namespace
}  // namespace tidemark::store
