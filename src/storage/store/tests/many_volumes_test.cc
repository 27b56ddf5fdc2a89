// When a store syncs its volumes side by side. That is quick, but the journal's syncs wait for all.
#include "env/side_by_side.h"
#include "store/tests/rig.h"
#include "store/volumes.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kVolumes = 200;

// Counts the syncs that would overlap on a real machine.
class SyncCounter final : public env::Team {
 public:
  explicit SyncCounter(const fake::Disk& disk) : disk_(disk) { set_for_this_thread(this); }
  ~SyncCounter() override { set_for_this_thread(nullptr); }

  void run(std::size_t count, std::size_t most_at_once,
           const std::function<void(std::size_t)>& task) override {
    const std::uint64_t before = disk_.counters().syncs;
    for (std::size_t index = 0; index < count; ++index) task(index);
    if (most_at_once >= 16) side_by_side += disk_.counters().syncs - before;
  }

  std::uint64_t side_by_side = 0;

 private:
  const fake::Disk& disk_;
};

// An heir opens its store while mail waits. Each sync may take milliseconds.
TEST(ManyVolumes, AreSyncedSideBySideAsTheStoreOpens) {
  Rig rig;
  for (std::uint64_t index = 0; index < kVolumes; ++index) {
    rig.options.volumes.push_back({fmt::format("v{}", index), 64 * kKiB});
  }
  rig.restart();
  const std::uint64_t before = rig.disk.counters().syncs;
  const SyncCounter counter(rig.disk);
  rig.restart();
  EXPECT_GE(counter.side_by_side, kVolumes);
  EXPECT_LT(rig.disk.counters().syncs - before - counter.side_by_side, 20);
}

class CheckpointOfManyVolumes : public testing::Test, public Rig {
 protected:
  static constexpr std::uint64_t kBusyVolumes = 16;
  static constexpr std::uint64_t kWriteBytes = 16 * kKiB;

  CheckpointOfManyVolumes() {
    options.journal_size = 16 * kMiB;
    options.volumes.clear();
    for (std::uint64_t index = 0; index < kBusyVolumes; ++index) {
      options.volumes.push_back({fmt::format("v{}", index), 4 * kMiB});
    }
    machine.timing().slow_job_chance = 0;
  }

  void write_to_each(std::uint64_t round) {
    for (const VolumeSpec& volume : options.volumes) {
      write(volume_id(volume.name), round * kWriteBytes, pattern(round, kWriteBytes));
    }
  }
};

TEST_F(CheckpointOfManyVolumes, TakesThemInTurnWhileTheDiskKeepsUp) {
  restart();
  const SyncCounter counter(disk);
  for (std::uint64_t round = 0; round < 128; ++round) {
    write_to_each(round);
    store->set_apply_limit(sync());
    world.run_for(10ms);
  }
  EXPECT_GT(store->tail(), Lsn{options.journal_size});
  EXPECT_EQ(counter.side_by_side, 0);
}

TEST_F(CheckpointOfManyVolumes, TakesThemSideBySideBeforeWritesAreSlowed) {
  restart();
  const SyncCounter counter(disk);
  for (std::uint64_t round = 0; round < 28; ++round) write_to_each(round);
  ASSERT_LT(store->head() - store->tail(), options.journal_size / 2);
  drain();
  EXPECT_GE(counter.side_by_side, kBusyVolumes);
}

TEST_F(CheckpointOfManyVolumes, HurriesThoughItBeganCalmly) {
  pb::Superblock superblock;
  const auto volumes =
      Volumes::open(machine.env(), options, superblock, IntentLog::Unreadable::kFails).value();
  const Bytes data = pattern(1, kWriteBytes);
  for (const auto& [id, volume] : volumes->table()) {
    const Change change{{id, 0, kWriteBytes}, data};
    ASSERT_TRUE(volumes->apply({&change, 1}, Route::kByCache));
  }
  Volumes::Snapshot snapshot = volumes->take_snapshot(superblock.intents());

  std::atomic<bool> is_hurried = false;
  const std::uint64_t before = disk.counters().syncs;
  disk.on_call([&](const std::string&) { is_hurried = disk.counters().syncs >= before + 2; });
  const SyncCounter counter(disk);
  EXPECT_TRUE(Volumes::make_durable(snapshot, is_hurried));
  disk.on_call({});
  EXPECT_GE(counter.side_by_side, kBusyVolumes - 3);
  EXPECT_GE(disk.counters().syncs - before - counter.side_by_side, 2);
}

}  // namespace
}  // namespace tidemark::store
