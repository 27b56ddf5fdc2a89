#include "cut/timeline.h"

#include <algorithm>

#include "base/check.h"
#include "base/rules.h"
#include "cut/protocol.h"
#include "cut/shard_gate.h"

namespace tidemark::cut {
namespace {

using State = OpenCut::State;

constexpr std::size_t kMostOpenCuts = 64;
constexpr int kMostChecks = 24;         // The next cut is a better bet than more.
constexpr Nanos kOutcomeGrace = 100ms;  // Past the leader's own timeout.

// When the timer has work for this cut.
Nanos next_step(const OpenCut& cut, Nanos decision_timeout) {
  if (cut.spoiled) return Nanos::min();
  if (cut.state == State::kAnnounced) return cut.window.opens;
  const Nanos timeout = cut.marked_at + decision_timeout;
  return cut.state == State::kMarked && !cut.is_barrier ? std::min(cut.check_time(), timeout)
                                                        : timeout;
}

}  // namespace

Timeline::Timeline(env::Env env, const ClockBound& bound, const Options& options, Events events)
    : env_(env),
      bound_(bound),
      events_(std::move(events)),
      holds_(env, options.hold_limit,
             [this](Ticket ticket) { note_reply(ticket, env_.clock.steady()); }),
      timer_(env.loop.timer([this] { advance(); })) {
  retune(options);
}

void Timeline::retune(const Options& options) {
  decision_timeout_ = vouch_timeout(options.site_nodes.size()) + kOutcomeGrace;
  holds_.set_limit(options.hold_limit);
}

// A gate's event may add or destroy gates.
template <typename Visit>
void Timeline::for_each_gate(Visit visit) {
  for (auto next = gates_.begin(); next != gates_.end();) {
    const auto [shard, gate] = *next;
    visit(*gate);
    next = gates_.upper_bound(shard);
  }
}

void Timeline::add_gate(std::uint32_t shard, ShardGate& gate) {
  CHECK(gates_.emplace(shard, &gate).second);
  // What the journal already holds was submitted at some unknown time up to now.
  last_request_ = env_.clock.steady();
  for (OpenCut& cut : cuts_) cut.spoiled |= cut.state != State::kVouched;
  set_timer();
  events_.on_gates_changed();
}

void Timeline::remove_gate(std::uint32_t shard, const ShardGate& gate) {
  gates_.erase(shard);
  events_.on_gates_changed();
  holds_.release_all_of(gate);
}

Ticket Timeline::sequence() {
  mark_due(/*for_request=*/true);
  ++requests_;
  if (watching_requests_) {
    watching_requests_ = false;
    events_.on_request();
  }
  if (!rule_holds("marks-are-final")) {
    for (const OpenCut& cut : cuts_) {
      const auto window = window_of(cut.id.time, cut.patient);
      if (cut.ticket == newest_marked_ && window && last_request_ < window->opens) return Ticket{};
    }
  }
  return newest_marked_;
}

void Timeline::mark_due(bool for_request) {
  Nanos now = env_.clock.steady();
  if (now < next_opening_) {
    if (for_request) last_request_ = now;
    return;
  }
  const Nanos boot = env_.clock.boot();
  now = std::max(now, env_.clock.steady());
  for (const OpenCut& cut : cuts_) {
    if (cut.window.opens <= now) newest_marked_ = std::max(newest_marked_, cut.ticket);
  }
  next_opening_ = Nanos::max();
  bool marked_any = false;
  for (OpenCut& cut : cuts_) {
    if (cut.state != State::kAnnounced) continue;
    if (cut.ticket > newest_marked_) {
      next_opening_ = std::min(next_opening_, cut.window.opens);
      continue;
    }
    cut.state = State::kMarked;
    cut.last_inside = last_request_;
    cut.marked_at = now;
    cut.marked_at_boot = boot;
    for (const auto& [shard, gate] : gates_) gate->mark(cut.ticket);
    ++marked_;
    marked_any = true;
  }
  if (for_request) last_request_ = now;
  if (marked_any) for_each_gate([](ShardGate& gate) { gate.report_marked(); });
}

Nanos Timeline::release_time(Ticket ticket, Nanos now) {
  Nanos until = now;
  for (OpenCut& cut : cuts_) {
    if (cut.ticket > ticket || !cut.guards_replies() || now > cut.window.closes) continue;
    const Nanos deadline = now + holds_.longest_allowed(cut.patient);
    if (cut.is_barrier || cut.window.passed < deadline) {
      cut.window.closes = std::min(cut.window.closes, deadline);
      until = std::max(until, cut.window.closes + 1ns);
    } else {
      cut.spoiled = true;  // Holding for part of the window would buy nothing.
      set_timer();
    }
  }
  return until;
}

void Timeline::note_reply(Ticket ticket, Nanos now) {
  for (OpenCut& cut : cuts_) {
    if (cut.ticket > ticket || !cut.guards_replies()) continue;
    cut.note_outside_reply(now);
    if (cut.spoiled) set_timer();
  }
}

bool Timeline::is_guarded(Ticket ticket) const {
  return std::ranges::any_of(
      cuts_, [&](const OpenCut& cut) { return cut.ticket <= ticket && cut.guards_replies(); });
}

bool Timeline::may_reply(Ticket ticket) {
  if (!rule_holds("hold-replies") || !is_guarded(ticket)) return true;
  const Nanos now = env_.clock.steady();
  if (release_time(ticket, now) > now) return false;
  note_reply(ticket, now);
  return true;
}

void Timeline::hold(const Gate& gate, Ticket ticket, Callback<> reply) {
  const Nanos now = env_.clock.steady();
  holds_.add(gate, ticket, now, release_time(ticket, now), std::move(reply));
}

void Timeline::withdraw(Ticket cut) {
  const auto open = std::ranges::find(cuts_, cut, &OpenCut::ticket);
  if (open != cuts_.end() && open->state != State::kVouched) open->spoiled = true;
  gates_have_news_ = true;
  set_timer();
}

std::optional<Window> Timeline::window_of(Nanos time, bool patient) const {
  return bound_.window(time, env_.clock.steady(), holds_.longest_allowed(patient), patient);
}

void Timeline::announce(CutId id, bool patient, Nanos check_delay) {
  if (open(id, patient, window_of(id.time, patient))) cuts_.back().check_delay = check_delay;
}

bool Timeline::raise_barrier(CutId id, bool patient) {
  const Nanos now = env_.clock.steady();
  last_request_ = std::min(last_request_, now - 1ns);
  if (!open(id, patient, Window{now, Nanos::max(), Nanos::max()})) return false;
  cuts_.back().is_barrier = true;
  mark_due(/*for_request=*/false);
  return true;
}

void Timeline::release_barrier(CutId id) {
  const auto cut = std::ranges::find(cuts_, id, &OpenCut::id);
  if (cut == cuts_.end() || !cut->is_barrier || cut->state != State::kMarked) return;
  if (cut->spoiled) return;
  cut->replies_confirmed = true;
  cut->state = State::kVouched;
  holds_.release_early([this](Ticket ticket) { return !is_guarded(ticket); });
  events_.on_verdict(id.time, true);
}

bool Timeline::open(CutId id, bool patient, std::optional<Window> window) {
  announced_late_ = window && last_request_ >= window->opens;
  if (!window || cuts_.size() >= kMostOpenCuts || announced_late_) {
    events_.on_verdict(id.time, false);
    return false;
  }
  newest_announced_ = Ticket{std::to_underlying(newest_announced_) + 1};
  cuts_.push_back({.id = id, .window = *window, .patient = patient, .ticket = newest_announced_});
  next_opening_ = std::min(next_opening_, window->opens);
  set_timer();
  return true;
}

void Timeline::check(const Exchange& exchange, Ticket marked) {
  for (OpenCut& cut : cuts_) {
    if (cut.ticket > marked || cut.spoiled || cut.state != State::kChecking) continue;
    if (cut.check(exchange)) {
      cut.state = State::kVouched;
      events_.on_verdict(cut.id.time, true);
    } else if (cut.checks >= kMostChecks) {
      cut.spoiled = true;
    }
  }
  set_timer();
}

void Timeline::decide(CutId id, std::uint64_t number) {
  raise_number(number);
  if (number != 0) {
    for (OpenCut& cut : cuts_) cut.patient = false;
  }
  const auto open = std::ranges::find(cuts_, id, &OpenCut::id);
  if (open == cuts_.end()) return;
  const OpenCut cut = *open;
  cuts_.erase(open);
  if (number != 0 && cut.state == State::kVouched) {
    ++completed_;
    for_each_gate(
        [&](ShardGate& gate) { gate.complete(cut.ticket, {id, number}, cut.not_before()); });
  } else {
    forget(cut.ticket);
    holds_.release_early([this](Ticket ticket) { return !is_guarded(ticket); });
  }
  set_timer();
  for_each_gate([](ShardGate& gate) { gate.report_decided(); });
}

void Timeline::abandon() {
  for (const OpenCut& cut : cuts_) forget(cut.ticket);
  cuts_.clear();
  gates_have_news_ = true;
  set_timer();
}

void Timeline::forget(Ticket cut) {
  for (const auto& [shard, gate] : gates_) gate->forget(cut);
}

void Timeline::advance() {
  mark_due(/*for_request=*/false);
  const Nanos now = env_.clock.steady();
  bool check_due = false;
  for (OpenCut& cut : cuts_) {
    if (cut.state != State::kAnnounced && now >= cut.marked_at + decision_timeout_) {
      cut.spoiled = true;
    }
    if (cut.spoiled) {
      if (cut.state != State::kVouched) events_.on_verdict(cut.id.time, false);
      forget(cut.ticket);
    } else if (cut.state == State::kMarked && !cut.is_barrier && now >= cut.check_time()) {
      cut.state = State::kChecking;
      check_due = true;
    }
  }
  std::erase_if(cuts_, [](const OpenCut& cut) { return cut.spoiled; });
  gates_have_news_ = false;
  set_timer();
  if (check_due) events_.on_check_due();
  for_each_gate([](ShardGate& gate) { gate.report_decided(); });
}

void Timeline::set_timer() {
  if (cuts_.empty() && !gates_have_news_) return timer_->cancel();
  Nanos next = gates_have_news_ ? Nanos::min() : Nanos::max();
  for (const OpenCut& cut : cuts_) next = std::min(next, next_step(cut, decision_timeout_));
  const Nanos now = env_.clock.steady();
  timer_->set(std::max(next, now) - now);
}

bool Timeline::take_wrote() {
  bool wrote = false;
  for (const auto& [shard, gate] : gates_) wrote |= gate->take_wrote();
  return wrote;
}

bool Timeline::needs_check() const {
  return std::ranges::any_of(
      cuts_, [](const OpenCut& cut) { return cut.state == State::kChecking && !cut.spoiled; });
}

std::vector<std::uint32_t> Timeline::shards() const {
  std::vector<std::uint32_t> shards;
  shards.reserve(gates_.size());
  for (const auto& [shard, gate] : gates_) shards.push_back(shard);
  return shards;
}

void Timeline::fill(Stats& stats) const {
  stats.marked = marked_;
  stats.completed = completed_;
  holds_.fill(stats);
}

}  // namespace tidemark::cut
