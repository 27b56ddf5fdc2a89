#include "cut/leader.h"

#include <algorithm>
#include <set>

#include "base/rules.h"

namespace tidemark::cut {
namespace {

constexpr std::size_t kMostShards = 1U << 17U;
constexpr std::size_t kMembersPerSlice = 8;
constexpr Nanos kNameBlockersAfter = 1s;
constexpr Nanos kHopelessBound = 15ms;  // Patient cuts would hold every node for long.
constexpr std::size_t kNodesPerFew = 8;
constexpr Nanos kPatienceForAFew = 5s;  // Patient cuts come less often.
constexpr Nanos kLateVouch = 200ms;     // After the probe that should have brought it.
constexpr Nanos kLateMemory = 2s;
constexpr Nanos kTimeForPatience = 20s;   // A patient cut comes sooner.
constexpr Nanos kTimeToCall = 300ms;      // For running nodes to find a new leader.
constexpr Nanos kTimeToGreetOne = 100ms;  // Until all have called, every bound is wide.
// After a patient cut, so that the standby has it of every shard before a later one of most.
constexpr Nanos kGatheringTail = 200ms;
constexpr Nanos kTimeToShip = 1500ms;   // On top of that, once a laggard has vouched for it.
constexpr Nanos kRivalSilence = 400ms;  // Longer than a member leaves between probes.
constexpr Nanos kFurthestAhead = 2s;    // A member's verdict on a later cut is ignored.
constexpr std::uint64_t kMostQueuedBytes = 64 * kKiB;  // Past it, the member is dropped.

Term draw_term(env::Loop& loop) { return Term{rule_holds("random-term") ? loop.random() : 1}; }

Status check_hello(const wire::Hello& hello, const Options& options) {
  if (hello.version() != kVersion) {
    return fail("it speaks version {} of the cut protocol, and the leader speaks version {}",
                hello.version(), kVersion);
  }
  if (hello.epoch() != options.epoch) {
    return fail("it is in epoch {}, and the leader is in epoch {}", hello.epoch(), options.epoch);
  }
  return {};
}

}  // namespace

Leader::Leader(env::Env env, const Options& options, Nanos own_bound, Nanos silence)
    : env_(env),
      options_(options),
      own_bound_(own_bound),
      began_at_(env.clock.steady()),
      term_(draw_term(env.loop)),
      schedule_(options, env.clock.steady()),
      timer_(env.loop.timer([this] { advance(); })) {
  // The site has waited for that leader's shards already, and need not do so twice.
  if (silence >= kRivalSilence) {
    const Nanos patience = std::max(kTimeToCall, Laggards::kPatience - kTimeToCall - silence);
    const Nanos since = env.clock.steady() + patience - Laggards::kPatience;
    for (const std::string& shard : options.shards) laggards_.note_missing(index_of(shard), since);
  }
  on_shards_changed();
}

std::uint32_t Leader::index_of(const std::string& shard) {
  const std::uint32_t index = index_in(names_, shard);
  last_declined_.resize(names_.size(), Nanos::min());
  laggards_.resize(names_.size());
  return index;
}

void Leader::on_shards_changed() {
  awaited_.clear();
  for (const std::string& shard : options_.shards) awaited_.push_back(index_of(shard));
  roster_changed_ = true;
  advance();
}

void Leader::accept(std::unique_ptr<env::Channel> channel) {
  const std::string node = channel->peer().name;
  if (channel->peer().is_operator || !options_.has_node(node)) {
    if (logged_refusals_.try_emplace("").second) {
      env_.log.error("{} may not take part in cuts: it is not a node of this site", node);
    }
    return;
  }
  drop(node);
  channel->set_events({.on_message =
                           [this, node](const env::Message& message) {
                             if (const Status status = on_message(node, message); !status) {
                               log_refusal(node, status.error().message);
                               drop(node);
                             }
                           },
                       .on_close = [this, node](const Error&) { drop(node); }});
  sessions_[node].channel = std::move(channel);
}

void Leader::drop(const std::string& node) {
  const auto session = sessions_.find(node);
  if (session == sessions_.end()) return;
  roster_changed_ |= !session->second.shards.empty();
  for (const std::uint32_t shard : session->second.shards) {
    laggards_.note_missing(shard, session->second.last_heard);
  }
  sessions_.erase(session);
  advance();
}

void Leader::log_refusal(const std::string& node, const std::string& reason) {
  if (std::exchange(logged_refusals_[node], reason) == reason) return;
  env_.log.error("{} may not take part in cuts: {}", node, reason);
}

Status Leader::on_message(const std::string& node, const env::Message& message) {
  Session& session = sessions_.at(node);
  const auto parsed = parse_to_leader(message.head);
  TRY(parsed);
  if (parsed->has_hello() == session.welcomed) return fail("it sent a message out of turn");
  if (session.channel->queued_bytes() > kMostQueuedBytes) return fail("it does not read");

  session.last_heard = env_.clock.steady();
  if (parsed->wrote()) schedule_.note_write(session.last_heard);
  if (parsed->has_probe()) on_probe(session, parsed->probe(), message.arrived);
  if (parsed->has_hello()) on_hello(node, parsed->hello());
  if (parsed->has_claim()) TRY(on_claim(session, parsed->claim()));
  if (parsed->has_verdicts()) on_verdicts(session, parsed->verdicts());
  advance();
  return {};
}

void Leader::on_probe(Session& session, const wire::Probe& probe, std::optional<Nanos> arrived) {
  session.bound_width = Nanos{probe.bound_width()};
  session.lateness = Nanos{probe.lateness()};
  if (options_.site_nodes.size() == 2 && session.bound_width >= kWidestNearBound) {
    own_network_.note_far_peer(session.bound_width);
  }
  on_verdicts(session, probe.verdicts());
  const Nanos now = env_.clock.steady();
  number_due_cuts(now);
  wire::ToMember reply;
  wire::Echo& echo = *reply.mutable_echo();
  echo.set_time(now.count());
  echo.set_turnaround((now - arrived.value_or(now)).count());
  echo.set_check_gap(schedule_.pace_checks(now, probe.is_repeat()).count());
  tell(session, reply);
  // While a far node holds its replies, its clients may send nothing for which it would decline.
  if (session.bound_width <= kWidestNearBound || !is_gathered(now)) return;
  for (const std::uint32_t shard : session.shards) {
    if (laggards_.declines(shard, now)) laggards_.note_declined(shard, now);
  }
}

void Leader::on_hello(const std::string& node, const wire::Hello& hello) {
  Session& session = sessions_.at(node);
  wire::ToMember reply;
  if (const Status status = check_hello(hello, options_)) {
    session.welcomed = true;
    reply.set_term(std::to_underlying(term_));
  } else {
    // The member closes the channel. Closing it here could lose the reason.
    log_refusal(node, status.error().message);
    reply.set_refusal(fmt::format("{} is refused: {}", node, status.error().message));
  }
  session.channel->send({.head = reply.SerializeAsString()});
}

Status Leader::on_claim(Session& session, const wire::Claim& claim) {
  if (names_.size() + claim.shards_size() > kMostShards) return fail("it claims too many shards");
  std::vector<std::uint32_t> shards;
  for (const std::string& shard : claim.shards()) shards.push_back(index_of(shard));
  numbering_.raise(claim.highest_number());
  session.has_new_claim = std::exchange(session.shards, shards) != shards;
  roster_changed_ |= session.has_new_claim;
  drop_silent_rivals(session);
  return {};
}

// A stand-in should not have to wait for the channel of the node that it replaces to time out.
void Leader::drop_silent_rivals(const Session& claimant) {
  const Nanos long_ago = env_.clock.steady() - kRivalSilence;
  roster_changed_ |=
      std::erase_if(sessions_, [&](const auto& entry) {
        const Session& other = entry.second;
        return other.last_heard < long_ago &&
               std::ranges::find_first_of(other.shards, claimant.shards) != other.shards.end();
      }) > 0;
}

void Leader::on_verdicts(Session& session, const wire::Verdicts& verdicts) {
  const Nanos now = env_.clock.steady();
  numbering_.raise(verdicts.highest_number());
  if (session.shards.empty()) return;
  for (const std::int64_t time : verdicts.declined()) {
    for (const auto shard : session.shards) {
      if (session.bound_width > kPatientHold && is_laggard(shard, now) &&
          !laggards_.declines(shard, now)) {
        schedule_.note_gap_since(laggards_.due(shard) - Laggards::kPatience);
      }
      last_declined_[shard] = now;
      laggards_.note_declined(shard, now);
    }
    if (is_passed_over(session.shards[0], Nanos{time}, now)) continue;
    open(Nanos{time}, now);
    tally_.fail(Nanos{time});
  }
  for (const std::int64_t time : verdicts.vouched()) {
    session.last_vouch = now;
    if (now - Nanos{time} > std::min(grid_.stride, kLongestProbeGap) + kLateVouch) {
      session.late_until = now + kLateMemory;
    }
    open(Nanos{time}, now);
    for (const auto shard : session.shards) laggards_.note_vouch(shard, now);
    tally_.vouch(Nanos{time}, session.shards);
  }
  // A late node's replies are slow anyway, and should not cost the others their cuts.
  if (now < session.late_until || is_laggard(session.shards[0], now)) return;
  const wire::Spending& spent = verdicts.spending();
  schedule_.note_spending({spent.replies(), spent.slowed_by_holds(), spent.slowed_by_mirrors()});
}

void Leader::open(Nanos time, Nanos now) {
  if (!tally_.is_new(time) || time > now + kFurthestAhead) return;
  std::vector<bool> is_left_out(names_.size(), true);
  for (const auto& [node, session] : sessions_) {
    for (const std::uint32_t shard : session.shards) {
      is_left_out[shard] = is_passed_over(shard, time, now);
    }
  }
  tally_.open(time, is_left_out);
}

bool Leader::is_laggard(std::uint32_t shard, Nanos now) const {
  return options_.passes_laggards && laggards_.has(shard, now);
}

bool Leader::is_gathered(Nanos cut_time) const {
  return gathering_.from <= cut_time && cut_time < gathering_.until;
}

// A patient cut is the chance of a laggard that runs.
bool Leader::is_passed_over(std::uint32_t shard, Nanos cut_time, Nanos now) const {
  return is_laggard(shard, now) &&
         !(cut_time == gathering_.patient && laggards_.declines(shard, now));
}

bool Leader::lacks_a_running_node(Nanos cut_time, Nanos now) const {
  return std::ranges::any_of(awaited_, [&](std::uint32_t shard) {
    return laggards_.declines(shard, now) && is_passed_over(shard, cut_time, now);
  });
}

bool Leader::has_a_distant_laggard(Nanos now) const {
  return std::ranges::any_of(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    return session.bound_width > kPatientHold && !session.shards.empty() &&
           is_laggard(session.shards[0], now) && rule_holds("give-a-laggard-time-to-ship");
  });
}

