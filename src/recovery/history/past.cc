#include "history/past.h"

namespace tidemark::history {
namespace {

constexpr Nanos kTendInterval = 250ms;
constexpr Nanos kLongestSave = 1s;
constexpr std::uint64_t kMostLayerBytes = 256 * kMiB;
constexpr int kStepsInJob = 8;  // Whoever closes the store waits for a job.

}  // namespace

Past::Past(env::Env env, store::Store& store, const undo::UndoFolder& folder, undo::Recovered found,
           std::uint64_t grafted_at)
    : env_(env),
      store_(store),
      log_(std::make_shared<undo::UndoLog>(folder, found.spans, found.next_layer, grafted_at)),
      recorded_from_(found.newest ? log_->lsn_of(found.newest->header()) : Lsn{}),
      recorder_(std::make_shared<undo::Recorder>(
          log_, store.id(), std::min(store.capacity(), kMostLayerBytes), std::move(found.newest))),
      tidier_(std::make_shared<undo::Tidier>(log_, std::move(found.unswept))),
      timer_(env.loop.timer([this] { tend(); })) {
  if (!found.spans.empty()) observe();
  if (found.next_layer > 1) timer_->set(kTendInterval);
}

Past::~Past() {
  if (is_observing_) store_.remove_observer(recorder_);
}

void Past::observe() {
  if (!std::exchange(is_observing_, true)) store_.add_observer(recorder_, earliest());
  if (!timer_->is_set()) timer_->set(kTendInterval);
}

undo::Held Past::hold(Lsn lsn, undo::Hold::Terms terms, proto::LayerHeader label,
                      Callback<Status> on_begun) {
  observe();
  // A view gets its layer with the first change. Its job only makes a step end there.
  const auto recorder = terms.kind == undo::Hold::Kind::kView ? nullptr : recorder_;
  undo::Held hold = log_->hold(lsn, std::move(terms), std::move(label));
  const auto reached = std::make_shared<Status>();
  store_.run_at(
      std::max(lsn, store_.scheduled()),
      [=](store::Image&) { *reached = recorder ? recorder->reach(lsn) : Status{}; },
      lifetime_.guard([hold, reached, on_begun = std::move(on_begun)]() mutable {
        if (on_begun) on_begun(*reached ? hold->health() : *reached);
      }));
  return hold;
}

void Past::limit_saves() {
  const Nanos now = env_.clock.steady();
  if (std::exchange(applied_, store_.applied()) == store_.applied() && recorder_->saving()) {
    if (now - applied_since_ < kLongestSave) return;
    recorder_->interrupt();
  }
  applied_since_ = now;
}

void Past::tend() {
  const std::uint64_t version = log_->version();
  if (settled_version_ != version && !std::exchange(is_settling_, true)) {
    const auto settled = std::make_shared<Status>();
    store_.run_between_steps(
        [settled, recorder = recorder_](store::Image&) { *settled = recorder->reach({}); },
        lifetime_.guard([this, settled, version] {
          is_settling_ = false;
          tried_version_ = version;
          if (*settled) settled_version_ = version;
          tidy();
        }));
  }
  tidy();
  const bool is_at_rest = settled_version_ == version && tidied_version_ == version;
  if (!is_at_rest || log_->has_holds()) return timer_->set(kTendInterval);
  if (std::exchange(is_observing_, false)) store_.remove_observer(recorder_);
}

void Past::tidy() {
  if (tidied_version_ == log_->version() || std::exchange(is_stepping_, true)) return;
  if (!worker_) worker_ = env_.loop.worker("tidy", env::Priority::kLeisurely);
  auto work = [tidier = tidier_, only_frees = is_pressed_] {
    auto tidied = tidier->step(only_frees);
    for (int steps = 1; steps < kStepsInJob && tidied && !*tidied; ++steps) {
      tidied = tidier->step(only_frees);
    }
    return tidied;
  };
  worker_->compute(work, [this](const Result<std::optional<std::uint64_t>>& tidied) {
    is_stepping_ = false;
    has_failed_ = !tidied;
    if (log_->spans(0, damaged_before_).empty()) damage_.clear();
    if (!tidied && !undo::is_disk_error(tidied)) {
      damage_ = tidied.error().message;
      damaged_before_ = log_->contents().next_layer;
    }
    if (!tidied) return;
    tidied_version_ = tidied->value_or(tidied_version_);
    tidy();
  });
}

}  // namespace tidemark::history
