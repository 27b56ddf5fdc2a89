// A page of checksums that is damaged, or cannot be read, above blocks that are sound.
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kSums = "/shard/checksums/2";
const std::string kSpare = "/shard/checksums/spare-2";

// The parameter counts the pages above the first block, from the root.
class SparedPage : public testing::TestWithParam<std::uint64_t>, public Rig {
 protected:
  // The last write lies in another leaf, which is all that a start looks at.
  void SetUp() override {
    restart();
    write(kData, 0, mail_);
    write(kData, 5 * kMiB, other_);
    drain();
    machine.kill();
  }

  static std::uint64_t page_offset() { return 2 * GetParam() * kBlockBytes; }
  void make_unreadable() {
    disk.faults().read_errors_in = kSums;
    disk.faults().unreadable_offset = page_offset();
  }
  void write_below_it() {
    write(kData, kMiB, other_);
    store->set_apply_limit(sync());
  }
  // As the backlog reads what it ships.
  bool would_ship_marks() {
    bool has_marks = false;
    const auto look = [&](Image& image) {
      Bytes bytes(mail_.size(), '\0');
      has_marks = image.read_marking(kData, 0, bytes) && bytes != mail_;
    };
    wait_for([&](Callback<> done) { store->run_between_steps(look, std::move(done)); });
    return has_marks;
  }
  void expect_all_after_a_restart() {
    drain();
    restart();
    EXPECT_TRUE(read({kData, 0, mail_.size()}) == mail_);
    EXPECT_TRUE(read({kData, kMiB, kBlockBytes}) == other_);
  }

  Bytes mail_ = pattern(1, 16 * kBlockBytes);
  const Bytes other_ = pattern(2, kBlockBytes);
};

TEST_P(SparedPage, WithOneBadBlockBelowItNoOtherIsLost) {
  machine.power_cut();
  write_file(kSums, page_offset() + 4000, "two bits or more");
  disk.flip_bit("/shard/volumes/data", 0);
  restart();
  EXPECT_TRUE(read({kData, kBlockBytes, 15 * kBlockBytes}) == mail_.substr(kBlockBytes));
  EXPECT_FALSE(read({kData, 0, kBlockBytes}));
}

TEST_P(SparedPage, WithAllPagesBelowItNothingIsLost) {
  const std::uint64_t size = disk.peek(kSums)->size();
  write_file(kSums, page_offset(), pattern(3, size - page_offset()));
  restart();
  write_below_it();
  EXPECT_FALSE(would_ship_marks());
  expect_all_after_a_restart();
  EXPECT_TRUE(read({kData, 5 * kMiB, kBlockBytes}) == other_);
}

TEST_P(SparedPage, TheScrubMakesASpareThatIsMissing) {
  ASSERT_TRUE(disk.remove(kSpare));
  restart();
  world.run_for(25h);
  machine.kill();
  write_file(kSums, page_offset() + 4000, "two bits or more");
  disk.flip_bit("/shard/volumes/data", 0);
  restart();
  EXPECT_TRUE(read({kData, kBlockBytes, 15 * kBlockBytes}) == mail_.substr(kBlockBytes));
}

TEST_P(SparedPage, ASpareThatFailsStopsNothing) {
  disk.faults().read_errors_in = kSpare;
  disk.faults().read_error_chance = 1;
  write_file(kSums, page_offset() + 4000, "two bits or more");
  restart();
  write_below_it();
  expect_all_after_a_restart();
}

INSTANTIATE_TEST_SUITE_P(EachLevel, SparedPage, testing::Values(0, 1, 2, 3));

// As an earlier release has left it.
class ChecksumPage : public SparedPage {
 protected:
  void SetUp() override {
    SparedPage::SetUp();
    ASSERT_TRUE(disk.remove(kSpare));
  }
};

TEST_P(ChecksumPage, ACheckpointCorrectsOneBitThoughNothingHasReadBelowIt) {
  disk.flip_bit(kSums, page_offset() + 4000);
  restart();
  write_below_it();
  store->come_to_rest();
  expect_all_after_a_restart();
}

TEST_P(ChecksumPage, AReadErrorThatPassesLosesNothing) {
  make_unreadable();
  restart();
  write_below_it();
  world.run_for(45s);
  EXPECT_FALSE(would_ship_marks());
  disk.faults() = {};
  expect_all_after_a_restart();
}