void Leader::note_absences(Nanos now) {
  next_laggard_at_ = Nanos::max();
  if (!options_.passes_laggards) return;
  for (const std::uint32_t shard : unready_shards()) {
    laggards_.note_missing(shard, now);
    if (!laggards_.has(shard, now)) {
      next_laggard_at_ = std::min(next_laggard_at_, laggards_.due(shard));
    }
  }
}

std::vector<std::uint32_t> Leader::unready_shards() const {
  std::vector<int> claimants(names_.size());
  std::vector<bool> is_awaited(names_.size());
  const Nanos now = env_.clock.steady();
  for (const std::uint32_t shard : awaited_) is_awaited[shard] = !is_laggard(shard, now);
  for (const auto& [node, session] : sessions_) {
    for (const std::uint32_t shard : session.shards) ++claimants[shard];
  }
  std::vector<std::uint32_t> unready;
  for (std::uint32_t shard = 0; shard < claimants.size(); ++shard) {
    const bool contested = rule_holds("one-claimant") && claimants[shard] > 1;
    if ((claimants[shard] == 0 && is_awaited[shard]) || contested) unready.push_back(shard);
  }
  return unready;
}

// No member places a cut later than this, and its next probe brings the verdict.
Nanos Leader::deadline_of(Nanos cut_time) const {
  return cut_time + kLongestEvidence + kLongestProbeGap +
         (cut_time == gathering_.patient ? schedule_.time_for_the_farthest() : 0ns);
}

