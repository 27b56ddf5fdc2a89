#include "store/checkpointer.h"

#include <cerrno>

namespace tidemark::store {
namespace {

constexpr Nanos kLongestWait = 2s;
constexpr Nanos kRetryPause = 100ms;
constexpr std::uint64_t kSpaceForRetry = 1 * kMiB;

Status sync_files(const Applier::Snapshot& snapshot) {
  for (const auto& file : snapshot.unsynced) TRY(file->sync());
  return snapshot.staged ? snapshot.staging->sync(*snapshot.staged) : Status{};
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
      deadline_(env.loop.timer([this] {
        is_overdue_ = true;
        host_.wake();
      })),
      pause_(env.loop.timer([this] { host_.wake(); })),
      worker_(env.loop.worker("checkpoint", env::Priority::kLeisurely)) {}

bool Checkpointer::is_due() {
  if (applier_.has_drained()) return true;
  const std::uint64_t gain = (applier_.applied() - checkpoint_) + applier_.drained_bytes();
  if (gain == 0) return false;
  if (!is_overdue_ && !deadline_->is_set()) deadline_->set(kLongestWait);
  // A quarter of an empty journal, falling to nothing as it fills.
  const std::uint64_t room = journal_.ring().capacity() - (journal_.head() - checkpoint_);
  return is_overdue_ || gain >= room / 3 || room < 2 * kMaxRecordPayload ||
         applier_.space_wanted() != 0;
}

void Checkpointer::pump() {
  if (is_busy_ || pause_->is_set() || applier_.is_running() || !is_due()) return;
  is_busy_ = true;
  is_overdue_ = false;
  deadline_->cancel();
  applier_.take_snapshot([this](Result<Applier::Snapshot> snapshot) {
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
  worker_->compute([shared] { return sync_files(*shared); },
                   [this, shared](const Status& status) {
                     if (!status) return host_.halt(status.error());
                     save(shared);
                   });
}

void Checkpointer::save(const std::shared_ptr<Applier::Snapshot>& snapshot) {
  pb::Superblock& contents = superblock_.contents();
  *contents.mutable_checkpoint() = snapshot->point;
  contents.set_durable(std::to_underlying(journal_.lasting()));
  contents.clear_staging();
  if (snapshot->staged) *contents.mutable_staging() = snapshot->manifest;
  superblock_.save([this, snapshot] {
    checkpoint_ = Lsn{snapshot->point.lsn()};
    host_.wake();
    if (snapshot->staged) {
      clean_up([snapshot] { return snapshot->staging->release(std::move(*snapshot->staged)); });
    } else if (snapshot->staging) {
      discard(applier_.take_staging(), checkpoint_);
    } else {
      is_busy_ = false;
    }
  });
}

void Checkpointer::discard(std::shared_ptr<Staging> staging, Lsn lsn) {
  checkpoint_ = std::min(checkpoint_, lsn);
  space_wanted_ = 0;
  clean_up([staging = std::move(staging)]() mutable {
    return std::exchange(staging, nullptr)->remove_files();
  });
}

// A failure here costs only space, and the next start tries again.
void Checkpointer::clean_up(std::move_only_function<Status()> work) {
  is_busy_ = true;
  worker_->compute(std::move(work), [this](const Status& status) {
    if (!status) env_.log.warn("cannot free staging space: {}", status.error().message);
    is_busy_ = false;
    host_.wake();
  });
}

}  // namespace tidemark::store
