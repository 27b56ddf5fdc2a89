#include "store/applier.h"

#include <algorithm>
#include <cerrno>

#include "base/check.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kBatchBytes = 2 * kMiB;
constexpr Nanos kRetryPause = 100ms;

// Any failure of an observer is worth another try.
Status as_passing(Status status) {
  if (!status && status.error().code != ENOSPC) status.error().code = EAGAIN;
  return status;
}

// Removes each observer from the list once it has seen the records, so none sees them twice.
Status show(std::vector<std::shared_ptr<ApplyObserver>>& observers, Image& image,
            std::span<const Record> records) {
  for (; !observers.empty(); observers.erase(observers.begin())) {
    TRY(as_passing(observers.front()->before_apply(image, records)));
  }
  return {};
}

}  // namespace

Applier::Applier(env::Env env, Host& host, Journal& journal, std::string folder,
                 std::shared_ptr<Volumes> volumes, std::shared_ptr<Staging> staging,
                 const pb::Superblock& superblock)
    : env_(env),
      host_(host),
      journal_(journal),
      folder_(std::move(folder)),
      volumes_(std::move(volumes)),
      applied_(superblock.checkpoint()),
      scheduled_(applied()),
      staging_(std::move(staging)),
      manifest_(superblock.staging()),
      staged_bytes_(staging_ ? staging_->index().data_bytes() : 0),
      is_staging_empty_(!staging_ || staging_->index().extents().empty()),
      retry_(env.loop.timer([this] { host_.wake(); })),
      worker_(env.loop.worker("applier", env::Priority::kLeisurely)) {}

void Applier::add_observer(std::shared_ptr<ApplyObserver> observer, Lsn from) {
  CHECK(from >= imaged());
  watches_.push_back({std::move(observer), from});
}

void Applier::remove_observer(const std::shared_ptr<ApplyObserver>& observer) {
  std::erase_if(watches_, [&](const Watch& watch) { return watch.observer == observer; });
}

void Applier::run_at(Lsn lsn, Callback<Image&> work, Callback<> done) {
  CHECK(lsn >= scheduled_);
  jobs_.emplace(lsn, Job{std::move(work), std::move(done)});
}

Applier::Observers Applier::observers_before(Lsn end) const {
  Observers observers;
  for (const Watch& watch : watches_) {
    if (watch.from < end) observers.push_back(watch.observer);
  }
  return observers;
}

void Applier::pump() {
  adopt_spill_limit();
  if (is_running_) return;
  if (step_) {
    if (!retry_->is_set()) run_step();
    return;
  }
  if (is_filling() && apply_limit_ >= scheduled_ && apply_limit_ > Lsn{manifest_.before().lsn()}) {
    return start_commit();
  }
  start_jobs();
  const Lsn limit = std::min(apply_limit_, journal_.durable());
  const bool may_apply = !is_filling() && scheduled_ < limit;
  if (staging_ && !is_filling() && !is_staging_empty_ && (is_drains_turn_ || !may_apply)) {
    start_drain();
  } else if (may_apply) {
    start_apply(limit);
  } else if (should_spill()) {
    start_spill();
  }
}

void Applier::adopt_spill_limit() {
  if (awaited_spill_ > journal_.durable()) return;
  spill_limit_ = offered_spill_ <= journal_.durable() ? offered_spill_ : awaited_spill_;
  awaited_spill_ = offered_spill_;
}

bool Applier::should_spill() const {
  if (spill_limit_ <= scheduled_ || apply_limit_ > scheduled_) return false;
  const std::uint64_t waiting = journal_.head() - scheduled_;
  const std::uint64_t capacity = journal_.ring().capacity();
  return staging_ ? is_filling() && waiting > capacity / 4 : waiting > capacity / 2;
}

void Applier::start_jobs() {
  while (!jobs_.empty() && jobs_.begin()->first == scheduled_) {
    Job job = std::move(jobs_.extract(jobs_.begin()).mapped());
    worker_->run([work = std::move(job.work), image = image()]() mutable { work(image); },
                 std::move(job.done));
  }
}

std::shared_ptr<Batch> Applier::schedule_batch(Lsn limit) {
  if (!jobs_.empty()) limit = std::min(limit, jobs_.begin()->first);
  for (const Watch& watch : watches_) {
    if (watch.from > scheduled_) limit = std::min(limit, watch.from);
  }
  const auto from = journal_.boundary_at(scheduled_);
  const auto to = journal_.boundary_at(journal_.boundary_within(scheduled_, limit, kBatchBytes));
  CHECK(from && to);
  scheduled_ = to->lsn;
  return std::make_shared<Batch>(*from, *to);
}

void Applier::start_apply(Lsn limit) {
  const std::shared_ptr<Batch> batch = schedule_batch(limit);
  is_drains_turn_ = true;
  start({.work = [this, batch, staging = staging_, image = image()]() mutable -> Status {
           TRY(batch->load(journal_.ring()));
           TRY(show(step_->observers, image, batch->records()));
           TRY(volumes_->apply(batch->changes()));
           if (staging) {
             for (const Change& change : batch->changes()) TRY(staging->forget(change.extent));
           }
           batch->shrink();
           return {};
         },
         .on_success = [this, batch] { batch->advance(applied_); },
         .space_needed = scheduled_ - applied(),
         .observers = observers_before(scheduled_)});
}