void Leader::time_out_cuts(Nanos now) {
  for (auto oldest = tally_.oldest_open(); oldest && now >= deadline_of(*oldest);
       oldest = tally_.oldest_open()) {
    const auto missing = tally_.missing(*oldest);
    for (const auto& [node, session] : sessions_) {
      if (session.last_vouch > *oldest) continue;
      for (const std::uint32_t shard : session.shards) {
        if (!std::ranges::binary_search(missing, shard)) continue;
        last_declined_[shard] = now;
        laggards_.note_missing(shard, *oldest);
      }
    }
    tally_.fail(*oldest);
  }
}

void Leader::number_due_cuts(Nanos now) {
  while (const std::optional<Nanos> time = numbering_.take_due(now)) {
    const bool is_patient = time == gathering_.patient;
    const bool makes_way = is_gathered(*time) && !is_patient;
    makes_way || tally_.has_failed(*time) ? numbering_.refuse(*time)
                                          : numbering_.give(*time, is_patient);
  }
}

bool Leader::take_outcomes(Nanos now) {
  const std::vector<Outcome> outcomes = tally_.take_outcomes();
  for (const auto& [time, is_whole] : outcomes) {
    if (!options_.passes_laggards) {
      is_whole || !rule_holds("number-complete-cuts") ? numbering_.give(time, false)
                                                      : numbering_.refuse(time);
    }
    if (!is_whole) numbering_.note_broken(time);
    if (time == gathering_.patient) {
      if (!is_whole) gathering_.until = time;
      if (is_whole && gathering_.has_a_distant_laggard) gathering_.until += kTimeToShip;
      if (is_whole) schedule_.note_gap_closed();
    }
    schedule_.note_outcome(now, is_whole && !lacks_a_running_node(time, now));
  }
  if (outcomes.empty()) return false;
  survey_members(now);
  return !options_.passes_laggards;
}

