#include "store/checkpointer.h"

#include <cerrno>

namespace tidemark::store {
namespace {

constexpr Nanos kLongestWait = 2s;
constexpr Nanos kLongestWaitOfACopy = 300ms;  // A restore ends with a checkpoint.
constexpr Nanos kPauseInALull = 100ms;
constexpr Nanos kRetryPause = 100ms;
constexpr std::uint64_t kSpaceForRetry = 1 * kMiB;

// Only writing the checksums may be tried again.
Status sync_files(Applier::Snapshot& snapshot, const std::atomic<bool>& is_hurried) {
  for (auto& layer : snapshot.layers) TRY(as_final(layer.staging->sync(layer.taken)));
  return Volumes::make_durable(snapshot.volumes, is_hurried);
}

Status free_space(Applier::Snapshot& snapshot) {
  for (const auto& staging : std::exchange(snapshot.drained, {})) TRY(staging->remove_files());
  for (auto& layer : snapshot.layers) TRY(layer.staging->release(std::move(layer.taken)));
  return {};
}

bool has_filling(const pb::Superblock& contents) {
  return !contents.staging().empty() && !contents.staging().rbegin()->is_draining();
}

}  // namespace

Checkpointer::Checkpointer(env::Env env, Host& host, Journal& journal, Applier& applier,
                           Superblock& superblock)
    : env_(env),
      host_(host),
      journal_(journal),
      applier_(applier),
      superblock_(superblock),
      checkpoint_(journal.tail()),
      names_filling_(has_filling(superblock.contents())),
      deadline_(env.loop.timer([this] {
        is_overdue_ = true;
        host_.wake();
      })),
      pause_(env.loop.timer([this] { host_.wake(); })),
      writeback_(env.loop, host, applier.volumes()),
      worker_(env.loop, "checkpoint") {}

bool Checkpointer::is_due() {
  if (applier_.has_drained() || (checkpoint_ < wanted_ && wanted_ <= applier_.applied())) {
    return true;
  }
  const std::uint64_t gain = (applier_.applied() - checkpoint_) + applier_.drained_bytes();
  const SumKeeper& keeper = applier_.volumes().keeper();
  if (gain == 0 && !is_overdue_ && !applier_.volumes().has_news() && keeper.logged_runs() == 0) {
    return false;
  }
  if (!is_overdue_ && !deadline_->is_set()) {
    const Nanos usual = applier_.is_copying() ? kLongestWaitOfACopy : kLongestWait;
    deadline_->set(keeper.is_merging_in_a_lull() ? kPauseInALull : usual);
  }
  // A quarter of an empty journal, falling to nothing as it fills.
  const std::uint64_t room = journal_.room_after(checkpoint_);
  if (is_overdue_ || applier_.volumes().fullness() >= 0.25) return true;
  return gain != 0 &&
         (gain >= room / 3 || room < 2 * kMaxRecordPayload || applier_.space_wanted() != 0);
}

void Checkpointer::pump() {
  const bool needs_whole_disk = applier_.needs_whole_disk();
  writeback_.pump(needs_whole_disk);
  // A graft may come to wait for a checkpoint, and the volumes then have little to write.
  is_hurried_ = needs_whole_disk || applier_.keeps_ready();
  worker_.hurry(applier_.is_pressed());
  if (is_busy_ || pause_->is_set() || applier_.is_running() || !is_due()) return;
  is_busy_ = true;
  is_overdue_ = false;
  deadline_->cancel();
  applier_.take_snapshot(superblock_.contents().intents(),
                         [this](Result<Applier::Snapshot> snapshot) {
                           if (host_.is_halted()) return;
                           space_wanted_ = 0;
                           if (snapshot) {
                             sync(std::move(*snapshot));
                           } else {
                             postpone(snapshot.error());
                           }
                         });
}

void Checkpointer::postpone(const Error& error) {
  if (error.code != ENOSPC && error.code != EAGAIN) return host_.halt(error);
  host_.note_delay(error);
  if (error.code == ENOSPC) space_wanted_ = kSpaceForRetry;
  is_busy_ = false;
  is_overdue_ = true;
  pause_->set(kRetryPause);
  host_.wake();
}

void Checkpointer::sync(Applier::Snapshot snapshot) {
  const auto shared = std::make_shared<Applier::Snapshot>(std::move(snapshot));
  worker_.compute([this, shared] { return sync_files(*shared, is_hurried_); },
                  [this, shared](const Status& status) {
                    if (!status) return postpone(status.error());
                    save(shared);
                  });
}

void Checkpointer::save(const std::shared_ptr<Applier::Snapshot>& snapshot) {
  pb::Superblock& contents = superblock_.contents();
  *contents.mutable_checkpoint() = snapshot->point;
  contents.set_durable(std::to_underlying(journal_.lasting()));
  Volumes::describe(snapshot->volumes, contents);
  contents.clear_staging();
  for (const auto& layer : snapshot->layers) *contents.add_staging() = layer.manifest;
  superblock_.save([this, snapshot, names_filling = has_filling(contents)] {
    checkpoint_ = Lsn{snapshot->point.lsn()};
    names_filling_ = names_filling;
    host_.wake();
    is_busy_ = false;
    if (snapshot->layers.empty() && snapshot->drained.empty()) return;
    applier_.forget_drained(snapshot->drained);
    clean_up([snapshot] { return free_space(*snapshot); });
  });
}

void Checkpointer::discard(std::shared_ptr<Staging> staging, Lsn lsn) {
  checkpoint_ = std::min(checkpoint_, lsn);
  names_filling_ = false;
  space_wanted_ = 0;
  clean_up([staging = std::move(staging)]() mutable {
    return std::exchange(staging, nullptr)->remove_files();
  });
}

// A failure here costs only space, and the next start tries again.
void Checkpointer::clean_up(std::move_only_function<Status()> work) {
  is_busy_ = true;
  worker_.compute(std::move(work), [this](const Status& status) {
    if (!status) env_.log.warn("cannot free staging space: {}", status.error().message);
    is_busy_ = false;
    host_.wake();
  });
}

}  // namespace tidemark::store
