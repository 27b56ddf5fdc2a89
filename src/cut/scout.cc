#include "cut/scout.h"

#include <algorithm>
#include <cmath>

#include "cut/protocol.h"

namespace tidemark::cut {
namespace {

constexpr Nanos kFirstRest = 2s;
constexpr Nanos kLeastRest = 20s;  // Leaves time for a patient cut.
constexpr Nanos kLongestRest = 1h;
constexpr Nanos kTrialLength = 2s;  // After the last member has dialled.
constexpr double kLeastGain = 0.08;
constexpr double kNoiseOfOneResult = 0.3;

}  // namespace

Scout::Scout(Nanos now, bool is_deputy)
    : last_began_(now), rest_(is_deputy ? kLeastRest : kFirstRest), last_bound_(kWideBound) {}

bool Scout::wants_trial(Nanos now, Nanos median_bound) const {
  if (!candidate_.empty() || median_bound <= kWideBound) return false;
  const bool has_grown = median_bound - last_bound_ > last_bound_ / 4;
  return now - last_began_ >= (has_grown ? std::min(rest_, kLeastRest) : rest_);
}

void Scout::begin(Nanos now, Nanos median_bound, std::string candidate,
                  std::set<std::string> members) {
  last_began_ = now;
  rest_ = std::clamp(2 * rest_, kLeastRest, kLongestRest);
  last_bound_ = median_bound;
  candidate_ = std::move(candidate);
  awaited_ = std::move(members);
  deadline_ = now + dial_spread(awaited_.size()) + kTrialLength;
  results_ = 0;
  seconds_to_leader_ = seconds_to_candidate_ = 0;
}

void Scout::add_result(const std::string& member, const std::optional<wire::TrialResult>& result) {
  if (awaited_.erase(member) == 0 || !result) return;
  ++results_;
  seconds_to_leader_ += to_seconds(Nanos{result->to_leader()});
  seconds_to_candidate_ += to_seconds(Nanos{result->to_candidate()});
}

bool Scout::has_won() const {
  if (candidate_.empty() || !awaited_.empty() || results_ == 0) return false;
  const double needed = std::max(kLeastGain, kNoiseOfOneResult / std::sqrt(results_));
  return seconds_to_candidate_ < (1 - needed) * seconds_to_leader_;
}

bool Scout::has_lost(Nanos now) const {
  return !candidate_.empty() && !has_won() && (awaited_.empty() || now >= deadline_);
}

std::string Scout::findings() const {
  if (!awaited_.empty() || results_ == 0)
    return fmt::format("not every node could time {}", candidate_);
  return fmt::format("a round trip takes {:.2f} ms to this node and {:.2f} ms to {}",
                     1e3 * seconds_to_leader_ / results_, 1e3 * seconds_to_candidate_ / results_,
                     candidate_);
}

}  // namespace tidemark::cut