void Leader::restart_grid(Nanos now) {
  survey_members(now);
  note_absences(now);
  for (auto& [node, session] : sessions_) {
    if (std::exchange(session.has_new_claim, false)) session.told = numbering_.decided();
  }
  const bool had_cuts = std::exchange(has_cuts_, unready_shards().empty());
  const Grid& grid = schedule_.restart(now, has_cuts_);
  tally_.start_at(has_cuts_ ? grid.from : Nanos::max());
  numbering_.restart(options_.passes_laggards ? grid : Grid{});
  if (gathering_.patient >= now) gathering_ = {};
  if (has_cuts_ || had_cuts) announce(grid, /*voids_earlier=*/true);
}

void Leader::revise_grid(Nanos now) {
  const std::optional<Grid> grid = schedule_.revise(now);
  if (!grid) return;
  if (options_.passes_laggards) numbering_.follow(*grid);
  announce(*grid, /*voids_earlier=*/false);
  if (!grid->patient) return;
  gathering_ = {grid->from, *grid->patient,
                *grid->patient + kGatheringTail + schedule_.time_for_the_farthest(),
                has_a_distant_laggard(now)};
  const Nanos since = schedule_.last_complete();
  if (std::exchange(warned_since_, since) == since) return;
  env_.log.warn(
      "no cut has completed for long: one may hold replies up to 20 ms, or two round trips to the "
      "leader");
}

void Leader::announce(const Grid& grid, bool voids_earlier) {
  grid_ = grid;
  for (auto& [node, session] : sessions_) {
    session.lacks_grid = true;
    session.grid_voids_earlier |= voids_earlier;
  }
  broadcast();
}

void Leader::advance() {
  const Nanos now = env_.clock.steady();
  roster_changed_ |= now >= next_laggard_at_;
  if (!roster_changed_) time_out_cuts(now);
  const bool are_outcomes_awaited = take_outcomes(now);
  number_due_cuts(now);
  std::exchange(roster_changed_, false) ? restart_grid(now) : revise_grid(now);
  const bool is_idle = schedule_.is_idle();
  if (std::exchange(has_told_of_idleness_, is_idle) != is_idle || are_outcomes_awaited) broadcast();

  const auto oldest = tally_.oldest_open();
  const Nanos next = oldest ? deadline_of(*oldest) : next_laggard_at_;
  if (next == Nanos::max()) return timer_->cancel();
  if (std::exchange(timer_due_, next) != next || !timer_->is_set()) {
    timer_->set(std::max(next - now, 0ns));
  }
}

void Leader::survey_members(Nanos now) {
  std::vector<Nanos> widths;
  std::vector<Nanos> lateness;
  for (const auto& [node, session] : sessions_) {
    if (session.shards.empty()) continue;
    widths.push_back(session.bound_width);
    lateness.push_back(session.lateness);
  }
  schedule_.note_bounds(std::move(widths));
  schedule_.note_lateness(std::move(lateness), now);
}

