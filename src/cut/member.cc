#include "cut/member.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

constexpr int kExchangesBeforeClaim = 4;
constexpr Nanos kLongestProbeGap = 300ms;  // Above the idle period, whose checks then suffice.
constexpr Nanos kShortestProbeGap = 10ms;
constexpr int kProbeGapInSpreads = 48;  // More probes would queue at the leader, and widen bounds.
constexpr Nanos kWideBound = 1ms;
constexpr Nanos kWakeDelay = 2ms;  // Lets the write land, and bounds the cost of a read-only load.
constexpr Nanos kDelayAfterRefusal = 1s;

}  // namespace

Member::Member(env::Env env, const Options& options)
    : env_(env),
      options_(options),
      timeline_(env, bound_, options,
                {.on_gates_changed = [this] { claim(); },
                 .on_check_due = [this] { begin_checks(); },
                 .on_verdict = [this](Nanos time, bool vouches) { send_verdict(time, vouches); },
                 .on_request = [this] { wake_timer_->set(kWakeDelay); }}),
      dialer_(env, kService, {},
              {.on_dial = [this] { greet(); },
               .on_message = [this](const env::Message& message) { on_message(message); },
               .on_close = [this](const Error&) { reset(); }}),
      probe_timer_(env.loop.timer([this] { probe(); })),
      wake_timer_(env.loop.timer([this] { wake_leader_on_write(); })) {}

void Member::follow(const std::string& leader) {
  if (leader == dialer_.node()) return;
  dialer_.aim_at(leader);
  reset();
}

void Member::fill(Stats& stats) const {
  stats.bound_width = bound_.width(env_.clock.steady());
  timeline_.fill(stats);
}

void Member::reset() {
  term_.reset();
  probe_.reset();
  first_exchanges_ = 0;
  leader_is_idle_ = false;
  probe_timer_->cancel();
  bound_.clear();
  timeline_.abandon();
}

void Member::greet() {
  wire::ToLeader message;
  message.mutable_hello()->set_version(kVersion);
  message.mutable_hello()->set_epoch(options_.epoch);
  send(message);
}

void Member::give_up(const std::string& reason) {
  if (std::exchange(logged_reason_, reason) != reason) {
    env_.log.error("cannot take part in the cuts of {}: {}", dialer_.node(), reason);
  }
  dialer_.redial(kDelayAfterRefusal);
  reset();
}

void Member::on_message(const env::Message& message) {
  const Nanos received = message.arrived.value_or(env_.clock.steady());
  const auto parsed = parse_to_member(message.head);
  if (!parsed) return give_up(parsed.error().message);
  if (!parsed->refusal().empty()) return give_up(parsed->refusal());
  if (parsed->has_term() == term_.has_value() || (parsed->has_echo() && !probe_)) {
    return give_up("the leader sent a message out of turn");
  }
  if (!term_) {
    term_ = Term{parsed->term()};
    logged_reason_.clear();
    return probe_timer_->set(draw_up_to(env_.loop, probe_spread(options_.site_nodes.size())));
  }
  const Term term = *term_;  // A gate's event may change the leader.
  if (parsed->has_echo()) {
    const Probe probe = *std::exchange(probe_, std::nullopt);
    on_echo(
        {probe.sent, Nanos{parsed->echo().time()}, received, Nanos{parsed->echo().turnaround()}},
        probe.marked, Nanos{parsed->echo().check_gap()});
  }
  if (parsed->has_release()) timeline_.release_barrier({term, Nanos{parsed->release()}});
  if (parsed->has_announcement() && term_) on_announcement(parsed->announcement());
  if (!std::exchange(leader_is_idle_, parsed->idle())) wake_leader_on_write();
  for (const auto& outcome : parsed->outcomes()) {
    timeline_.decide({term, Nanos{outcome.time()}}, outcome.number());
  }
}

void Member::on_announcement(const wire::Announcement& announcement) {
  const CutId id{*term_, Nanos{announcement.time()}};
  leader_uses_barriers_ = announcement.barrier();
  if (!announcement.barrier()) {
    return timeline_.announce(id, announcement.patient(),
                              draw_up_to(env_.loop, Nanos{announcement.check_spread()}));
  }
  if (!timeline_.raise_barrier(id, announcement.patient())) return;
  wire::ToLeader message;
  message.set_holding(announcement.time());
  send(message);
}

void Member::on_echo(const Exchange& exchange, Ticket marked, Nanos check_gap) {
  bound_.add(exchange);
  timeline_.check(exchange, marked);
  if (first_exchanges_ < kExchangesBeforeClaim) {
    ++first_exchanges_;
    claim();
  }
  if (first_exchanges_ < kExchangesBeforeClaim) return probe();
  if (!timeline_.needs_check()) return probe_timer_->set(probe_gap());
  // The time that this exchange spent in queues is added, so a slower leader gets fewer.
  const Nanos round_trip = exchange.received - exchange.sent;
  const Nanos queued = std::max(round_trip - bound_.least_round_trip(), 0ns);
  const Nanos gap = std::min(check_gap + queued, kLongestProbeGap);
  const Nanos delay = gap / 2 + draw_up_to(env_.loop, gap) - round_trip;
  delay > 0ns ? probe_timer_->set(delay) : probe();
}

// A wide bound has no room for the drift allowance of old exchanges, so it is kept fresh.
Nanos Member::probe_gap() const {
  if (leader_is_idle_ || leader_uses_barriers_) return kLongestProbeGap;
  if (bound_.width(env_.clock.steady()) < kWideBound) return kLongestProbeGap;
  return std::clamp(kProbeGapInSpreads * probe_spread(options_.site_nodes.size()),
                    kShortestProbeGap, kLongestProbeGap);
}

void Member::begin_checks() {
  if (!probe_) probe();  // Else an echo decides whether another is needed.
}

void Member::probe() {
  probe_timer_->cancel();
  wire::ToLeader message;
  message.mutable_probe()->set_bound_width(bound_.width(env_.clock.steady()).value_or(0ns).count());
  probe_ = {env_.clock.steady(), timeline_.newest_marked()};
  send(message);
}

void Member::claim() {
  if (first_exchanges_ < kExchangesBeforeClaim) return;
  wire::ToLeader message;
  wire::Claim& claim = *message.mutable_claim();
  for (const std::uint32_t shard : timeline_.shards()) claim.add_shards(names_[shard]);
  send(message);
}

void Member::send_verdict(Nanos time, bool vouches) {
  wire::ToLeader message;
  message.mutable_verdict()->set_time(time.count());
  message.mutable_verdict()->set_vouches(vouches);
  message.mutable_verdict()->set_highest_number(timeline_.highest_number());
  message.mutable_verdict()->set_announced_late(timeline_.take_announced_late());
  message.mutable_verdict()->set_requests(timeline_.take_requests());
  message.mutable_verdict()->set_slow_replies(timeline_.take_slow_replies());
  message.set_wrote(timeline_.take_wrote());
  leader_is_idle_ &= !message.wrote();
  send(message);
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
  dialer_.send({.head = message.SerializeAsString()});
}

}  // namespace tidemark::cut
