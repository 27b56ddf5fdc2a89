#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kPieceBytes = 50'000;
constexpr std::uint64_t kPieces = 80;  // Four journals' worth.
const Extent kAll{kData, 0, kPieces* kPieceBytes};

// Starts with a committed image, and a cycle in staging that overwrites all of it.
class Spilling : public StoreTest {
 protected:
  void SetUp() override {
    restart();
    store->append_note("committed");
    for (std::uint64_t at = 0; at < kAll.length; at += kPieceBytes) {
      store->set_apply_limit(write(kData, at, ByteView(old_).substr(at, kPieceBytes)));
    }
    drain();
    committed_ = store->head();
    store->append_note("uncommitted");
    spill(new_);
  }

  void spill(ByteView content) {
    for (std::uint64_t at = 0; at < kAll.length; at += kPieceBytes) {
      store->set_spill_limit(write(kData, at, content.substr(at, kPieceBytes)));
      sync();
    }
    world.run_for(5s);
    ASSERT_GT(store->tail(), committed_);
  }

  const Bytes old_ = pattern(1, kAll.length);
  const Bytes new_ = pattern(2, kAll.length);
  Lsn committed_{};
};

TEST_F(Spilling, CycleLargerThanTheJournalSurvivesAPowerCutAndDrains) {
  cut_power();
  restart();
  EXPECT_TRUE(read(kAll) == new_);
  EXPECT_TRUE(read_image(kAll) == old_);
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == new_);
}

TEST_F(Spilling, PromotionDropsItAndRestoresTheLastNote) {
  ASSERT_TRUE(truncate(committed_));
  EXPECT_TRUE(read(kAll) == old_);
  EXPECT_EQ(store->staged_bytes(), 0);
  cut_power();
  restart();
  EXPECT_TRUE(read(kAll) == old_);
  EXPECT_EQ(store->take_recovered_notes().back().bytes, "committed");
  EXPECT_THAT(*disk.list("/shard/staging"), testing::IsEmpty());
}

TEST_F(Spilling, WritesAfterAPromotionWinOverWhatIsStillDraining) {
  machine.timing().background_job = {1s, 1s};
  store->set_apply_limit(store->head());
  ASSERT_TRUE(truncate(store->head()));
  store->set_apply_limit(write(kData, 3 * kMiB, "promoted"));
  ASSERT_TRUE(wait_until([&] { return store->applied() == store->head(); }));
  EXPECT_NE(store->staged_bytes(), 0);
  const Bytes expected = Bytes(new_).replace(3 * kMiB, 8, "promoted");
  EXPECT_TRUE(read(kAll) == expected);
  drain();
  EXPECT_TRUE(read_file("/shard/volumes/data", 0, kAll.length) == expected);
}

TEST_F(Spilling, RewritesFoldAndGiveTheirSpaceBack) {
  const std::uint64_t used = disk.bytes_used();
  for (int round = 0; round < 10; ++round) spill(new_);
  EXPECT_EQ(store->staged_bytes(), kAll.length);
  EXPECT_LT(disk.bytes_used(), used + kMiB);
  restart();
  EXPECT_TRUE(read(kAll) == new_);
}

TEST_F(Spilling, FullDiskStopsItWithRoomLeftForAPromotion) {
  disk.faults().capacity = disk.bytes_used() + store->capacity();
  while (store->has_room(kPieceBytes, 1)) write(kLog, 0, pattern(3, kPieceBytes));
  store->set_spill_limit(sync());
  ASSERT_TRUE(wait_until([&] { return store->space_wanted() != 0; }));
  ASSERT_TRUE(truncate(committed_));
  write(kLog, 0, "promoted");
  drain();
  EXPECT_TRUE(read(kAll) == old_);
}

TEST_F(Spilling, TruncationInsideItIsRefused) {
  EXPECT_FALSE(truncate(store->tail() + 8));
  EXPECT_THAT(failure->message, HasSubstr("cannot truncate"));
}

TEST_F(Spilling, DamagedDataIsNeverServedOrApplied) {
  disk.flip_bit("/shard/staging/" + disk.list("/shard/staging")->front() + "/data", 7);
  EXPECT_FALSE(read({kData, 0, 1}));
  store->set_apply_limit(store->head());
  ASSERT_TRUE(world.run_until([&] { return failure.has_value(); }));
  EXPECT_THAT(failure->message, HasSubstr("staged data"));
  EXPECT_EQ(read_file("/shard/volumes/data", 0, 8), old_.substr(0, 8));
}

TEST_F(Spilling, DamageThatAReadFindsStopsTheStore) {
  disk.flip_bit("/shard/staging/" + disk.list("/shard/staging")->front() + "/data", 7);
  EXPECT_FALSE(read({kData, 0, 1}));
  EXPECT_TRUE(world.run_until([&] { return failure.has_value(); }));
}

TEST_F(Spilling, DamagedIndexIsRefused) {
  ASSERT_TRUE(disk.flip_random_bit("index"));
  EXPECT_THAT(open_error(), HasSubstr("staging index"));
}

}  // namespace
}  // namespace tidemark::store
