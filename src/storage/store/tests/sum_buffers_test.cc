// The heads and buckets of a tree of checksums, by themselves.
#include "store/sum_tree.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kLeaf = kSumsInPage;

class Tree {
 public:
  explicit Tree(std::uint64_t seed = 1, std::uint64_t packed_regions = 1)
      : random(seed), packed_regions_(packed_regions) {
    forget_pages();
  }

  void forget_pages() {
    const auto open = [&](const char* path) {
      return disk.open(path, env::OpenMode::kCreate).value();
    };
    const auto guess = [this](std::uint64_t first, const SumPage&) {
      SumPage page;
      for (std::uint64_t at = 0; at < kLeaf; ++at) page[at] = expected(first + at);
      return std::vector{page};
    };
    const auto content = [this](std::uint64_t block) { return expected(block).checksum(); };
    tree.emplace(open("/tree"), open("/spare"), packed_regions_, std::make_shared<SumPageCache>(),
                 SumTree::Healing{machine_.env().clock, guess, content, [] {}, [] {}});
  }
  Sum any_sum() { return Sum::known(Sum::checksum_from(random.next())); }
  void change(std::uint64_t first, std::uint64_t count) {
    for (std::uint64_t block = first; block < first + count; ++block) {
      changes.set({block, block + 1, any_sum()});
    }
  }
  Status try_merge(SumTree::Buffering buffering = SumTree::Buffering::kEverywhere) {
    const std::vector<SumRun> runs = std::exchange(changes, {}).all();
    const auto merged = tree->merge(root, runs, buffering);
    TRY(merged);
    root = *merged;
    for (const SumRun& run : runs) model.set(run);
    return {};
  }
  void merge() { ASSERT_TRUE(try_merge()); }

  Sum expected(std::uint64_t block) const {
    const auto run = model.first_from(block);
    return run && run->first == block ? run->sum : kKnownZeroes;
  }
  // Gives how many are lost. No other may be wrong.
  std::uint64_t check(Sum of, std::uint64_t first, std::uint64_t end) {
    std::uint64_t lost = 0;
    for (std::uint64_t block = first; block < end;) {
      auto leaf = tree->leaf_of(of, block, SumTree::Wait::kYes).value();
      if (!leaf) leaf = tree->heal(of, block).value();
      CHECK(leaf->end > block);
      for (const std::uint64_t last = std::min(leaf->end, end); block < last;) {
        const auto run = model.first_from(block).value_or(SumRun{last, last});
        const bool is_gap = run.first > block;
        const auto next = leaf->page ? block + 1 : std::min(last, is_gap ? run.first : run.end);
        if (leaf->at(block) == kSumLost) {
          lost += next - block;
        } else if (leaf->at(block) != (is_gap ? kKnownZeroes : run.sum)) {
          ADD_FAILURE() << "block " << block;
          return lost;
        }
        block = next;
      }
    }
    return lost;
  }
  std::uint64_t check() { return check(root, 0, kMostBlocks); }
  // Of the first region, with one packed.
  void spoil(std::uint64_t place, bool also_the_spare) {
    for (const std::uint64_t page : {2 * place, 2 * place + 1}) {
      for (const char* path : {"/tree", "/spare"}) {
        const bool is_spared = !also_the_spare && path == std::string_view("/spare");
        if (is_spared) continue;
        const auto file = disk.open(path, env::OpenMode::kExisting).value();
        Bytes held(kBlockBytes, '\0');
        CHECK(file->read(page * kBlockBytes, held));
        if (held == Bytes(kBlockBytes, '\0')) continue;
        CHECK(file->write(page * kBlockBytes + 4000, "two bits or more"));
      }
    }
    forget_pages();
  }

  fake::Random random;
  fake::Disk disk;
  std::optional<SumTree> tree;
  Sum root = kKnownZeroes;
  SumRuns model;
  SumRuns changes;

 private:
  fake::World world_{1};
  fake::Machine& machine_ = world_.add_machine("host", "east");
  std::uint64_t packed_regions_;
};