void Leader::tell(Session& session, wire::ToMember& message) {
  message.set_idle(schedule_.is_idle());
  session.awaits_news = false;
  if (!session.shards.empty()) {
    numbering_.tell(std::exchange(session.told, numbering_.decided()), message);
    if (std::exchange(session.lacks_grid, false)) {
      *message.mutable_grid() = to_wire(grid_);
      message.mutable_grid()->set_voids_earlier(std::exchange(session.grid_voids_earlier, false));
    }
  }
  session.channel->send({.head = message.SerializeAsString()});
}

void Leader::broadcast() {
  news_resumes_at_.clear();
  for (auto& [node, session] : sessions_) session.awaits_news = !session.shards.empty();
  send_news_in_slices();
}

bool Leader::send_news(std::size_t most_members) {
  for (auto next = sessions_.lower_bound(news_resumes_at_); next != sessions_.end(); ++next) {
    news_resumes_at_ = next->first;
    if (most_members-- == 0) return true;
    if (wire::ToMember news; next->second.awaits_news) tell(next->second, news);
  }
  return false;
}

// The leader's own writes must not wait for a system call to each node of the site.
void Leader::send_news_in_slices() {
  if (!send_news(kMembersPerSlice) || std::exchange(is_slice_posted_, true)) return;
  env_.loop.post(lifetime_.guard([this] {
    is_slice_posted_ = false;
    send_news_in_slices();
  }));
}

bool Leader::is_out_of_reach() const {
  if (env_.clock.steady() < began_at_ + kTimeToGreetOne * std::ssize(options_.site_nodes)) {
    return false;
  }
  // Else all the others would be left behind. If it was as far from the last leader, the whole site
  // is slow, and only a leader that stays can bring a patient cut.
  const Nanos too_wide = 2 * options_.hold_limit;
  const bool is_odd_one = options_.passes_laggards && sessions_.size() > 2 && own_bound_ < too_wide;
  const bool may_be_slow_all_over =
      own_bound_ > kHopelessBound && rule_holds("a-slow-site-keeps-its-leader");
  if (may_be_slow_all_over && env_.clock.steady() < began_at_ + kTimeForPatience) return false;
  // Of two nodes, each is as far from the other, and only etcd can tell which is at fault.
  const Nanos hopeless =
      options_.site_nodes.size() == 2 && !own_network_.is_slow() ? kWidestBound : kHopelessBound;
  // Bounds like those on the last leader's clock are the network's doing.
  const Nanos bar = is_odd_one ? std::min(std::max(too_wide, 2 * own_bound_), hopeless) : hopeless;
  auto is_hopeless = [&](const auto& entry) {
    return entry.first == options_.node || entry.second.bound_width > bar;
  };
  if (sessions_.size() <= 1 || !std::ranges::all_of(sessions_, is_hopeless)) return false;
  Stats stats;
  fill(stats);
  // In a large site some host is often starved, and a new leader would cost all of them cuts.
  const bool has_lasted = env_.clock.steady() - schedule_.last_complete() >= kPatienceForAFew;
  return stats.blocking_shards.size() > (has_lasted ? 0 : (sessions_.size() - 1) / kNodesPerFew);
}

void Leader::fill(Stats& stats) const {
  stats.period = schedule_.period();
  const Nanos now = env_.clock.steady();
  const Nanos recently = now - kNameBlockersAfter;
  std::set<std::uint32_t> blocking;
  for (const std::uint32_t shard : awaited_) {
    if (is_laggard(shard, now)) blocking.insert(shard);
  }
  // While some are passed over, the others' odd refusal blocks nothing.
  if (schedule_.last_complete() <= recently) {
    const bool has_laggards = !blocking.empty();
    for (const std::uint32_t shard : unready_shards()) blocking.insert(shard);
    for (std::uint32_t shard = 0; shard < names_.size() && !has_laggards; ++shard) {
      if (last_declined_[shard] > recently) blocking.insert(shard);
    }
    if (const auto oldest = tally_.oldest_open(); oldest && *oldest < recently && !has_laggards) {
      for (const std::uint32_t shard : tally_.missing(*oldest)) blocking.insert(shard);
    }
  }
  for (const std::uint32_t shard : blocking) stats.blocking_shards.push_back(names_[shard]);
}

}  // namespace tidemark::cut
