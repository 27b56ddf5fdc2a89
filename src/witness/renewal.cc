#include "witness/renewal.h"

namespace tidemark::witness {
namespace {
constexpr Nanos kShortlyBefore = 2s;
constexpr Nanos kAbandonedAfter = 20s;
}  // namespace

Tenure Renewal::renew(Tenure tenure, const Request& request) {
  const bool has_risen =
      last_ && last_->count != tenure.renewals() && request.asked_at - last_->at < kShortlyBefore;
  // Many nodes may contend to enrol. The losers take their leases, and enrol next time.
  const bool has_lost_a_swap = last_ && last_->at == request.asked_at;
  note(tenure, request.asked_at);
  bool must_rise = request.wants_lease && !has_risen;
  for (const auto& [node, config] : request.bound) {
    // With serial zero a node runs on its own file, which may differ at its next start.
    const bool stays_bound = config != 0 && config >= tenure.least_config();
    if (has_lost_a_swap || !stays_bound || std::ranges::count(tenure.bound(), node) > 0) continue;
    tenure.add_bound(node);
    must_rise = true;
  }
  if (must_rise) tenure.set_renewals(tenure.renewals() + 1);
  return tenure;
}

// This is safe at any time, since a promotion goes on only from a refusal that was never broken.
Tenure Renewal::outlast(Tenure tenure, Nanos now) {
  if (tenure.refusal() == 0) return tenure;
  const std::uint64_t name = tenure.refusal() + tenure.refusers();
  if (!refused_ || refused_->count != name) refused_ = {name, now};
  if (now - refused_->at >= kAbandonedAfter) tenure.clear_refusal();
  return tenure;
}

Nanos renewal_interval(bool is_urgent, std::uint64_t random) {
  const Nanos longest = is_urgent ? 300ms : 1s;
  return longest - Nanos(random % (longest / 3).count());
}

}  // namespace tidemark::witness
