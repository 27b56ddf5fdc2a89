#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "inspect/site_snapshots.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

// Keeps a backup of every volume, which takes only what the bitmaps name.
class Backups : public Rig {
 public:
  using Rig::Rig;

  Result<SnapshotStatus> create() {
    inspect::SiteSnapshots site(env(), config(), "west");
    return wait_for<Result<SnapshotStatus>>(
        [&](auto done) { site.create({.name = fmt::format("night{}", ++nights_)}, done); });
  }

  // From each copy in turn, which must give the same.
  Status back_up() {
    const auto snapshot = create();
    TRY(snapshot);
    dirty_bytes = 0;
    const Images before = volumes_;
    for (const auto& [shard, nodes] : snapshot->nodes_of) {
      for (const std::string& node : nodes) {
        simulator::Image image;
        for (const config::Volume& volume : config().shards.at(shard).volumes) {
          if (last_) volumes_[volume.name] = before.at(volume.name);
          TRY(copy(*snapshot, node, volume.name));
          image += volumes_[volume.name];
        }
        oracle().check_view(snapshot->about.point().cut(), shard, image);
      }
    }
    TRY(remove(*snapshot, /*keeps_changes=*/true));
    if (last_) TRY(remove(*last_, false));
    last_ = *snapshot;
    return oracle().verdict();
  }

  std::ptrdiff_t copies_in_step() {
    std::ptrdiff_t count = 0;
    for (const auto& [name, node] : console("west").answers().nodes) {
      count += std::ranges::count_if(node.shards(), &admin::proto::ShardStatus::is_in_step);
    }
    return count;
  }

  std::uint64_t dirty_bytes = 0;

 private:
  Status remove(const SnapshotStatus& snapshot, bool keeps_changes) {
    inspect::SiteSnapshots site(env(), config(), "west");
    TRY(wait_for<Result<SnapshotList>>(
        [&](auto done) { site.remove(snapshot.about.name(), keeps_changes, done); }));
    return {};
  }

  Status copy(const SnapshotStatus& snapshot, const std::string& node, const std::string& name) {
    const auto volume = hosts().node(node)->open(
        last_ ? undo::changes_export_name(snapshot.about, last_->about, name)
              : undo::snapshot_export_name(snapshot.about, name));
    TRY(volume);
    const auto all =
        wait_for<Result<Bytes>>([&](auto done) { (*volume)->read(0, (*volume)->size(), done); });
    TRY(all);
    Bytes& backup = volumes_.try_emplace(name, *all).first->second;
    backup.resize(all->size(), '?');
    for (std::uint64_t at = 0; last_ && at < all->size();) {
      const auto runs = wait_for<Result<std::vector<nbd::Run>>>(
          [&](auto done) { (*volume)->bitmap()->status(at, all->size() - at, done); });
      TRY(runs);
      for (const nbd::Run& run : *runs) {
        if (!run.is_hole) dirty_bytes += all->copy(&backup[at], run.length, at);
        at += run.length;
      }
    }
    return backup == *all ? Status{} : fail("the bitmap of {} on {} misses a block", name, node);
  }

  int nights_ = 0;
  std::optional<SnapshotStatus> last_;
  Images volumes_;
};

constexpr simulator::Load kLightLoad{
    .chain_gap = 400ms, .longest_chain = 8, .bulk_bytes_per_second = 0};

class ChangedBlocksSeeds : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeded, ChangedBlocksSeeds, testing::Range<std::uint64_t>(1, 9));

TEST_P(ChangedBlocksSeeds, MissNothingAcrossFaults) {
  Backups rig(GetParam());
  fake::Random& random = rig.world().random();
  ASSERT_OK(rig.start(kLightLoad));
  for (int night = 0; night < 6; ++night) {
    ASSERT_OK(rig.back_up());
    rig.run_up_to(1s);
    const std::string node = random.chance(0.5) ? "west-0" : "west-1";
    const auto fault = random.below(4);
    if (fault == 0) rig.machine(node).power_cut();
    if (fault == 1) rig.machine(node).kill();
    if (fault == 2) rig.hosts().wipe(node);
    if (fault == 3) rig.network().partition("east", "west");
    rig.run_up_to(2s);
    rig.network().heal_all();
    rig.hosts().start_the_dead();
    ASSERT_OK(rig.catch_up());
    ASSERT_OK(rig.await("every copy", [&] { return rig.copies_in_step() == 6; }));
    rig.traffic().start(kLightLoad);
  }
}

TEST(ChangedBlocks, AreNoneWithoutWritesAndAllThatHasGrown) {
  Backups rig(1);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.back_up());
  ASSERT_OK(rig.back_up());
  EXPECT_EQ(rig.dirty_bytes, 0);

  config::Config grown = rig.config();
  grown.shards.at("s0").volumes.back().size += 64 * kKiB;
  rig.edit(grown);
  admin::Desk desk = rig.desk();
  ASSERT_OK(rig.hosts().reload(desk));
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.back_up());
  EXPECT_EQ(rig.dirty_bytes, 2 * (64 * kKiB));  // From each copy.
}

TEST_P(ChangedBlocksSeeds, OutlastTheReplacementOfBothDisksInTurn) {
  Backups rig(GetParam(), simulator::Shape{.east_nodes = 1, .shards = 1, .data_bytes = 4 * kMiB});
  ASSERT_OK(rig.start(kLightLoad));
  ASSERT_OK(rig.back_up());
  for (const char* node : {"west-0", "west-1"}) {
    rig.run_for(1s);
    rig.hosts().wipe(node);
    rig.hosts().start(node);
    rig.run_for(8s);
  }
  rig.machine("west-0").power_cut();
  rig.hosts().start("west-0");
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.back_up());
  EXPECT_GT(rig.dirty_bytes, 0);
  EXPECT_LT(rig.dirty_bytes, 4 * kMiB);  // Of twice that, as both copies are read.
}

TEST_P(ChangedBlocksSeeds, MissNothingAcrossAPromotionThatGoesBackAndTheReturn) {
  Backups rig(GetParam(), with_history());
  ASSERT_OK(rig.start(kLightLoad));
  ASSERT_OK(rig.back_up());
  rig.run_for(3s);
  const proto::Point point = rig.inspect().points.back();
  rig.run_for(2s);
  ASSERT_OK(rig.reserve(point));
  ASSERT_OK(rig.promote_at(point.cut()));
  rig.run_for(2s);
  ASSERT_OK(rig.rejoin("east"));
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.switch_over("east"));
  ASSERT_OK(rig.catch_up());
  EXPECT_OK(rig.back_up());
}

}  // namespace
}  // namespace tidemark::history
