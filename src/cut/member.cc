#include "cut/member.h"

#include <algorithm>

namespace tidemark::cut {
namespace {

constexpr int kExchangesBeforeClaim = 4;
constexpr Nanos kLongestProbeGap = 300ms;  // Above the idle period, whose checks then suffice.
constexpr Nanos kShortestProbeGap = 10ms;
constexpr int kProbeGapInSpreads = 48;  // More probes would queue at the leader, and widen bounds.
constexpr Nanos kTrialGap = 30ms;
constexpr Nanos kGapAfterTrial = 100ms;  // Keeps the bound fresh for the move.
constexpr Nanos kWakeDelay = 2ms;  // Lets the write land, and bounds the cost of a read-only load.

}  // namespace

Member::Member(env::Env env, const Options& options, Callback<> on_moved)
    : env_(env),
      options_(options),
      on_moved_(std::move(on_moved)),
      timeline_(env, bound_, options,
                {.on_gates_changed = [this] { claim(); },
                 .on_check_due = [this] { probe(); },
                 .on_verdict = [this](Nanos time, bool vouches) { send_verdict(time, vouches); },
                 .on_request = [this] { wake_timer_->set(kWakeDelay); }}),
      lines_{Line(env, options, events_of(0)), Line(env, options, events_of(1))},
      probe_timer_(env.loop.timer([this] { probe(); })),
      trial_timer_(env.loop.timer([this] { probe_both(); })),
      wake_timer_(env.loop.timer([this] { wake_leader_on_write(); })) {}

Line::Events Member::events_of(std::size_t line) {
  auto is_trial = [this, line] { return trial_line_ == &lines_[line]; };
  return {.on_welcome =
              [this, is_trial] {
                if (is_trial()) return probe_both();
                probe_timer_->set(draw_up_to(env_.loop, probe_spread(options_.site_nodes.size())));
              },
          .on_news =
              [this, is_trial](const wire::ToMember& news, std::optional<Exchange> exchange) {
                if (!is_trial()) return on_news(news, exchange);
                if (exchange) on_trial_echo(*exchange);
              },
          .on_lost =
              [this, is_trial] {
                if (!is_trial()) return on_lost();
                trial_ = {};
              }};
}

void Member::set_elected(const std::string& node) {
  if (std::exchange(elected_, node) != node) go_back();
}

void Member::go_back() {
  if (leader() != elected_) follow(elected_);
  on_moved_();
}

void Member::follow(const std::string& node, wire::Hello hello) {
  line_->aim_at(node, std::move(hello));
  reset();
}

void Member::on_lost() {
  if (leader() == elected_) return reset();
  wire::Hello hello;
  hello.set_lost_deputy(leader());
  follow(elected_, hello);
}

void Member::fill(Stats& stats) const {
  stats.bound_width = bound_.width(env_.clock.steady());
  stats.leader = leader();
  timeline_.fill(stats);
}

void Member::reset() {
  first_exchanges_ = 0;
  leader_is_idle_ = false;
  probe_timer_->cancel();
  bound_.clear();
  timeline_.abandon();
  try_out("");
}

void Member::on_news(const wire::ToMember& news, const std::optional<Exchange>& exchange) {
  if (!news.deputy().empty()) return move_to(news.deputy());
  if (news.has_candidate()) return try_out(news.candidate());
  const Term term = *line_->term();  // A gate's event may change the leader.
  if (exchange) on_echo(*exchange, Nanos{news.echo().check_gap()});
  if (news.has_release()) timeline_.release_barrier({term, Nanos{news.release()}});
  if (news.has_announcement() && line_->term()) on_announcement(news.announcement());
  if (!std::exchange(leader_is_idle_, news.idle())) wake_leader_on_write();
  for (const auto& outcome : news.outcomes()) {
    timeline_.decide({term, Nanos{outcome.time()}}, outcome.number());
  }
}

void Member::on_announcement(const wire::Announcement& announcement) {
  const CutId id{*line_->term(), Nanos{announcement.time()}};
  leader_uses_barriers_ = announcement.barrier();
  if (!announcement.barrier()) {
    return timeline_.announce(id, announcement.patient(),
                              draw_up_to(env_.loop, Nanos{announcement.check_spread()}));
  }
  if (!timeline_.raise_barrier(id, announcement.patient())) return;
  wire::ToLeader message;
  message.set_holding(announcement.time());
  line_->send(message);
}

void Member::on_echo(const Exchange& exchange, Nanos check_gap) {
  bound_.add(exchange);
  trial_.add_of_leader(exchange);
  timeline_.check(exchange, marked_when_probed_);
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

void Member::probe() {
  if (line_->is_probing()) return;  // Its echo decides whether another is needed.
  probe_timer_->cancel();
  marked_when_probed_ = timeline_.newest_marked();
  line_->probe(bound_.width(env_.clock.steady()).value_or(0ns));
}

void Member::claim() {
  if (first_exchanges_ < kExchangesBeforeClaim) return;
  wire::ToLeader message;
  wire::Claim& claim = *message.mutable_claim();
  for (const std::uint32_t shard : timeline_.shards()) claim.add_shards(names_[shard]);
  line_->send(message);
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
  line_->send(message);
}

void Member::wake_leader_on_write() {
  if (!leader_is_idle_) return;
  if (!timeline_.take_wrote()) return timeline_.watch_requests();
  leader_is_idle_ = false;
  wire::ToLeader message;
  message.set_wrote(true);
  line_->send(message);
}

void Member::try_out(const std::string& node) {
  trial_ = {};
  wire::Hello hello;
  hello.set_is_trial(true);
  const bool is_known = options_.has_node(node);
  trial_line_->aim_at(is_known ? node : "", hello,
                      draw_up_to(env_.loop, dial_spread(options_.site_nodes.size())));
  on_moved_();
}

void Member::probe_both() {
  if (!trial_line_->term() || trial_line_->is_probing()) return;
  if (trial_.lacks_of_leader() && !timeline_.needs_check()) probe();
  trial_line_->probe(trial_.bound().width(env_.clock.steady()).value_or(0ns));
}

void Member::on_trial_echo(const Exchange& exchange) {
  if (const auto result = trial_.add_of_candidate(exchange)) {
    wire::ToLeader message;
    *message.mutable_trial_result() = *result;
    line_->send(message);
  }
  const Nanos gap = trial_.is_over() ? kGapAfterTrial : kTrialGap;
  trial_timer_->set(gap / 2 + draw_up_to(env_.loop, gap));
}

// After a trial the channel is open and the clock is bounded, so the next cut is hardly late.
void Member::move_to(const std::string& deputy) {
  if (!options_.has_node(deputy)) return follow(elected_);
  if (deputy != candidate() || !trial_.is_over()) return follow(deputy);
  const ClockBound bound = trial_.bound();
  std::swap(line_, trial_line_);
  reset();
  bound_ = bound;
  first_exchanges_ = kExchangesBeforeClaim;
  claim();
  probe_timer_->set(probe_gap());
}

}  // namespace tidemark::cut
