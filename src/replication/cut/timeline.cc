#include "cut/timeline.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/rules.h"
#include "cut/protocol.h"
#include "cut/shard_gate.h"

namespace tidemark::cut {
namespace {

using State = OpenCut::State;

constexpr std::size_t kMostOpenCuts = 128;  // Past it, the oldest are declined.
constexpr int kMostCutsAtOnce = 4;

// When the timer has work for this cut. A request marks it sooner if it must.
Nanos next_step(const OpenCut& cut) {
  if (cut.spoiled) return Nanos::min();
  return cut.state <= State::kMarked ? cut.check_time() : cut.given_up_at();
}

bool is_complete(const OpenCut& cut) {
  return cut.number != 0 && cut.state == State::kPlaced && !cut.spoiled;
}

}  // namespace

Timeline::Timeline(env::Env env, const Options& options, Events events)
    : env_(env),
      events_(std::move(events)),
      holds_(env, options.hold_limit, budget_,
             [this](Ticket ticket) { note_reply(ticket, env_.clock.steady()); }),
      timer_(env.loop.timer([this] { advance(); })) {}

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
  // What the journal already holds was submitted at some unknown time up to now.
  last_request_ = mark_due();
  for (OpenCut& cut : cuts_) cut.spoiled |= cut.is_unplaced();
  CHECK(gates_.emplace(shard, &gate).second);
  open_next();
  set_timer();
  events_.on_gates_changed();
}

void Timeline::remove_gate(std::uint32_t shard, const ShardGate& gate) {
  gates_.erase(shard);
  events_.on_gates_changed();
  holds_.release_all_of(gate);
}

Nanos Timeline::sequence() {
  last_request_ = mark_due();
  budget_.note_reply();
  if (std::exchange(watching_requests_, false)) events_.on_request();
  return last_request_;
}

OpenCut* Timeline::cut_ahead() {
  return !cuts_.empty() && cuts_.back().state == State::kAhead ? &cuts_.back() : nullptr;
}

Nanos Timeline::longest_hold(bool patient) const {
  return holds_.longest_allowed(patient, patient ? bound_.planned_round_trip() : 0ns);
}

std::optional<Forecast> Timeline::forecast_of(Nanos time, bool patient) const {
  return bound_.forecast(time, env_.clock.steady(), longest_hold(patient), patient);
}

void Timeline::open_next() {
  const auto reading = bound_.newest_reading();
  if (cut_ahead() != nullptr || gates_.empty() || !grid_.has_cuts() || !reading) return;
  // No forecast uses an exchange from after the cut: one fault could falsify both sides then.
  const Nanos time = grid_.first_after(std::max(newest_time_, *reading));
  const bool patient = time == grid_.patient;
  const auto forecast = forecast_of(time, patient);
  if (!forecast) return;
  newest_time_ = time;
  OpenCut& cut = cuts_.emplace_back(CutId{term_, time}, *forecast);
  cut.check_delay = draw_up_to(env_.loop, grid_.check_spread);
  cut.patient = patient;
  cut.spoiled = last_request_ >= forecast->before;
  if (cuts_.size() > kMostOpenCuts) cuts_[cuts_.size() - kMostOpenCuts - 1].spoiled = true;
}

// The newest exchanges give the narrowest one.
void Timeline::renew_forecast() {
  OpenCut* cut = cut_ahead();
  if (cut == nullptr) return open_next();
  if (cut->spoiled || bound_.newest_reading() >= cut->id.time) return;
  const auto forecast = forecast_of(cut->id.time, cut->patient);
  if (forecast && last_request_ < forecast->before) cut->forecast = *forecast;
}

Nanos Timeline::mark_due() {
  Nanos now = env_.clock.steady();
  const OpenCut* first = cut_ahead();
  if (first == nullptr || now < first->forecast.earliest) return now;
  const Nanos boot = env_.clock.boot();
  now = std::max(now, env_.clock.steady());
  for (OpenCut* cut = nullptr; (cut = cut_ahead()) != nullptr && cut->forecast.earliest <= now;) {
    cut->mark(last_request_, now, boot);
    for (const auto& [shard, gate] : gates_) gate->mark(cut->id.time, cut->forecast.before);
    ++marked_;
    open_next();
  }
  set_timer();
  return now;
}

