// An heir opens its store while mail waits. Each sync may take milliseconds.
#include "env/side_by_side.h"
#include "store/tests/rig.h"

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

}  // namespace
}  // namespace tidemark::store
