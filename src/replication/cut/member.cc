#include "cut/member.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::cut {
namespace {

constexpr int kExchangesBeforeClaim = 4;
constexpr Nanos kShortestProbeGap = 10ms;
constexpr int kProbeGapInSpreads = 48;  // More probes would queue at the leader, and widen bounds.
constexpr int kFarProbesPerRoundTrip = 8;  // Two in the room before a cut.
constexpr Nanos kDelayAfterRefusal = 1s;
constexpr Nanos kWakeDelay = 2ms;  // Lets the write land, and bounds the cost of a read-only load.

// The one with the slow network may be the leader, and the sound one must not pause.
bool is_far_of_two(const ClockBound& bound, const Options& options) {
  return options.site_nodes.size() == 2 && bound.is_far() &&
         bound.least_round_trip() > kWidestNearBound;
}

}  // namespace

Member::Member(env::Env env, const Options& options)
    : env_(env),
      options_(options),
      timeline_(env, options,
                {.on_gates_changed = [this] { claim(); },
                 .on_check_due = [this] { probe(); },
                 .on_verdicts = [this] { send_verdicts(); },
                 .on_request = [this] { wake_timer_->set(kWakeDelay); }}),
      leader_(env, kService, {},
              {.on_dial = [this] { greet(); },
               .on_message = [this](const env::Message& message) { on_message(message); },
               .on_close = [this](const Error&) { reset(); }}),
      probe_timer_(env.loop.timer([this] { probe(); })),
      wake_timer_(env.loop.timer([this] { wake_leader_on_write(); })) {}

void Member::follow(const std::string& leader) {
  if (leader == leader_.node()) return;
  leader_.aim_at(leader);
  reset();
}

void Member::greet() {
  wire::ToLeader message;
  message.mutable_hello()->set_version(kVersion);
  message.mutable_hello()->set_epoch(options_.epoch);
  send(message);
}

void Member::reset() {
  term_.reset();
  probes_.clear();
  first_exchanges_ = 0;
  is_repeating_ = false;
  leader_is_idle_ = false;
  probe_timer_->cancel();
  timeline_.abandon();
}

void Member::give_up(const std::string& reason) {
  if (std::exchange(logged_reason_, reason) != reason) {
    env_.log.error("cannot take part in the cuts of {}: {}", leader_.node(), reason);
  }
  leader_.redial(kDelayAfterRefusal);
  reset();
}

void Member::on_message(const env::Message& message) {
  const Nanos received = message.arrived.value_or(env_.clock.steady());
  heard_at_ = received;
  const auto news = parse_to_member(message.head);
  if (!news) return give_up(news.error().message);
  if (!news->refusal().empty()) return give_up(news->refusal());
  if (news->has_term() == term_.has_value() || (news->has_echo() && probes_.empty())) {
    return give_up("the leader sent a message out of turn");
  }
  if (!term_) {
    term_ = Term{news->term()};
    logged_reason_.clear();
    return probe_timer_->set(draw_up_to(env_.loop, probe_spread(options_.site_nodes.size())));
  }
  take_news(*news, received);
}

void Member::take_news(const wire::ToMember& news, Nanos received) {
  std::optional<Exchange> exchange;
  if (news.has_echo()) {
    const Probe probe = probes_.front();
    probes_.pop_front();
    claims_heard_ = probe.claims;
    exchange = {probe.sent, Nanos{news.echo().time()}, received, Nanos{news.echo().turnaround()},
                probe.sent_at_boot};
  }
  // Until the leader knows which shards are here, it may give the same numbers to a rival for one.
  if (claims_heard_ == claims_ || !rule_holds("no-number-before-the-claim-is-heard")) {
    for (const auto& outcome : news.outcomes()) {
      timeline_.decide(Nanos{outcome.time()}, outcome.number());
    }
  }
  if (exchange) timeline_.add_exchange(*exchange);
  if (news.has_grid()) {
    Grid grid = from_wire(news.grid());
    if (is_far_of_two(timeline_.bound(), options_) && !own_network_.is_slow()) grid.patient.reset();
    timeline_.follow(*term_, grid, news.grid().voids_earlier());
  }
  timeline_.complete();
  if (!term_) return;  // A gate's event may change the leader.
  if (!std::exchange(leader_is_idle_, news.idle())) wake_leader_on_write();
  if (exchange) plan_next_probe(*exchange, Nanos{news.echo().check_gap()});
}