// pass-no-older-checksum-by
TEST(SumBuffers, EveryMergeLeavesTheOldTreeWholeAndTheNewOneRight) {
  constexpr std::uint64_t kFirst = 510 * kRegionBlocks;  // Two pages of level 3 meet here.
  for (const std::uint64_t packed : {1, 511, 512, 513, 600}) {
    SCOPED_TRACE(packed);
    Tree rig(packed, packed);
    fake::Random& random = rig.random;
    for (int round = 0; round < 60 && !testing::Test::HasFailure(); ++round) {
      for (int spots = random.one_of({1, 4}); spots > 0; --spots) {
        const std::uint64_t first =
            kFirst + random.below(4) * kRegionBlocks + random.one_of({0, 1, 15}) * kBucketBlocks;
        const std::uint64_t span = random.one_of({4 * kLeaf, kBucketBlocks, 2 * kBucketBlocks});
        for (int count = random.one_of({1, 20, 100, 300}); count > 0; --count) {
          rig.change(first + random.below(span), random.one_of({1, 2, 2, 2, 2, 2, 2, 5}));
        }
        const std::uint64_t from = first + random.below(span) / 2;
        if (random.chance(0.3)) rig.change(from, 40);
        const auto length = random.one_of<std::uint64_t>({3, 31, 600, 20'000, 2 * kRegionBlocks});
        if (random.chance(0.1)) rig.changes.set({from, from + length, kKnownZeroes});
      }
      const Sum old_root = rig.root;
      SumRuns old_model = rig.model;
      rig.tree->prefetch(rig.root, rig.changes.all());
      ASSERT_TRUE(rig.try_merge(random.chance(0.8) ? SumTree::Buffering::kEverywhere
                                                   : SumTree::Buffering::kOnlyWhereBegun));
      rig.forget_pages();
      EXPECT_EQ(rig.check(), 0);
      std::swap(rig.model, old_model);
      EXPECT_EQ(rig.check(old_root, 0, kMostBlocks), 0);
      std::swap(rig.model, old_model);
    }
  }
}

// A full log of 56 TiB has 18 pages for each region that its sweep comes to. With no buffers, each
// would cost more than one read and two writes.
TEST(SumBuffers, InTheSteadyStateAScatteredPageCostsAFractionOfARequest) {
  constexpr std::uint64_t kRegions = 4;
  constexpr int kSweeps = 500;
  Tree rig(1, kRegions);
  fake::DiskCounters before;
  for (int sweep = -kSweeps; sweep < kSweeps; ++sweep) {
    if (sweep == 0) before = rig.disk.counters();
    for (std::uint64_t page = 0; page < 18 * kRegions; ++page) {
      rig.change(page % kRegions * kRegionBlocks + rig.random.below(kRegionBlocks / 2) * 2, 2);
    }
    rig.forget_pages();
    rig.merge();
  }
  const auto for_each_page = [](std::uint64_t bytes) {
    return static_cast<double>(bytes) / (kBlockBytes * kSweeps * 18 * kRegions);
  };
  const double writes = for_each_page(rig.disk.counters().bytes_written - before.bytes_written);
  const double reads = for_each_page(rig.disk.counters().bytes_read - before.bytes_read);
  testing::Test::RecordProperty("requests",
                                fmt::format("{:.2f} writes, {:.2f} reads", writes, reads));
  EXPECT_LT(writes, 0.55);
  EXPECT_LT(reads, 0.28);
  EXPECT_EQ(rig.check(), 0);
}

// The first bucket has gone down to its leaves more than once.
class BufferedRegion : public testing::Test, public Tree {
 protected:
  static constexpr std::uint64_t kLevel3 = 1;
  static constexpr std::uint64_t kFirstLeaf = 3;
  static constexpr std::uint64_t kHead = kFirstLeaf + kSumsInPage;
  static constexpr std::uint64_t kFirstBucket = kHead + 1;

  void SetUp() override {
    change(0, kBucketBlocks);
    merge();
    for (int round = 0; round < 41; ++round) overwrite();
  }
  void overwrite() {
    for (int page = 0; page < 20; ++page) change(random.below(kBucketBlocks / 2) * 2, 2);
    merge();
  }
};

TEST_F(BufferedRegion, TheSpareMendsAHeadOrABucket) {
  for (const std::uint64_t place : {kHead, kFirstBucket}) {
    spoil(place, false);
    EXPECT_EQ(check(), 0);
    spoil(place, false);
    for (int round = 0; round < 10; ++round) overwrite();
    EXPECT_EQ(check(), 0);
  }
}

TEST_F(BufferedRegion, ALostBucketLosesOnlyItsCellsAndNoOlderChecksumIsBelieved) {
  spoil(kFirstBucket, true);
  const std::uint64_t lost = check();
  EXPECT_GT(lost, 0);
  EXPECT_LT(lost, kBucketBlocks / 2);
  for (int round = 0; round < 10; ++round) overwrite();
  EXPECT_GT(check(), 0);
  EXPECT_LT(check(), lost);
}

TEST_F(BufferedRegion, ALostHeadLosesItsRegion) {
  spoil(kHead, true);
  EXPECT_EQ(check(), kRegionBlocks);
  change(5, 2);
  merge();
  EXPECT_EQ(check(), kRegionBlocks - 2);
}

TEST_F(BufferedRegion, PagesAboveAndBelowTheBuffersAreStillWorkedOut) {
  change(5, 2);
  merge();
  for (const std::uint64_t place : {kLevel3, kFirstLeaf}) {
    if (place == kFirstLeaf) {
      spoil(place, true);
    } else {
      const auto slot = tree->load({root}).value()->front().slot() ? 1 : 0;
      for (const char* path : {"/tree", "/spare"}) {
        disk.spoil_sector(path, (2 * place + slot) * kBlockBytes);
      }
      forget_pages();
    }
    EXPECT_EQ(check(), 0) << place;
  }
}

TEST(SumBuffers, OnAFullDiskChangesGoToTheLeavesThatAreThere) {
  for (const bool has_head : {false, true}) {
    Tree rig;
    for (int slot = 0; slot < 2; ++slot) {
      rig.change(0, 2 * kBucketBlocks);
      rig.merge();
    }
    if (has_head) rig.change(0, 1);
    rig.merge();
    rig.disk.faults().capacity = rig.disk.bytes_used();
    for (int round = 0; round < 20; ++round) {
      for (int page = 0; page < 50; ++page) rig.change(rig.random.below(kBucketBlocks) * 2, 2);
      rig.merge();
    }
    EXPECT_EQ(rig.check(), 0);
  }
}

}  // namespace
}  // namespace tidemark::store
