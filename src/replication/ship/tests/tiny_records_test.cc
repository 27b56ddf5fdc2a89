// Trims take 48 bytes of the journal and more of memory, so a journal holds only so many.
#include "ship/tests/rig.h"

namespace tidemark::ship {
namespace {

using store::kData;

constexpr std::uint64_t kMostRecords = 530'000;
constexpr std::uint64_t kTrims = 700'000;  // Their bytes fill an eighth of the journal.

class TinyRecords : public testing::Test, public Rig {
 protected:
  TinyRecords() : Rig(1) {
    machine.kill();
    disk.wipe();
    options.journal_size = 256 * kMiB;
    start();
  }

  // Gives how many the journal took.
  std::uint64_t trim(auto make_room) {
    std::uint64_t trims = 0;
    for (; trims < kTrims; ++trims) {
      if (trims % 5000 == 0) {
        sync();
        make_room();
      }
      if (!world.run_until([&] { return store->has_room(0, 1); }, 10s)) break;
      store->append_zero({kData, 0, kPage});
    }
    return trims;
  }
};

TEST_F(TinyRecords, FillTheJournalByTheirNumber) {
  EXPECT_LE(trim([] {}), kMostRecords);
}

TEST_F(TinyRecords, LeaveASourcesJournalWithNoCommit) {
  EXPECT_EQ(trim([&] { outbox->make_room(std::nullopt); }), kTrims);
  EXPECT_GT(outbox->limit(), Lsn{});
}

TEST_F(TinyRecords, AreStagedAtAStandby) {
  EXPECT_EQ(trim([&] { store->set_spill_limit(store->durable()); }), kTrims);
  EXPECT_NE(store->staged_bytes(), 0);
}

}  // namespace
}  // namespace tidemark::ship
