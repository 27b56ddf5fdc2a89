// The takeover leader's judgement of an owner that has gone silent with its channels open.
//
// A seal is always safe, but a needless one holds writes up. So every neighbour in the key must
// miss the owner, and it must leave a probe unanswered. Nobody counts a stall of its own.
#include <algorithm>

#include "base/rules.h"
#include "site/stalls.h"
#include "takeover/takeover_leader.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kTick = 25ms;  // While an owner is silent.
constexpr Nanos kTimeToAnswer = 350ms;
}  // namespace

void TakeoverLeader::note_silences(const mirror::proto::Report& report, Nanos heard_at) {
  for (const auto& [tail, lasted] : report.silent_for_ns()) {
    silent_since_[tail] = heard_at - std::clamp<Nanos>(Nanos(lasted), 0s, 24h);
  }
}

std::optional<Nanos> TakeoverLeader::silent_since(const Case& state) const {
  std::optional<Nanos> since;
  for (const mirror::proto::TailName& tail : state.key.shard_key.tails()) {
    const auto silence = silent_since_.find(tail.id());
    if (silence == silent_since_.end()) return std::nullopt;
    since = std::max(since, std::optional(silence->second));
  }
  return since;
}

bool TakeoverLeader::is_silent_for_too_long(const Case& state) const {
  const std::optional<Nanos> since = silent_since(state);
  return since && state.key.shard_key.has_heir_terms() &&
         env_.clock.steady() - *since >= longest_silence(group_.move_after);
}

Nanos TakeoverLeader::last_sign_of(const Case& absent) const {
  return std::max(silent_since(absent).value_or(*absent.absent_since), absent.reported_at);
}

void TakeoverLeader::probe_the_silent() {
  const Nanos now = env_.clock.steady();
  const bool has_stalled =
      now - std::exchange(probes_seen_at_, now) > kTick + site::Stalls::kStall &&
      rule_holds("a-stalled-leader-probes-again");
  for (auto& [caller, heard] : reports_) {
    bool is_silent = false;
    bool is_overdue = false;
    for (const std::string& shard : heard.report.present()) {
      const auto state = cases_.find(shard);
      if (state == cases_.end() || !state->second.key.shard_key.has_heir_terms()) continue;
      is_silent |= silent_since(state->second).has_value();
      is_overdue |= is_silent_for_too_long(state->second);
    }
    if (!is_silent || !heard.report.answers_probes()) continue;
    probe_timer_->set(kTick);
    if (!heard.probed_at) callers_.send(caller, {});
    if (!heard.probed_at || has_stalled) heard.probed_at = now;
    if (is_overdue && now - *heard.probed_at >= kTimeToAnswer) {
      callers_.drop(reports_.extract(caller).key());  // If it wakes, it calls again.
      return gather_reports(false);
    }
  }
}

}  // namespace tidemark::takeover