TEST_P(ChecksumPage, NorDoesAPartialWriteMeanwhile) {
  make_unreadable();
  restart();
  write(kData, 512, other_.substr(0, 512));
  mail_.replace(512, 512, other_, 0, 512);
  write_below_it();
  world.run_for(45s);
  disk.faults() = {};
  expect_all_after_a_restart();
}

TEST_P(ChecksumPage, AFileThatFailsEverywhereIsNeverGivenUp) {
  disk.faults().read_errors_in = kSums;
  disk.faults().read_error_chance = 1;
  restart();
  write_below_it();
  world.run_for(5min);
  EXPECT_FALSE(would_ship_marks());
  disk.faults() = {};
  expect_all_after_a_restart();
}

TEST_P(ChecksumPage, OneThatStaysUnreadableDoesNotHoldTheJournalForGood) {
  // So that it cannot be worked out.
  GetParam() == 3 ? disk.spoil_sector("/shard/volumes/data", 0)
                  : disk.spoil_sector(kSums, page_offset() + 2 * kBlockBytes);
  make_unreadable();
  restart();
  write_below_it();
  world.run_for(70s);
  EXPECT_EQ(store->tail(), store->head());
  EXPECT_TRUE(read({kData, kMiB, kBlockBytes}) == other_);
}

TEST_P(ChecksumPage, AClientsReadGoesToTheOtherCopiesAtOnce) {
  make_unreadable();
  restart();
  const Result<Bytes> bytes = read({kData, 0, mail_.size()});
  EXPECT_TRUE(bytes ? *bytes == mail_ : bytes.error().code == kBadBlock);
}

INSTANTIATE_TEST_SUITE_P(EachLevel, ChecksumPage, testing::Values(0, 1, 2, 3));

using ChecksumLeaf = ChecksumPage;

TEST_P(ChecksumLeaf, ItIsWorkedOutBeforeABlockBelowItIsOverwritten) {
  machine.restart();
  write_file(kSums, page_offset(), Bytes(kBlockBytes, '\0'));
  restart();
  write(kData, 0, other_);
  mail_.replace(0, kBlockBytes, other_);
  write_below_it();
  expect_all_after_a_restart();
}

TEST_P(ChecksumLeaf, SoIsOneThatIsAllNoise) {
  disk.spoil_sector(kSums, page_offset());
  restart();
  write_below_it();
  expect_all_after_a_restart();
}

TEST_P(ChecksumLeaf, ItIsNotGivenUpWhileItsBlocksCannotBeRead) {
  for (const std::uint64_t at : {9, 30}) disk.flip_bit(kSums, page_offset() + at);
  disk.faults().read_errors_in = "volumes/data";
  disk.faults().unreadable_offset = 0;
  restart();
  write_below_it();
  world.run_for(10s);
  disk.faults() = {};
  expect_all_after_a_restart();
}

using InnerPage = ChecksumPage;

TEST_P(InnerPage, OneThatStaysUnreadableIsWorkedOut) {
  make_unreadable();
  restart();
  write_below_it();
  world.run_for(70s);
  EXPECT_FALSE(would_ship_marks());
  disk.faults() = {};
  expect_all_after_a_restart();
}

TEST_P(InnerPage, SoIsNoiseAfterEachOfManyCheckpoints) {
  Bytes content(8 * kMiB, '\0');
  content.replace(0, mail_.size(), mail_).replace(5 * kMiB, kBlockBytes, other_);
  fake::Random random(GetParam());
  for (std::uint64_t round = 0; round < 12; ++round) {
    disk.spoil_sector(kSums, page_offset() + round % 2 * kBlockBytes);
    std::ignore = disk.remove(kSpare);
    restart();
    ASSERT_TRUE(read_image({kData, 0, content.size()}) == content) << round;
    ASSERT_EQ(store->blocks().counts().mended, 1) << round;
    const std::uint64_t offset = random.below(content.size() / kBlockBytes) * kBlockBytes;
    content.replace(offset, kBlockBytes, pattern(3 + round, kBlockBytes));
    write(kData, offset, content.substr(offset, kBlockBytes));
    if (round % 4 == 1) {
      content.replace(5 * kMiB, kBlockBytes, kBlockBytes, '\0');
      write(kData, 5 * kMiB, Bytes(kBlockBytes, '\0'));
    }
    drain();
    machine.kill();
  }
}

INSTANTIATE_TEST_SUITE_P(EachLevel, InnerPage, testing::Values(0, 1, 2));
INSTANTIATE_TEST_SUITE_P(First, ChecksumLeaf, testing::Values(3));

}  // namespace
}  // namespace tidemark::store