void Applier::start_spill() {
  if (!staging_) {
    manifest_.Clear();
    manifest_.set_id(env_.loop.random() | 1);
    *manifest_.mutable_before() = applied_;
    staging_ = std::make_shared<Staging>(env_.disk, folder_, manifest_.id());
  }
  const std::shared_ptr<Batch> batch = schedule_batch(spill_limit_);
  const std::uint64_t bytes = scheduled_ - applied();
  start({.work = [this, batch, bytes, staging = staging_]() -> Status {
           // The reserve lets all that the journal holds be applied after a promotion.
           const std::uint64_t needed = bytes + journal_.ring().capacity();
           const auto free = env_.disk.free_bytes(folder_);
           TRY(free);
           if (*free < needed) {
             step_->space_needed = needed - *free;
             return std::unexpected(Error{"the disk has no room for staging", ENOSPC});
           }
           TRY(batch->load(journal_.ring()));
           TRY(staging->stage(batch->changes()));
           batch->shrink();
           return {};
         },
         .on_success = [this, batch] { batch->advance(applied_); },
         .space_needed = bytes});
}

// The image takes all that is staged at once, so this is when observers see it.
void Applier::start_commit() {
  start({.work = [this, staging = staging_, image = image(), begin = Lsn{manifest_.before().lsn()},
                  end = scheduled_]() mutable -> Status {
           if (step_->observers.empty() || staging->index().extents().empty()) return {};
           std::vector<Record> records;
           for (const auto& entry : staging->index().extents()) {
             const auto kind = entry.second.is_zero() ? RecordKind::kZero : RecordKind::kWrite;
             records.push_back({begin, end, kind, extent_of(entry)});
           }
           return show(step_->observers, image, records);
         },
         .on_success = [this] { manifest_.set_is_draining(true); },
         .space_needed = kBatchBytes,
         .observers = observers_before(scheduled_)});
}

void Applier::start_drain() {
  is_drains_turn_ = false;
  start({.work = [this, staging = staging_] { return staging->drain_some(*volumes_, kBatchBytes); },
         .on_success = [] {},
         .space_needed = kBatchBytes});
}

void Applier::start(Step step) {
  step_ = std::make_unique<Step>(std::move(step));
  run_step();
}

void Applier::run_step() {
  std::erase_if(step_->observers, [&](const auto& observer) {
    return std::ranges::count(watches_, observer, &Watch::observer) == 0;
  });
  is_running_ = true;
  worker_->compute(
      [&step = *step_, staging = staging_] {
        Status status = step.work();
        if (staging) {
          step.staged_bytes = staging->index().data_bytes();
          step.is_staging_empty = staging->index().extents().empty();
        }
        return status;
      },
      [this](const Status& status) { finish_step(status); });
}

void Applier::finish_step(const Status& status) {
  if (host_.is_halted()) return;
  is_running_ = false;
  if (!is_filling()) drained_bytes_ += staged_bytes_ - step_->staged_bytes;
  staged_bytes_ = step_->staged_bytes;
  is_staging_empty_ = step_->is_staging_empty;
  const int code = status ? 0 : status.error().code;
  space_wanted_ = code == ENOSPC ? step_->space_needed : 0;
  if (status) {
    std::exchange(step_, nullptr)->on_success();
  } else if (code == ENOSPC || code == EAGAIN) {
    host_.note_delay(status.error());
    retry_->set(kRetryPause);
  } else {
    host_.halt(status.error());
  }
  host_.wake();
}

void Applier::take_snapshot(Callback<Result<Snapshot>> done) {
  CHECK(!is_running_);
  drained_bytes_ = 0;
  Observers observers;
  for (const Watch& watch : watches_) observers.push_back(watch.observer);
  worker_->compute(
      [this, observers = std::move(observers), has_content = staging_ && !has_drained(),
       snapshot = Snapshot{applied_, {}, staging_, manifest_}]() mutable -> Result<Snapshot> {
        for (const auto& observer : observers) {
          TRY(as_passing(observer->before_checkpoint(Lsn{snapshot.point.lsn()})));
        }
        if (has_content) {
          auto staged = snapshot.staging->snapshot();
          TRY(staged);
          *snapshot.manifest.mutable_index() = staged->index;
          snapshot.staged = std::move(*staged);
        }
        snapshot.unsynced = volumes_->take_unsynced();
        return std::move(snapshot);
      },
      std::move(done));
}

std::optional<pb::Point> Applier::droppable_from() const {
  return is_filling() ? std::optional(manifest_.before()) : std::nullopt;
}

std::shared_ptr<Staging> Applier::take_staging() {
  if (is_filling()) {
    CHECK(!is_running_);
    step_.reset();
    space_wanted_ = 0;
    applied_ = manifest_.before();
    scheduled_ = applied();
  }
  staged_bytes_ = 0;
  is_staging_empty_ = true;
  return std::exchange(staging_, nullptr);
}

void Applier::truncate(Lsn lsn) {
  for (Lsn* mark : {&apply_limit_, &offered_spill_, &awaited_spill_, &spill_limit_}) {
    *mark = std::min(*mark, lsn);
  }
  for (Watch& watch : watches_) watch.from = std::min(watch.from, lsn);
  for (auto late = jobs_.upper_bound(lsn); late != jobs_.end(); late = jobs_.upper_bound(lsn)) {
    jobs_.emplace(lsn, std::move(jobs_.extract(late).mapped()));
  }
}

}  // namespace tidemark::store
