#include "cut/budget.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

constexpr Nanos kMostAdded = 1ms;
constexpr double kWholeShare = 0.008;  // The rest of the 1% is slack.
constexpr double kMirrorsShare = 0.005;

constexpr Nanos kFirstRehearsal = 200ms;
constexpr Nanos kLaterRehearsal = 3s;
constexpr double kMostSlowInRehearsal = 8;  // Beyond the share.
// Going alone has its price too, so a neighbour's hiccup must not end the mirrors.
constexpr double kLeastOverdraft = 30;
constexpr Nanos kHiccup = 20ms;
constexpr Nanos kFirstRest = 10s;
constexpr Nanos kLongestRest = 10min;

}  // namespace

double share_for_holds(double slowed_by_mirrors) {
  return kWholeShare - std::min(slowed_by_mirrors, kMirrorsShare);
}

void Budget::note_hold(Nanos length) {
  if (usual_mirror_wait_ + length > kMostAdded) ++spending_.slowed_by_holds;
}

void Budget::note_mirror_wait(Nanos wait, bool is_felt, Nanos now) {
  const int slow = wait > kMostAdded ? 1 : 0;
  usual_gap_ += (std::min<Nanos>(now - std::exchange(last_write_, now), 1s) - usual_gap_) / 64;
  if (is_felt) {
    spending_.slowed_by_mirrors += slow;
    if (slow == 0) usual_mirror_wait_ += (wait - usual_mirror_wait_) / 64;
  }
  if (fit_since_) {
    overdraft_ = std::max(overdraft_ + slow - kMirrorsShare, 0.0);
    const double in_a_hiccup = to_seconds(kHiccup) / to_seconds(std::max<Nanos>(usual_gap_, 10us));
    if (overdraft_ > kLeastOverdraft + in_a_hiccup) rest(now);
  } else if (rehearsal_) {
    ++rehearsal_->writes;
    rehearsal_->slow += slow;
    if (rehearsal_->slow > kMostSlowInRehearsal + rehearsal_->writes * kMirrorsShare / 2) rest(now);
  }
}

void Budget::note_mirrors_running(Nanos now) {
  if (mirrors(now) != Mirrors::kRehearsing) return;
  if (!rehearsal_) rehearsal_ = Rehearsal{now};
  const Nanos length = last_rest_ == 0ns ? kFirstRehearsal : kLaterRehearsal;
  if (now - rehearsal_->began < length) return;
  if (rehearsal_->slow > rehearsal_->writes * kMirrorsShare / 2) return;
  rehearsal_.reset();
  fit_since_ = now;
  overdraft_ = 0;
}

void Budget::rest(Nanos now) {
  const bool fitted_for_long = fit_since_ && now - *fit_since_ > kLongestRest;
  last_rest_ = fitted_for_long ? kFirstRest : std::clamp(2 * last_rest_, kFirstRest, kLongestRest);
  rests_until_ = now + last_rest_ + Nanos(seed_ % last_rest_.count());
  fit_since_.reset();
  rehearsal_.reset();
  usual_mirror_wait_ = {};
}

Budget::Mirrors Budget::mirrors(Nanos now) const {
  if (fit_since_) return Mirrors::kFit;
  return now < rests_until_ ? Mirrors::kResting : Mirrors::kRehearsing;
}

}  // namespace tidemark::cut
