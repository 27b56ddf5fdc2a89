#include "history/snapshot.h"

#include "base/join.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {
constexpr std::uint64_t kLeastTaskBytes = 32 * kKiB;  // What a seek is worth.
}

Snapshot::Snapshot(store::Store& store, env::Worker& cleaner, std::shared_ptr<undo::View> view,
                   proto::Point point)
    : store_(store),
      cleaner_(cleaner),
      view_(std::move(view)),
      hold_(view_->hold()),
      is_reached_(hold_->has_begun() && hold_->lsn() <= std::min(store.imaged(), store.applied()) &&
                  (store.staged_bytes() == 0 || hold_->lsn() < store.scheduled())),
      point_(std::move(point)) {}

void Snapshot::track_changes() {
  tracks_changes_ = true;
  store_.add_observer(view_, hold_->lsn());
}

void Snapshot::stop_tracking() {
  if (std::exchange(tracks_changes_, false)) store_.remove_observer(view_);
}

Status Snapshot::health() const {
  return view_ ? view_->health() : std::unexpected(ended_because_);
}

void Snapshot::end(const Error& reason) {
  if (!view_) return;
  ended_because_ = reason;
  lifetime_.renew();
  view_->abandon();
  stop_tracking();
  // Closing a large file that has no name frees its blocks, which takes long.
  cleaner_.run([view = std::exchange(view_, nullptr)]() mutable { view.reset(); }, {});
  for (auto& done : std::exchange(running_, {})) done(std::unexpected(reason));
  for (Task& task : std::exchange(waiting_, {})) task.done(std::unexpected(reason));
  for (auto& done : std::exchange(awaiting_store_, {})) done(std::unexpected(reason));
}

Callback<> Snapshot::await_store(Callback<Status> done) {
  const auto place = awaiting_store_.insert(awaiting_store_.end(), std::move(done));
  return lifetime_.guard([this, place] {
    const auto self = shared_from_this();
    Callback<Status> waiting = std::move(*place);
    awaiting_store_.erase(place);
    waiting({});
  });
}

void Snapshot::mend(const std::vector<Extent>& extents, Callback<Status> done) {
  if (!view_) return done(std::unexpected(ended_because_));
  const auto one_done = join(
      extents.size(), [then = await_store(std::move(done))](const Status&) mutable { then(); });
  for (const Extent& extent : extents) store_.mend(extent, one_done);
}

void Snapshot::warm(const Extent& extent, Callback<Status> done) {
  if (!view_) return done(std::unexpected(ended_because_));
  store_.read(
      extent, [then = await_store(std::move(done))](const Result<Bytes>&) mutable { then(); },
      store::OnBad::kMark);
}

void Snapshot::read(const Extent& extent, store::OnBad on_bad, Callback<Result<Bytes>> done) {
  auto reading = [extent](store::OnBad how) {
    return [extent, how](undo::View& view, store::Image& image) {
      return view.read(image, extent, how);
    };
  };
  run(
      extent.length, reading(store::OnBad::kFail),
      [=, this, done = std::move(done)](Result<Bytes> content) mutable {
        if (content || content.error().code != store::kBadBlock) return done(std::move(content));
        mend({extent}, [=, this, done = std::move(done)](const Status&) mutable {
          run(extent.length, reading(on_bad), std::move(done));
        });
      },
      extent);
}

void Snapshot::enqueue(Task task) {
  if (!view_) return task.done(std::unexpected(ended_because_));
  waiting_.push_back(std::move(task));
  take_turn();
}

void Snapshot::take_turn() {
  if (!running_.empty() || waiting_.empty()) return;
  std::vector<Extent> reads;
  std::uint64_t ahead = 0;
  for (auto task = waiting_.begin(); task != waiting_.end() && ahead < undo::kAheadBytes; ++task) {
    ahead += std::max(task->bytes, kLeastTaskBytes);
    if (task->unstarted.length != 0) reads.push_back(std::exchange(task->unstarted, {}));
  }
  std::vector<Callback<undo::View&, store::Image&>> works;
  for (std::uint64_t bytes = 0; !waiting_.empty() && bytes < undo::kTurnBytes;
       waiting_.pop_front()) {
    bytes += std::max(waiting_.front().bytes, kLeastTaskBytes);
    works.push_back(std::move(waiting_.front().work));
    running_.push_back(std::move(waiting_.front().done));
  }
  // An applier that waits for disk space runs no job, so a job must not keep the view's space.
  auto work_all = [weak = std::weak_ptr(view_), reads = std::move(reads),
                   works = std::move(works)](store::Image& image) mutable {
    const auto view = weak.lock();
    if (!view) return;
    view->prefetch(image, reads);
    for (auto& work : works) work(*view, image);
  };
  auto done = lifetime_.guard([this] {
    const auto self = shared_from_this();
    is_reached_ = true;
    for (auto& one : std::exchange(running_, {})) one({});
    take_turn();
  });
  // What a step that waits has overwritten so far is in the undo log.
  if (is_reached_ && !tracks_changes_) return store_.run_between_steps(std::move(work_all), done);
  store_.run_at(std::max(hold_->lsn(), store_.scheduled()), std::move(work_all), done);
}

}  // namespace tidemark::history