void Member::plan_next_probe(const Exchange& last, Nanos check_gap) {
  if (first_exchanges_ < kExchangesBeforeClaim) {
    ++first_exchanges_;
    claim();
  }
  if (first_exchanges_ < kExchangesBeforeClaim) return probe();
  if (timeline_.bound().is_far()) return probe_timer_->is_set() ? void() : probe();
  is_repeating_ = timeline_.needs_check();
  if (!is_repeating_) return probe_timer_->set(probe_gap());
  // The time that this exchange spent in queues is added, so a slower leader gets fewer.
  const Nanos round_trip = last.received - last.sent;
  const Nanos queued = std::max(round_trip - timeline_.bound().least_round_trip(), 0ns);
  const Nanos gap = std::min(check_gap + queued, kLongestProbeGap);
  const Nanos delay = gap / 2 + draw_up_to(env_.loop, gap) - round_trip;
  delay > 0ns ? probe_timer_->set(delay) : probe();
}

// A wide bound has no room for the drift allowance of old exchanges, so it is kept fresh.
Nanos Member::probe_gap() const {
  if (leader_is_idle_) return kLongestProbeGap;
  if (timeline_.bound().width(env_.clock.steady()) < kWideBound) return kLongestProbeGap;
  return std::clamp(kProbeGapInSpreads * probe_spread(options_.site_nodes.size()),
                    kShortestProbeGap, kLongestProbeGap);
}

void Member::probe() {
  const ClockBound& bound = timeline_.bound();
  const bool is_far = bound.is_far();
  // The next echo decides whether another is needed.
  if (std::ssize(probes_) >= (is_far ? 4 * kFarProbesPerRoundTrip : 1)) return;
  is_far ? probe_timer_->set(bound.least_round_trip() / kFarProbesPerRoundTrip)
         : probe_timer_->cancel();
  wire::ToLeader message;
  const Nanos width = bound.width(env_.clock.steady()).value_or(0ns);
  if (width > 0ns && leader_.node() != options_.node) last_width_ = width;
  if (is_far_of_two(bound, options_)) own_network_.note_far_peer(bound.least_round_trip());
  const bool is_waited_for = is_far && (!is_far_of_two(bound, options_) || own_network_.is_slow());
  message.mutable_probe()->set_bound_width(
      std::clamp(width, 0ns, is_waited_for ? Nanos::max() : kWidestNearBound).count());
  message.mutable_probe()->set_is_repeat(is_repeating_);
  message.mutable_probe()->set_lateness(timeline_.lateness().count());
  add_verdicts(*message.mutable_probe()->mutable_verdicts(), message);
  const Nanos boot = env_.clock.boot();
  probes_.push_back({env_.clock.steady(), boot, claims_});
  send(message);
}

void Member::claim() {
  if (first_exchanges_ < kExchangesBeforeClaim) return;
  wire::ToLeader message;
  wire::Claim& claim = *message.mutable_claim();
  for (const std::uint32_t shard : timeline_.shards()) claim.add_shards(names_[shard]);
  claim.set_highest_number(timeline_.highest_number());
  ++claims_;
  send(message);
}

void Member::add_verdicts(wire::Verdicts& sent, wire::ToLeader& message) {
  const Timeline::Verdicts verdicts = timeline_.take_verdicts();
  for (const Nanos time : verdicts.vouched) sent.add_vouched(time.count());
  for (const Nanos time : verdicts.declined) sent.add_declined(time.count());
  sent.set_highest_number(timeline_.highest_number());
  const Spending spending = timeline_.budget().take_spending();
  sent.mutable_spending()->set_replies(spending.replies);
  sent.mutable_spending()->set_slowed_by_holds(spending.slowed_by_holds);
  sent.mutable_spending()->set_slowed_by_mirrors(spending.slowed_by_mirrors);
  message.set_wrote(timeline_.take_wrote());
  leader_is_idle_ &= !message.wrote();
}

void Member::send_verdicts() {
  wire::ToLeader message;
  add_verdicts(*message.mutable_verdicts(), message);
  if (term_) send(message);
}

void Member::wake_leader_on_write() {
  if (!leader_is_idle_) return;
  if (!timeline_.take_wrote()) return timeline_.watch_requests();
  leader_is_idle_ = false;
  wire::ToLeader message;
  message.set_wrote(true);
  send(message);
}

void Member::send(const wire::ToLeader& message) {
  leader_.send({.head = message.SerializeAsString()});
}

}  // namespace tidemark::cut