Nanos Timeline::release_time(Ticket ticket, Nanos now) {
  Nanos until = now;
  for (OpenCut& cut : cuts_) {
    if (!cut.guards(time_of(ticket))) continue;
    const Nanos deadline = now + longest_hold(cut.patient);
    until = std::max(until, cut.reply_time(time_of(ticket), holds_.harmless_length(), deadline));
  }
  return until;
}

void Timeline::note_reply(Ticket ticket, Nanos now) {
  for (OpenCut& cut : cuts_) {
    if (!cut.guards(time_of(ticket))) continue;
    cut.note_reply(time_of(ticket), now);
    if (cut.spoiled) set_timer();
  }
}

bool Timeline::is_guarded(Ticket ticket) const {
  return std::ranges::any_of(cuts_,
                             [&](const OpenCut& cut) { return cut.guards(time_of(ticket)); });
}

bool Timeline::may_reply(Ticket ticket) {
  if (!rule_holds("hold-replies")) return true;
  const Nanos now = env_.clock.steady();
  holds_.note_ready(now - time_of(ticket));
  if (release_time(ticket, now) > now) return false;
  note_reply(ticket, now);
  return true;
}

void Timeline::hold(const Gate& gate, Ticket ticket, Callback<> reply) {
  const Nanos now = env_.clock.steady();
  holds_.add(gate, ticket, now, release_time(ticket, now), std::move(reply));
}

void Timeline::withdraw(Nanos cut) {
  for (OpenCut& open : cuts_) open.spoiled |= open.id.time == cut && open.is_unplaced();
  gates_have_news_ = true;
  set_timer();
}

void Timeline::raise_number(std::uint64_t number) {
  if (number <= highest_number_) return;
  highest_number_ = number;
  is_awaited_ = true;
  set_timer();
}

void Timeline::follow(Term term, const Grid& grid, bool voids_earlier) {
  mark_due();
  term_ = term;
  grid_ = grid;
  drop_if([&](const OpenCut& cut) {
    if (cut.id.time < grid.from) return voids_earlier && cut.number == 0;
    return cut.state == State::kAhead;
  });
  newest_time_ = cuts_.empty() ? grid.from - 1ns : std::max(cuts_.back().id.time, grid.from - 1ns);
  open_next();
  set_timer();
}

void Timeline::note_verdict(const OpenCut& cut) {
  (cut.spoiled ? verdicts_.declined : verdicts_.vouched).push_back(cut.id.time);
  is_awaited_ |= cut.number == 0 || cut.patient;
}

Timeline::Verdicts Timeline::take_verdicts() {
  is_awaited_ = false;
  return std::exchange(verdicts_, {});
}

void Timeline::add_exchange(const Exchange& exchange) {
  mark_due();
  bound_.add(exchange);
  renew_forecast();
  for (OpenCut& cut : cuts_) {
    if (!cut.is_unplaced() || cut.spoiled) continue;
    const std::optional<Nanos> opens = cut.place(exchange);
    if (!opens) continue;
    for (const auto& [shard, gate] : gates_) gate->place(cut.id.time, *opens);
    note_verdict(cut);
  }
}

void Timeline::decide(Nanos time, std::uint64_t number) {
  mark_due();
  highest_number_ = std::max(highest_number_, number);
  for (OpenCut& cut : cuts_) {
    if (cut.id.time == time) cut.number = number;
    // The leader has found that patience is not needed any more.
    if (number != 0 && time >= grid_.from && time < cut.id.time) cut.patient = false;
  }
  drop_if([&](const OpenCut& cut) {
    return cut.number == 0 && (cut.id.time == time || (number != 0 && cut.id.time < time));
  });
  open_next();
}

