#include "store/applier.h"

#include <algorithm>
#include <cerrno>
#include <numeric>

#include "base/check.h"
#include "base/rules.h"
#include "env/faults.h"
#include "store/copying.h"
#include "store/displaced.h"
#include "store/staged_image.h"
#include "store/watched_image.h"

namespace tidemark::store {
namespace {

constexpr std::ptrdiff_t kBatchRecords = 8192;  // Zeroes take little journal, and as much time.
constexpr std::ptrdiff_t kLeastBatchRecords = 64;
constexpr std::ptrdiff_t kStepsInBatch = 2;  // Where the volumes are too slow for one.
constexpr std::uint64_t kLeastBatchBytes = 64 * kKiB;
constexpr std::uint64_t kMostBatchBytes = 16 * kMiB;
constexpr std::uint64_t kBatchBytesInNode = 192 * kMiB;  // Several shards keep a disk busy anyway.
constexpr std::size_t kMostLayers = 16;  // Beyond these, records wait for the oldest to drain.
// Ahead of the device. A checkpoint waits for them, and the journal's room for that.
constexpr std::uint64_t kMostDirtyBytes = 8 * kMiB;
// So does a graft. These are a moment's work even for a hard disk.
constexpr std::uint64_t kMostDirtyBytesWhenReady = kMiB;
constexpr std::ptrdiff_t kMostCachedRecordsWhenReady = 256;
constexpr Nanos kPatienceOfAGraft = 100ms;
constexpr std::uint64_t kLongestRunBytes = 24 * kMiB;
constexpr Nanos kRush = 1s;
constexpr Nanos kPastCacheTime = 10s;  // After the disk was last behind.
// A step waits for the device a few times with little in its queue, so it should be long. But
// records and reads wait for it.
constexpr Nanos kDrainStepTime = 200ms;
constexpr std::uint64_t kMostDrainBytes = 32 * kMiB;
constexpr std::uint64_t kMostShownBytes = 16 * kMiB;  // An observer reads no further ahead.
constexpr int kDrainsShare = 4;                       // One part in so many, at least.
// Old content must be saved all the same, and a staged page costs the disk three requests for one.
constexpr double kLeastGainOfStaging = 3;
constexpr Nanos kRetryPause = 100ms;

NodeShare::Pool batches_in_node{kBatchBytesInNode};

// Older layers forget first, so that a reader never meets their content.
Result<Stops> apply_under(const Stagings& layers, Volumes& volumes, std::span<const Change> exact,
                          Route route) {
  if (layers.empty()) return volumes.apply(exact, route);
  CutCells cut;
  const std::shared_ptr<Image> staged = staged_over(nullptr, layers);
  TRY(cut.look_under(exact, [&](const Extent& cell, std::span<char> out) {
    return staged->read_marking(cell.volume, cell.offset, out);
  }));
  const std::vector<Change> changes = cut.lay_over(exact);
  auto stops = volumes.apply(changes, route);
  TRY(stops);
  const std::vector<Change> written = part_at(*stops, changes).written;
  for (const auto& layer : layers) {
    for (const Change& change : written) TRY(layer->forget(change.extent));
  }
  return stops;
}

}  // namespace

Applier::Applier(env::Env env, Host& host, Journal& journal, std::string folder,
                 std::shared_ptr<Volumes> volumes, const Stagings& staging,
                 const pb::Superblock& superblock)
    : env_(env),
      host_(host),
      journal_(journal),
      folder_(std::move(folder)),
      volumes_(std::move(volumes)),
      step_bytes_(std::clamp(journal.ring().capacity() / 16, 2 * kMiB, 4 * kMiB)),
      memory_(batches_in_node),
      applied_(superblock.checkpoint()),
      scheduled_(applied()),
      batch_records_(kBatchRecords),
      retry_(env.loop.timer([this] { host_.wake(); })),
      rush_(env.loop.timer([this] { host_.wake(); })),
      worker_(env.loop, "applier") {
  for (const auto& layer : staging) {
    layers_.push_back({layer,
                       superblock.staging(static_cast<int>(layers_.size())),
                       {layer->data_bytes(), layer->is_empty()}});
  }
  stack_images();
}

Stagings Applier::stagings() const {
  Stagings all;
  for (const Layer& layer : layers_) all.push_back(layer.staging);
  return all;
}

std::shared_ptr<Staging> Applier::next_to_drain() const {
  const auto oldest = std::ranges::find_if(layers_, [](const Layer& layer) {
    return layer.manifest.is_draining() && !layer.content.is_empty;
  });
  return oldest == layers_.end() ? nullptr : oldest->staging;
}

void Applier::add_layer(bool is_draining) {
  if (!next_to_drain()) drains_share_at_ = env_.clock.steady() + kRush;  // A short rush has none.
  Layer& layer = layers_.emplace_back();
  layer.manifest.set_id(env_.loop.random() | 1);
  layer.manifest.set_is_draining(is_draining);
  shown_bytes_ = 0;
  if (!is_draining) *layer.manifest.mutable_before() = applied_;
  layer.staging = std::make_shared<Staging>(env_.disk, folder_, layer.manifest.id());
  stack_images();
}

void Applier::stack_images() {
  Stagings layers = stagings();
  newest_ = staged_over(volumes_, layers);
  if (is_filling()) layers.pop_back();
  image_ = watched(staged_over(volumes_, layers), volumes_);
}

std::uint64_t Applier::staged_bytes() const {
  std::uint64_t bytes = 0;
  for (const Layer& layer : layers_) {
    if (!layer.content.is_empty) bytes += std::max<std::uint64_t>(layer.content.bytes, 1);
  }
  return bytes;
}

std::uint64_t Applier::unshown_bytes() const {
  const std::uint64_t bytes = is_filling() ? layers_.back().content.bytes : 0;
  return bytes - std::min<std::uint64_t>(bytes, shown_bytes_);
}

bool Applier::has_drained() const { return std::ranges::any_of(layers_, &Layer::has_drained); }

std::uint64_t Applier::leaving_bytes() const {
  return journal_.bulk(journal_.tail(), std::max({scheduled_, apply_limit_, spill_limit_}));
}

bool Applier::is_pressed() const { return leaving_bytes() > journal_.ring().capacity() / 4; }

// A busy store's checkpoint begins at a quarter, however quick the disk, and writes are slowed from
// a half. A store that may divert has no clients. See journal/decisions/when-to-hurry.md.
bool Applier::needs_whole_disk() const {
  return may_divert_ ? is_pressed() : leaving_bytes() > journal_.ring().capacity() / 8 * 3;
}

std::uint64_t Applier::work_done() const {
  return step_ && step_->work_at_failure ? *step_->work_at_failure
                                         : volumes_->tally().work_done.load();
}

void Applier::hurry_to_graft() {
  hurries_to_graft_ = rule_holds("an-heir-stages-its-journal");
  before_graft_->set(kPatienceOfAGraft);
}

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

void Applier::run_between_steps(Callback<Image&> work, Callback<> done) {
  worker_.run([work = std::move(work), image = image_]() mutable { work(*image); },
              std::move(done));
}

Observers Applier::observers_before(Lsn end) const {
  Observers observers;
  for (const Watch& watch : watches_) {
    if (watch.from < end) observers.push_back(watch.observer);
  }
  return observers;
}

void Applier::pump() {
  adopt_spill_limit();
  worker_.hurry(is_pressed());
  if (is_running_) return;
  if (step_) {
    if (!retry_->is_set()) run_step();
    return;
  }
  const bool is_loaded = !has_staging() || layers_.back().staging->is_loaded();
  if (is_filling() && apply_limit_ >= scheduled_ && apply_limit_ > filling_from()) {
    return is_loaded ? start_commit() : start_load(true);
  }
  const bool has_batches = pipeline_.size() != 0;  // Jobs wait for them, so they wait for nothing.
  if (!has_batches) start_jobs();
  if (!has_batches && pipeline_.has_rooms() && !keeps_rooms_->is_set()) {
    worker_.run([rooms = pipeline_.take_rooms()] {}, {});  // Freeing them takes a while.
  }
  if (!is_loaded) {
    const bool is_needed = load_failed_at_ && journal_.head() > *load_failed_at_;
    if (!load_failed_at_ || is_needed) return start_load(is_needed);
  }
  const Lsn limit = std::min(apply_limit_, journal_.durable());
  const bool may_apply = !is_filling() && applied() < limit;
  memory_.claim(may_apply && limit - applied() > step_bytes_);
  if (is_disk_behind()) past_cache_until_ = env_.clock.steady() + kPastCacheTime;
  const bool may_write =
      volumes_->fullness() < 1 && !((may_divert_ || keeps_ready_) && is_disk_behind());
  const bool diverts = may_apply && should_divert(limit);
  if (may_write && is_drain_due(limit)) {
    start_drain();
  } else if (!has_batches && !diverts && is_loaded && should_spill()) {
    start_spill();
  } else if (has_batches || diverts || (may_write && may_apply)) {
    start_apply(diverts || may_write ? limit : scheduled_, diverts);
  }
}

bool Applier::is_drain_due(Lsn limit) const {
  if (!next_to_drain()) return false;
  if (env_.clock.steady() >= drains_share_at_ && rule_holds("staging-always-drains")) return true;
  if (should_spill() || (rush_->is_set() && layers_.size() < kMostLayers)) return false;
  if (is_filling() || applied() >= limit) return true;
  return is_drains_turn_ && pipeline_.size() == 0 &&
         limit - applied() <= journal_.ring().capacity() / 8;
}

// Only a store whose records have somewhere else to go waits for that, or one that keeps ready.
// Writeback brings a turn when it has caught up.
bool Applier::is_disk_behind() const {
  if (keeps_ready_) return volumes_->tally().dirty_bytes >= kMostDirtyBytesWhenReady;
  const std::uint64_t most = std::clamp(journal_.ring().capacity() / 8, kMiB, kMostDirtyBytes);
  return (may_divert_ || is_pressed()) && volumes_->tally().dirty_bytes >= most;
}

bool Applier::has_layer_to_divert_to() const {
  return layers_.size() < kMostLayers || !layers_.back().has_drained();
}

// Freeing a fragmented range takes seconds, which the journal would have to last. Staged, it drains
// in slices between later records.
bool Applier::zeroes_too_much(Lsn from, Lsn to) const {
  const auto add_zeroes = [](std::uint64_t sum, const Record& record) {
    return sum + (record.kind == RecordKind::kZero ? record.extent.length : 0);
  };
  return std::accumulate(journal_.record_after(from), journal_.record_after(to), std::uint64_t{0},
                         add_zeroes) > kMostZeroedInStep &&
         rule_holds("trim-in-slices");
}

bool Applier::should_divert(Lsn limit) {
  if (env_.clock.steady() < diverts_from_ || !has_layer_to_divert_to()) return false;
  if (hurries_to_graft_ && !before_graft_->is_set()) {
    rush_->set(kRush);
    return true;
  }
  if (!may_divert_) return false;
  const bool would_help =
      is_disk_behind() || !pipeline_.saves_slower_than(write_seconds_ / kLeastGainOfStaging);
  if (limit - applied() > journal_.ring().capacity() / 4 && would_help &&
      rule_holds("stage-what-the-volumes-cannot-take")) {
    rush_->set(kRush);
  }
  return rush_->is_set();
}

void Applier::adopt_spill_limit() {
  if (awaited_spill_ > journal_.durable()) return;
  spill_limit_ = offered_spill_ <= journal_.durable() ? offered_spill_ : awaited_spill_;
  awaited_spill_ = offered_spill_;
}

bool Applier::should_spill() const {
  if (spill_limit_ <= scheduled_ || apply_limit_ > scheduled_) return false;
  const std::uint64_t waiting = journal_.bulk(scheduled_, journal_.head());
  const std::uint64_t capacity = journal_.ring().capacity();
  return is_filling() ? waiting > capacity / 4
                      : waiting > capacity / 2 && layers_.size() < kMostLayers;
}

void Applier::start_jobs() {
  while (!jobs_.empty() && jobs_.begin()->first == scheduled_) {
    Job job = std::move(jobs_.extract(jobs_.begin()).mapped());
    run_between_steps(std::move(job.work), std::move(job.done));
  }
}

std::shared_ptr<Batch> Applier::schedule_batch(Lsn limit, std::uint64_t bytes,
                                               std::ptrdiff_t records) {
  if (!jobs_.empty()) limit = std::min(limit, jobs_.begin()->first);
  for (const Watch& watch : watches_) {
    if (watch.from > scheduled_) limit = std::min(limit, watch.from);
  }
  if (const auto first = journal_.record_after(scheduled_);
      journal_.records().end() - first > records) {
    limit = std::min(limit, first[records].begin);
  }
  const auto from = journal_.boundary_at(scheduled_);
  const auto to = journal_.boundary_at(journal_.boundary_within(scheduled_, limit, bytes));
  CHECK(from && to);
  scheduled_ = to->lsn;
  std::vector<Lsn> emptied;
  for (const Record& record :
       std::ranges::subrange(journal_.record_after(from->lsn), journal_.record_after(to->lsn))) {
    if (record.extent.length == 0) emptied.push_back(record.begin);
  }
  return std::make_shared<Batch>(*from, *to, std::move(emptied));
}

// A copy or a restore writes such runs. Each step waits for the device several times, whatever its
// length, and the cache would only slow them down. See journal/decisions/moving.md.
std::uint64_t Applier::long_run_bytes(Lsn limit, std::uint64_t least) const {
  const std::uint64_t most = std::min(journal_.ring().capacity() / 8, kLongestRunBytes);
  if (std::min(most, limit - scheduled_) < least) return 0;
  Extent last{};
  Extent last_large{};  // Live writes come between those of a copy.
  std::uint64_t scattered = 0;
  Lsn end = scheduled_;
  for (auto record = journal_.record_after(end);
       end < limit && end - scheduled_ < most && scattered < step_bytes_; ++record) {
    end = record->end;
    if (record->kind == RecordKind::kNote) continue;
    const Extent& extent = record->extent;
    const auto follows = [&](const Extent& earlier) {
      return earlier.volume == extent.volume && earlier.end() == extent.offset;
    };
    if (!follows(last) && !follows(last_large)) scattered += end - record->begin;
    if (follows(last_large) || extent.length >= kMaxRecordPayload / 2) last_large = extent;
    last = extent;
  }
  const std::uint64_t bytes = end - scheduled_;
  return bytes - scattered >= std::max(least, scattered) ? bytes : 0;
}

Lsn Applier::wanted_in_memory_from() const {
  const bool fits = journal_.durable() - applied() <= kMostCopyBytesInMemory;
  return is_copying() && fits ? applied() : Lsn{UINT64_MAX};
}

// Saving old content overlaps writing only if a backlog is several batches, even in a tiny journal.
std::uint64_t Applier::batch_bytes(std::uint64_t backlog) const {
  const std::uint64_t most =
      std::min(journal_.ring().capacity() / 16, memory_.size() / Pipeline::kDepth);
  const std::uint64_t usual = std::clamp(most, kLeastBatchBytes, kMostBatchBytes);
  const auto is_early = [](const Watch& watch) { return Pipeline::is_early(*watch.observer); };
  if (std::ranges::none_of(watches_, is_early)) return std::max(usual, step_bytes_);
  return std::max(usual, std::min(backlog / Pipeline::kDepth, step_bytes_));
}

// At scheduled(), exactly. An observer that begins there has kept nothing of the records before.
bool Applier::is_image_awaited() const {
  return (!jobs_.empty() && jobs_.begin()->first == scheduled_) ||
         (std::ranges::count(watches_, scheduled_, &Watch::from) != 0 &&
          rule_holds("look-ahead-only-past-what-was-seen"));
}

void Applier::fill_pipeline(Lsn limit, std::ptrdiff_t records) {
  const bool was_behind = env_.clock.steady() < past_cache_until_;
  // It must not wait until the journal is pressed: by then the records have left memory.
  const std::uint64_t least_run = was_behind || is_pressed() ? step_bytes_ : 2 * step_bytes_;
  const std::uint64_t bytes = batch_bytes(limit - std::min(limit, applied()));
  while (pipeline_.size() < Pipeline::kDepth && scheduled_ < limit) {
    const bool is_ahead = pipeline_.size() != 0;
    if (is_ahead && is_image_awaited()) return;
    if (is_ahead && limit - scheduled_ < bytes / 2) return;  // It would cost a sync.
    const Lsn from = scheduled_;
    const std::uint64_t run = long_run_bytes(limit, is_copying() ? kMaxRecordPayload : least_run);
    if (run >= step_bytes_ / 2) copying_->set(kRush);
    std::shared_ptr<Batch> batch = schedule_batch(limit, std::max(run, bytes), records);
    pipeline_.push({std::move(batch), run != 0, zeroes_too_much(from, scheduled_)},
                   observers_before(scheduled_),
                   {journal_.record_after(from), journal_.record_after(scheduled_)});
  }
}

Route Applier::choose_route(const Pipeline::Entry& entry) const {
  const bool was_behind = env_.clock.steady() < past_cache_until_;
  const bool is_too_many = keeps_ready_ && entry.record_count > kMostCachedRecordsWhenReady;
  return was_behind || entry.has_long_runs || is_too_many ? Route::kPastCache : Route::kByCache;
}

void Applier::start_apply(Lsn limit, bool diverts) {
  fill_pipeline(limit, diverts ? kBatchRecords : batch_records_);
  const Pipeline::Entry& entry = pipeline_.front();
  diverts = diverts || (entry.zeroes_much && has_layer_to_divert_to());
  if (diverts && (!has_staging() || layers_.back().has_drained())) add_layer(true);
  is_drains_turn_ = true;
  // Staging that is not needed takes at most half of what the disk can spare.
  const std::uint64_t capacity = journal_.ring().capacity();
  const std::uint64_t least_free =
      (hurries_to_graft_ ? capacity / 4 : 2 * capacity + staged_bytes()) + step_bytes_;
  const auto took = std::make_shared<std::optional<Nanos>>();  // None if it was staged.
  auto work = [=, this, route = choose_route(entry),
               displaced = DisplacedByBatch(env_.disk, folder_)](const Stagings& layers,
                                                                 Image& image) mutable {
    // A layer that stayed empty may be gone by the time of another try.
    const bool tries = std::exchange(diverts, false);
    return pipeline_.step(image, [&](const Pipeline::Entry& first) -> Result<std::vector<Change>> {
      if (first.steps == 0) TRY(displaced.keep(*first.batch, *volumes_, layers));
      if (tries && env_.disk.free_bytes(folder_).value_or(0) >= least_free &&
          layers.back()->stage(first.unwritten())) {
        return std::vector<Change>();
      }
      const Nanos began = env_.clock.steady();
      const auto stops = apply_under(layers, *volumes_, first.unwritten(), route);
      TRY(stops);
      *took = env_.clock.steady() - began;
      return stops->empty() ? std::vector<Change>() : part_at(*stops, first.unwritten()).left;
    });
  };
  auto finish = [=, this, batch = entry.batch] {
    if (*took && diverts) {
      rush_->cancel();
      diverts_from_ = env_.clock.steady() + kRush;
    }
    const Pipeline::Entry& first = pipeline_.front();
    if (!first.left.empty()) {
      past_cache_until_ = env_.clock.steady() + kPastCacheTime;
      return;
    }
    if (*took) size_batches_after(first);
    if (*took && (batch->bytes() >= step_bytes_ / 2 || first.steps > 1)) {
      note_write_time(**took + (first.steps - 1) * Volumes::kStepTime, batch->bytes());
    }
    batch->advance(applied_);
    pipeline_.pop();
    if (Pipeline::keeps_room_of(*batch)) keeps_rooms_->set(kRush);
  };
  start({.work = std::move(work), .on_success = finish, .space_needed = entry.batch->bytes()});
}

// The journal gets its room back by whole batches, and the pipeline holds several.
void Applier::size_batches_after(const Pipeline::Entry& written) {
  if (written.steps > kStepsInBatch) {
    batch_records_ = written.record_count * kStepsInBatch / written.steps;
  } else if (written.steps == 1 && written.record_count >= batch_records_) {
    batch_records_ *= 2;
  }
  batch_records_ = std::clamp(batch_records_, kLeastBatchRecords, kBatchRecords);
}

void Applier::note_write_time(Nanos took, std::uint64_t bytes) {
  write_seconds_ = (write_seconds_ + to_seconds(took) / static_cast<double>(bytes)) / 2;
}

void Applier::start_spill() {
  if (!is_filling()) add_layer(false);
  if (layers_.size() > 1) rush_->set(kRush);
  const std::shared_ptr<Batch> batch = schedule_batch(spill_limit_, step_bytes_, kBatchRecords);
  const std::uint64_t bytes = scheduled_ - applied();
  start({.work = [this, batch, bytes, displaced = DisplacedByBatch(env_.disk, folder_)](
                     const Stagings& layers, Image&) mutable -> Status {
           // The reserve lets all that the journal holds be applied after a promotion.
           const std::uint64_t needed = bytes + journal_.ring().capacity();
           const auto free = env_.disk.free_bytes(folder_);
           TRY(free);
           if (*free < needed) {
             step_->space_needed = needed - *free;
             const auto filling = layers.end() - 1;
             const auto older =
                 std::find_if_not(layers.begin(), filling, std::mem_fn(&Staging::is_empty));
             if (older != filling && volumes_->fullness() < 1 &&
                 rule_holds("drain-for-a-spill-that-waits")) {
               TRY((*older)->drain_some(*volumes_, step_bytes_));
             }
             return std::unexpected(Error{"the disk has no room for staging", ENOSPC});
           }
           TRY(batch->load(journal_.ring()));
           TRY(displaced.keep(*batch, *volumes_, layers));
           TRY(layers.back()->stage(batch->changes()));
           batch->shrink();
           return {};
         },
         .on_success = [this, batch] { batch->advance(applied_); },
         .space_needed = bytes});
}

// Staging that cannot be loaded stops the store only once a commit or new records need it. Until
// then a promotion may drop it.
void Applier::start_load(bool is_needed) {
  const auto failure = std::make_shared<std::optional<Error>>();
  start({.work = [staging = layers_.back().staging, is_needed, failure](const Stagings&,
                                                                        Image&) -> Status {
           Status loaded = staging->load_some();
           if (loaded || env::is_shortage(loaded.error()) || is_needed) return loaded;
           *failure = loaded.error();
           return {};
         },
         .on_success =
             [this, failure] {
               if (!*failure) return;
               load_failed_at_ = journal_.head();
               is_index_damaged_ = (*failure)->code == 0 || (*failure)->code == ENOENT;
             },
         .space_needed = step_bytes_});
}

// The image takes all that is staged at once, so this is when observers see it.
void Applier::start_commit() {
  start({.work = [this, staging = layers_.back().staging, begin = filling_from(), end = scheduled_,
                  shown = VolumeOffset{}](const Stagings&, Image& image) mutable -> Status {
           for (Observers& observers = step_->observers; !observers.empty();) {
             const auto entries = staging->list(shown);
             TRY(entries);
             if (entries->empty()) break;
             std::vector<Record> records;
             for (std::uint64_t bytes = 0; const StagedEntry& entry : *entries) {
               bytes += entry.extent().length;
               if (bytes > kMostShownBytes && !records.empty()) break;
               const auto kind = entry.staged.is_zero() ? RecordKind::kZero : RecordKind::kWrite;
               records.push_back({begin, end, kind, entry.extent()});
             }
             // After a failure, those that come first see this slice again.
             Observers waiting = observers;
             TRY(show(waiting, image, *volumes_, records));
             shown = (*entries)[records.size() - 1].end();
             for (const Record& record : records) {
               if (record.kind == RecordKind::kWrite) shown_bytes_ += record.extent.length;
             }
           }
           return {};
         },
         .on_success =
             [this] {
               layers_.back().manifest.set_is_draining(true);
               layers_.back().manifest.clear_before();
               stack_images();
             },
         .space_needed = step_bytes_,
         .observers = observers_before(scheduled_)});
}

void Applier::start_drain() {
  is_drains_turn_ = false;
  auto work = [this, staging = next_to_drain(), most = drain_bytes_](const Stagings&, Image&) {
    // Only a whole step gives space back.
    const std::uint64_t spare = env_.disk.free_bytes(folder_).value_or(0) / 4;
    return staging->drain_some(*volumes_, std::clamp(spare, step_bytes_, most));
  };
  auto size_the_next = [this, began = env_.clock.steady()] {
    const Nanos took = env_.clock.steady() - began;
    drains_share_at_ = began + kDrainsShare * took;
    if (took < kDrainStepTime) drain_bytes_ *= 2;
    if (took > 2 * kDrainStepTime) drain_bytes_ /= 2;
    const std::uint64_t most = std::min(journal_.ring().capacity() / 2, kMostDrainBytes);
    drain_bytes_ = std::max(std::min(drain_bytes_, most), step_bytes_);
  };
  start({.work = std::move(work), .on_success = size_the_next, .space_needed = step_bytes_});
}

void Applier::start(Step step) {
  step_ = std::make_unique<Step>(std::move(step));
  run_step();
}

void Applier::run_step() {
  const auto is_observer = [&](const std::shared_ptr<ApplyObserver>& observer) {
    return std::ranges::count(watches_, observer, &Watch::observer) != 0;
  };
  std::erase_if(step_->observers, std::not_fn(is_observer));
  pipeline_.keep_only(is_observer);
  is_running_ = true;
  worker_.compute(
      [&step = *step_, layers = stagings(), image = image_] {
        Status status = step.work(layers, *image);
        for (const auto& layer : layers) {
          step.contents[layer.get()] = {layer->data_bytes(), layer->is_empty()};
        }
        return status;
      },
      [this](const Status& status) { finish_step(status); });
}

void Applier::finish_step(const Status& status) {
  if (host_.is_halted()) return;
  is_running_ = false;
  std::uint64_t committed_bytes = 0;
  for (Layer& layer : layers_) {
    const Content now = step_->contents[layer.staging.get()];
    if (layer.manifest.is_draining() && now.bytes < layer.content.bytes) {
      drained_bytes_ += layer.content.bytes - now.bytes;
    }
    layer.content = now;
    if (layer.manifest.is_draining()) committed_bytes += now.bytes;
  }
  growth_.note(committed_bytes, env_.clock.steady());
  const int code = status ? 0 : status.error().code;
  space_wanted_ = code == ENOSPC ? step_->space_needed : 0;
  if (status) {
    volumes_->note_work();
    std::exchange(step_, nullptr)->on_success();
  } else if (env::is_shortage(status.error()) || code == EAGAIN) {
    host_.note_delay(status.error());
    step_->work_at_failure = work_done();
    retry_->set(kRetryPause);
  } else {
    host_.halt(status.error());
  }
  host_.wake();
}

void Applier::take_snapshot(const pb::IntentPlace& durable, Callback<Result<Snapshot>> done) {
  CHECK(!is_running_);
  drained_bytes_ = 0;
  Observers observers;
  for (const Watch& watch : watches_) observers.push_back(watch.observer);
  Snapshot snapshot{applied_};
  for (const Layer& layer : layers_) {
    if (layer.has_drained()) {
      snapshot.drained.push_back(layer.staging);
    } else {
      snapshot.layers.push_back({layer.staging, layer.manifest});
    }
  }
  worker_.compute(
      [this, durable, observers = std::move(observers),
       snapshot = std::move(snapshot)]() mutable -> Result<Snapshot> {
        TRY(volumes_->write_pieces());
        for (const auto& observer : observers) {
          TRY(as_passing(observer->before_checkpoint(Lsn{snapshot.point.lsn()})));
        }
        for (Snapshot::Layer& layer : snapshot.layers) {
          auto taken = layer.staging->snapshot();
          TRY(taken);
          *layer.manifest.mutable_index() = taken->index;
          layer.taken = std::move(*taken);
        }
        snapshot.volumes = volumes_->take_snapshot(durable);
        return std::move(snapshot);
      },
      std::move(done));
}

void Applier::forget_drained(const Stagings& drained) {
  std::erase_if(
      layers_, [&](const Layer& layer) { return std::ranges::count(drained, layer.staging) != 0; });
  stack_images();
}

std::optional<pb::Point> Applier::droppable_from() const {
  return is_filling() ? std::optional(layers_.back().manifest.before()) : std::nullopt;
}

std::shared_ptr<Staging> Applier::drop_filling() {
  CHECK(is_filling() && !is_running_);
  step_.reset();
  space_wanted_ = 0;
  applied_ = layers_.back().manifest.before();
  scheduled_ = applied();
  load_failed_at_.reset();
  std::shared_ptr<Staging> dropped = std::move(layers_.back().staging);
  layers_.pop_back();
  stack_images();
  return dropped;
}

void Applier::truncate(Lsn lsn) {
  may_divert_ = false;
  rush_->cancel();
  for (Lsn* mark : {&apply_limit_, &offered_spill_, &awaited_spill_, &spill_limit_}) {
    *mark = std::min(*mark, lsn);
  }
  for (Watch& watch : watches_) watch.from = std::min(watch.from, lsn);
  for (auto late = jobs_.upper_bound(lsn); late != jobs_.end(); late = jobs_.upper_bound(lsn)) {
    jobs_.emplace(lsn, std::move(jobs_.extract(late).mapped()));
  }
}

}  // namespace tidemark::store
