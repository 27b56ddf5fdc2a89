// The undo log under a store that is far behind, and so saves old content for one batch while it
// writes the batch before.
#include <map>

#include "store/tests/rig.h"
#include "undo/recovery.h"
#include "undo/view.h"

namespace tidemark::undo {
namespace {

using store::kData;
using store::kLog;

constexpr std::uint64_t kVolumeBytes = 256 * kKiB;  // So neighbouring batches overlap.
using Content = std::map<VolumeId, Bytes>;

class Backlog : public store::Rig {
 public:
  explicit Backlog(std::uint64_t seed) : Rig(seed, kVolumeBytes), random_(seed) {
    start();
    for (const VolumeId volume : {kLog, kData}) {
      write(volume, 0, content_[volume] = store::pattern(random_.next(), kVolumeBytes));
    }
    drain();
  }

  void append(std::uint64_t bytes) {
    for (const Lsn end = store->head() + bytes; store->head() < end;) {
      const VolumeId volume = random_.one_of({kLog, kData});
      const Bytes data = store::pattern(random_.next(), 1 + random_.below(12 * kKiB));
      const std::uint64_t offset = random_.below(kVolumeBytes - data.size());
      write(volume, offset, data);
      content_[volume].replace(offset, data.size(), data);
    }
    sync();
  }

  void take_snapshot() {
    const Lsn lsn = store->head();
    kept_.emplace_back(log_->hold(lsn, {{kLog, kData}, Hold::Kind::kSnapshot}), content_);
    store->run_at(lsn, [=, this](store::Image&) { std::ignore = recorder_->reach(lsn); }, {});
  }

  bool apply_up_to_the_snapshot() {
    const Lsn lsn = kept_.back().first->lsn();
    store->set_apply_limit(lsn);
    return wait_for([&](Callback<> done) { store->run_at(lsn, [](auto&) {}, std::move(done)); });
  }

  void start() {
    restart();
    auto found = recover(
        folder_, {.store_id = store->id(), .head = store->head(), .in_volumes = store->imaged()},
        {});
    CHECK(found);
    log_ = std::make_shared<UndoLog>(folder_, found->spans, found->next_layer);
    const Lsn recorded_from = found->newest ? log_->lsn_of(found->newest->header()) : Lsn{};
    recorder_ = std::make_shared<Recorder>(log_, store->id(), 96 * kKiB, std::move(found->newest));
    store->add_observer(recorder_, std::max(store->imaged(), recorded_from));
    for (auto& [hold, content] : kept_) {
      hold = log_->hold_again(hold->layer(), hold->terms());
      CHECK(hold);
    }
  }

  // Between two steps, whatever is then under way.
  void check_snapshots() {
    const auto look = [&](store::Image& image) {
      for (const auto& [hold, content] : kept_) {
        if (!hold->has_begun()) continue;
        View view(log_, hold, nullptr, {});
        for (const auto& [volume, bytes] : content) {
          EXPECT_TRUE(view.read(image, {volume, 0, kVolumeBytes}) == bytes);
        }
      }
    };
    wait_for([&](Callback<> done) { store->run_between_steps(look, std::move(done)); });
  }

  void check_all() {
    drain();
    check_snapshots();
    for (const auto& [hold, content] : kept_) EXPECT_TRUE(hold->has_begun());
    for (const auto& [volume, bytes] : content_) {
      EXPECT_TRUE(read({volume, 0, kVolumeBytes}) == bytes);
    }
  }

 private:
  fake::Random random_;
  const UndoFolder folder_{disk, "/shard/history"};
  std::shared_ptr<UndoLog> log_;
  std::shared_ptr<Recorder> recorder_;
  Content content_;
  std::vector<std::pair<Held, Content>> kept_;
};

TEST(Pipeline, EachSnapshotWithinABacklogIsExactlyItsMoment) {
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Backlog backlog(seed);
    for (const std::uint64_t bytes : {250 * kKiB, 5 * kKiB, 100 * kKiB, 400 * kKiB}) {
      backlog.take_snapshot();
      backlog.append(bytes);
    }
    backlog.store->set_apply_limit(backlog.store->head());
    while (backlog.store->applied() < backlog.store->head()) backlog.check_snapshots();
    backlog.check_all();
  }
}

TEST(Pipeline, ACrashAtAnyStepLeavesTheSnapshotAndEveryWrite) {
  for (const fake::Crash crash : {fake::Crash::kPowerCut, fake::Crash::kKill}) {
    bool has_crashed = true;
    for (std::uint64_t operations = 0; has_crashed && !HasFailure(); ++operations) {
      SCOPED_TRACE(operations);
      Backlog backlog(operations);
      backlog.take_snapshot();
      backlog.append(400 * kKiB);
      backlog.check_snapshots();
      const Lsn head = backlog.store->head();
      if (operations % 2 == 1) backlog.store->set_spill_limit(head);  // So it stages them.
      backlog.disk.crash_after(operations, crash);
      backlog.store->set_apply_limit(head);
      has_crashed = !backlog.wait_until([&] { return backlog.store->is_at_rest(); });
      backlog.start();
      backlog.check_snapshots();
      backlog.check_all();
    }
  }
}

// look-ahead-only-past-what-was-seen
TEST(Pipeline, WhatIsReplayedUpToASnapshotIsPartOfIt) {
  for (std::uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    Backlog backlog(seed);
    backlog.append(100 * kKiB);
    backlog.take_snapshot();
    backlog.append(400 * kKiB);
    ASSERT_TRUE(backlog.apply_up_to_the_snapshot());
    backlog.cut_power();
    backlog.start();
    backlog.check_all();
  }
}

TEST(Pipeline, ASnapshotStaysRightWhileTheDiskIsFull) {
  for (std::uint64_t spare = 0; spare < 240 * kKiB && !HasFailure(); spare += 20 * kKiB) {
    Backlog backlog(spare);
    backlog.take_snapshot();
    backlog.append(600 * kKiB);
    backlog.check_snapshots();
    backlog.disk.faults().capacity = backlog.disk.bytes_used() + spare;
    backlog.store->set_apply_limit(backlog.store->head());
    ASSERT_TRUE(backlog.wait_until([&] { return backlog.store->space_wanted() != 0; }));
    backlog.check_snapshots();
    backlog.disk.faults() = {};
    backlog.check_all();
  }
}

}  // namespace
}  // namespace tidemark::undo
