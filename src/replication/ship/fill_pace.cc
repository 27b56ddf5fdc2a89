#include "ship/fill_pace.h"

#include <algorithm>

namespace tidemark::ship {
namespace {

constexpr int kGapPerWait = 4;
constexpr int kMeanOfBatches = 16;
constexpr Nanos kPeriod = 30s;  // Holes and cached data are quicker than what follows them.

}  // namespace

FillPace::FillPace(env::Env env, Callback<> on_due)
    : clock_(env.clock),
      period_start_(env.clock.steady()),
      timer_(env.loop.timer(std::move(on_due))) {}

Nanos FillPace::gap() const { return std::clamp(kGapPerWait * waited_, kNarrowestGap, kWidestGap); }

bool FillPace::begin() {
  if (open_.size() >= kMostOpen) return false;
  const Nanos now = clock_.steady();
  if (now < due_) {
    if (!timer_->is_set()) timer_->set(due_ - now);
    return false;
  }
  due_ = now + gap();
  open_.push_back({now});
  return true;
}

void FillPace::on_read(std::uint64_t number) {
  std::ranges::find(open_, UINT64_MAX, &Open::number)->number = number;
}

void FillPace::on_confirmed(std::uint64_t batches) {
  const Nanos now = clock_.steady();
  for (; !open_.empty() && open_.front().number <= batches; open_.pop_front()) {
    add_time(now - open_.front().begun_at, now);
  }
}

void FillPace::add_time(Nanos took, Nanos now) {
  if (now - period_start_ >= kPeriod) {
    period_start_ = now;
    quickest_before_ = std::exchange(quickest_, took);
  }
  quickest_ = std::min(quickest_, took);
  const Nanos wait = took - std::min(quickest_, quickest_before_);
  waited_ += (std::min(wait, kWidestGap) - waited_) / kMeanOfBatches;
}

}  // namespace tidemark::ship