void Timeline::drop_if(const std::function<bool(const OpenCut&)>& has_failed) {
  const auto dropped = std::erase_if(cuts_, [&](const OpenCut& cut) {
    if (!has_failed(cut)) return false;
    for (const auto& [shard, gate] : gates_) gate->forget(cut.id.time);
    return true;
  });
  gates_have_news_ |= dropped > 0;
}

// Each cut costs a shard a message, and a starved node has little time. Of those that it marked
// together, the standby wants the newest, and a backlog the one with the roundest number.
void Timeline::thin_out_late_cuts() {
  if (std::ranges::count_if(cuts_, is_complete) <= kMostCutsAtOnce) return;
  const auto is_of_no_use = [this](const OpenCut& cut) {
    bool has_newer = false;
    bool has_rounder = false;
    for (const OpenCut& other : cuts_) {
      if (!is_complete(other) || other.marked_at() != cut.marked_at()) continue;
      has_newer |= other.number > cut.number;
      has_rounder |= std::countr_zero(other.number) > std::countr_zero(cut.number);
    }
    return has_newer && has_rounder;
  };
  std::vector<Nanos> useless;
  for (const OpenCut& cut : cuts_) {
    if (is_complete(cut) && is_of_no_use(cut)) useless.push_back(cut.id.time);
  }
  drop_if([&](const OpenCut& cut) { return std::ranges::binary_search(useless, cut.id.time); });
}

// The gates' events may do anything to this timeline, so it looks afresh after each.
void Timeline::complete() {
  if (is_awaited_) events_.on_verdicts();
  thin_out_late_cuts();
  const auto first_in_line = [this] {
    return std::ranges::find_if(
        cuts_, [](const OpenCut& cut) { return is_complete(cut) || cut.is_worth_waiting_for(); });
  };
  for (auto next = first_in_line(); next != cuts_.end() && is_complete(*next);
       next = first_in_line()) {
    const OpenCut cut = std::move(*next);
    cuts_.erase(next);
    drop_if([&](const OpenCut& older) { return older.id.time < cut.id.time; });
    ++completed_;
    for_each_gate([&](ShardGate& gate) { gate.complete({cut.id, cut.number}, cut.not_before()); });
  }
  holds_.release_early([this](Ticket ticket) { return !is_guarded(ticket); });
  gates_have_news_ = false;
  set_timer();
  for_each_gate([](ShardGate& gate) { gate.report_decided(); });
}

void Timeline::abandon() {
  drop_if([](const OpenCut&) { return true; });
  bound_.clear();
  verdicts_ = {};
  grid_ = {};
  newest_time_ = Nanos::min();
  set_timer();
}

void Timeline::advance() {
  if (timer_set_at_ < timer_due_) {
    const Nanos lateness = env_.clock.steady() - timer_due_;
    holds_.note_lateness(lateness);
    lateness_.note(lateness);
  }
  const Nanos now = mark_due();
  bool check_due = false;
  for (OpenCut& cut : cuts_) {
    if (cut.state != State::kAhead && now >= cut.given_up_at()) cut.spoiled = true;
    if (cut.spoiled) {
      if (cut.state != State::kPlaced) note_verdict(cut);
    } else if (cut.state == State::kMarked && now >= cut.check_time()) {
      cut.state = State::kChecking;
      check_due = true;
    }
  }
  drop_if([](const OpenCut& cut) { return cut.spoiled; });
  open_next();
  if (check_due) events_.on_check_due();
  complete();
}

void Timeline::set_timer() {
  Nanos next = gates_have_news_ || is_awaited_ ? Nanos::min() : Nanos::max();
  for (const OpenCut& cut : cuts_) next = std::min(next, next_step(cut));
  if (next == Nanos::max()) return timer_->cancel();
  if (std::exchange(timer_due_, next) == next && timer_->is_set()) return;
  timer_set_at_ = env_.clock.steady();
  timer_->set(std::max(next, timer_set_at_) - timer_set_at_);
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
  stats.highest_number = highest_number_;
  stats.bound_width = bound_.width(env_.clock.steady());
  stats.marked = marked_;
  stats.completed = completed_;
  holds_.fill(stats);
}

}  // namespace tidemark::cut
