#include "ship/effort.h"

#include <array>

namespace tidemark::ship {
namespace {

// Each costs at most three times the one before, so a step up from kSpare never reaches kBusy.
constexpr std::array kLevels{-20, -5, 1, 3, 5};
constexpr std::size_t kUsualStep = 2;
constexpr double kSpare = 0.25;
constexpr double kBusy = 0.8;
constexpr Nanos kPeriod = 1s;  // A change of level empties the window.
// A short backlog is as likely to come from a lack of CPU, which working harder would prolong.
constexpr int kPeriodsBeforeHarder = 5;

}  // namespace

Effort::Effort(Nanos now) : step_(kUsualStep), period_start_(now) {}

void Effort::add_work(Nanos took, bool is_behind, Nanos now) {
  worked_ += took;
  if (now - period_start_ < kPeriod) return;
  const double busy = to_seconds(worked_) / to_seconds(now - period_start_);
  worked_ = 0ns;
  period_start_ = now;
  periods_behind_ = is_behind ? std::min(periods_behind_ + 1, kPeriodsBeforeHarder) : 0;

  const std::size_t lightest = is_behind ? 0 : kUsualStep;
  const std::size_t hardest =
      periods_behind_ == kPeriodsBeforeHarder ? kLevels.size() - 1 : kUsualStep;
  if (step_ > hardest || (busy > kBusy && step_ > lightest)) {
    --step_;
  } else if (busy < kSpare && step_ < hardest) {
    ++step_;
  }
}

int Effort::zstd_level() const { return kLevels.at(step_); }

}  // namespace tidemark::ship
