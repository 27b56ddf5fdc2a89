#include "cut/trial.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

constexpr std::size_t kExchanges = 12;

// The slower ones met the leader's own work, which would go to the candidate with the cuts.
Nanos lower_quartile(std::vector<Nanos> times) {
  std::ranges::sort(times);
  return std::max(times[times.size() / 4], 0ns);
}

}  // namespace

void Trial::add_of_leader(const Exchange& exchange) {
  if (lacks_of_leader()) to_leader_.push_back(exchange.round_trip());
}

std::optional<wire::TrialResult> Trial::add_of_candidate(const Exchange& exchange) {
  bound_.add(exchange);
  if (is_over_) return std::nullopt;
  to_candidate_.push_back(exchange.round_trip());
  if (to_leader_.size() < kExchanges) return std::nullopt;
  is_over_ = true;
  wire::TrialResult result;
  result.set_to_leader(lower_quartile(to_leader_).count());
  result.set_to_candidate(lower_quartile(to_candidate_).count());
  return result;
}

}  // namespace tidemark::cut
