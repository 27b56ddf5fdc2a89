// The takeover leader's part in a handover: when one is due, and what it waits for.
#include "base/rules.h"
#include "takeover/takeover_leader.h"

namespace tidemark::takeover {
namespace {
constexpr Nanos kTick = 25ms;     // While one is due, or nearly.
constexpr Nanos kNearlyDue = 1s;  // The leader looks more often than this while a node is away.
// After a longer one this node was frozen, and what a seal's peers last said is out of date.
constexpr Nanos kLongestGap = 1s;
constexpr Nanos kTimeToAskPeers = 600ms;
}  // namespace

std::optional<Nanos> TakeoverLeader::due_in(const Case& absent) const {
  const mirror::ShardKey& key = absent.key.shard_key;
  if (!why_not_unasked(key, group_.move_after, env_.clock.wall()).empty()) return std::nullopt;
  const Nanos due_at = key.state() == mirror::ShardKey::HANDING_OVER
                           ? absent.key_since + std::max(*group_.move_after, kLongestMove)
                           : last_sign_of(absent) + *group_.move_after;
  return std::max(due_at - env_.clock.steady(), 0ns);
}

bool TakeoverLeader::is_asked_for(const Case& absent) const {
  return absent.key.shard_key.cause() == mirror::ShardKey::MOVE ||
         env_.clock.steady() < absent.ordered_until;
}

bool TakeoverLeader::is_due(const Case& absent) const {
  return absent.absent_since && mirror::is_sealed(absent.key.shard_key) &&
         absent.key.shard_key.has_heir_terms() && (is_asked_for(absent) || due_in(absent) == 0ns);
}

std::string TakeoverLeader::own_obstacle_of(const std::string& shard) const {
  const Case& state = cases_.at(shard);
  if (!state.absent_since) return "its node serves it";
  if (state.stand_in) return obstacle_to_handover(state.key.shard_key, state.stand_in->estate());
  const std::string why = obstacle_of(shard, state);
  return why.empty() ? "the takeover has not finished" : why;
}

std::string TakeoverLeader::obstacle_to_moving(const std::string& shard) const {
  std::string why = own_obstacle_of(shard);
  for (const std::string& other : group_.shards.at(shard).companions) {
    // An order reaches a node that serves one too.
    if (!why.empty() || other == shard || !cases_.at(other).absent_since) continue;
    why = own_obstacle_of(other);
    if (!why.empty()) why = fmt::format("it shares a database with {}, and {}", other, why);
  }
  return why;
}

std::string TakeoverLeader::companion_that_stays(const std::string& shard) const {
  for (const std::string& other : group_.shards.at(shard).companions) {
    if (!is_due(cases_.at(other))) return other;
  }
  return "";
}

void TakeoverLeader::hand_over() {
  auto is_leased = [this](const std::string& shard) {
    const Case& state = cases_.at(shard);
    return env_.clock.steady() - state.key_since < lease_after(state.key.shard_key);
  };
  const Nanos now = env_.clock.steady();
  const Nanos last = std::exchange(handovers_seen_at_, now);
  for (auto& [shard, state] : cases_) {
    const Nanos left = state.absent_since ? due_in(state).value_or(0ns) : 0ns;
    if (left > 0ns && left < kNearlyDue) handover_timer_->set(kTick);
    if (!is_due(state)) continue;
    handover_timer_->set(kTick);
    if (now - std::max(last, state.key_since) > kLongestGap &&
        rule_holds("ask-again-after-a-freeze")) {
      handovers_held_until_ = now + kTimeToAskPeers;
    }
    if (now < handovers_held_until_) continue;
    const StandIn::Shard& configured = group_.shards.at(shard);
    if (state.is_writing || !companion_that_stays(shard).empty() ||
        !obstacle_to_moving(shard).empty() || is_leased(shard) ||
        std::ranges::any_of(configured.companions, is_leased)) {
      continue;
    }
    const mirror::ShardKey& seal = state.key.shard_key;
    write(shard, state,
          handed_over(seal, configured.owner, is_asked_for(state), env_.clock.wall()));
  }
}

std::optional<Prospect> TakeoverLeader::prospect_of(const std::string& shard) const {
  const Case& state = cases_.at(shard);
  if (!state.absent_since) return std::nullopt;
  const mirror::ShardKey& key = state.key.shard_key;
  const bool is_fresh = env_.clock.steady() - state.key_since < kLongestMove;
  if (key.state() == mirror::ShardKey::HANDING_OVER && is_fresh) {
    return Prospect{key.owner().node() + " has yet to serve it", true};
  }
  Prospect prospect{.obstacle = obstacle_to_moving(shard),
                    .why_not_unasked = why_not_unasked(key, group_.move_after, env_.clock.wall()),
                    .due_in = due_in(state)};
  if (key.state() == mirror::ShardKey::HANDING_OVER && !prospect.obstacle.empty()) {
    prospect.obstacle = fmt::format("{} has yet to serve it, and it cannot go back to {}: {}",
                                    key.owner().node(), key.heir_terms().heir(), prospect.obstacle);
  }
  if (!is_due(state)) return prospect;
  const std::string staying = companion_that_stays(shard);
  if (!staying.empty()) {
    prospect.why_not_unasked = "it shares a database with " + staying + ", which stays";
    prospect.due_in.reset();
  }
  prospect.is_handing_over =
      (prospect.obstacle.empty() && staying.empty()) || (is_asked_for(state) && is_fresh);
  return prospect;
}

void TakeoverLeader::order_handover(const std::string& shard) {
  cases_.at(shard).ordered_until = env_.clock.steady() + kLongestMove;
  handover_timer_->set(0ns);
}

}  // namespace tidemark::takeover
