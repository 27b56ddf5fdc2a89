#include "cut/leader.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::cut {
namespace {

constexpr std::size_t kMostShards = 1U << 17U;
constexpr std::size_t kMembersPerSlice = 8;
constexpr Nanos kNameBlockersAfter = 1s;
// A new leader counts afresh towards a patient cut, so it must not come late in that count.
constexpr Nanos kLatestTrial = 3s;
constexpr std::size_t kFewestForTrial = 3;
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

Leader::Leader(env::Env env, const Options& options, bool is_deputy, Events events)
    : env_(env),
      options_(options),
      events_(std::move(events)),
      term_(draw_term(env.loop)),
      scout_(env.clock.steady(), is_deputy),
      schedule_(options, env.clock.steady()),
      timer_(env.loop.timer([this] { advance(); })) {
  on_shards_changed();
}

std::uint32_t Leader::index_of(const std::string& shard) {
  const std::uint32_t index = index_in(names_, shard);
  last_declined_.resize(names_.size(), Nanos::min());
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
  sessions_.erase(session);
  events_.on_departure();
  advance();
}

void Leader::log_refusal(const std::string& node, const std::string& reason) {
  if (std::exchange(logged_refusals_[node], reason) == reason) return;
  env_.log.error("{} may not take part in cuts: {}", node, reason);
}

Status Leader::on_message(const std::string& node, const env::Message& message) {
  const Nanos now = env_.clock.steady();
  Session& session = sessions_.at(node);
  if (session.has_moved) return {};
  const auto parsed = parse_to_leader(message.head);
  TRY(parsed);
  if (parsed->has_hello() == session.welcomed) return fail("it sent a message out of turn");
  if (session.channel->queued_bytes() > kMostQueuedBytes) return fail("it does not read");

  if (parsed->has_probe()) {
    wire::ToMember reply;
    reply.mutable_echo()->set_time(now.count());
    reply.mutable_echo()->set_turnaround((now - message.arrived.value_or(now)).count());
    reply.mutable_echo()->set_check_gap(schedule_.check_round(tally_.awaited_before(now)).count());
    reply.set_idle(schedule_.is_idle());
    session.channel->send({.head = reply.SerializeAsString()});
    session.bound_width = Nanos{parsed->probe().bound_width()};
    session.usual_width += (session.bound_width - session.usual_width) / 8;
  }
  if (parsed->has_hello()) on_hello(node, parsed->hello());
  if (parsed->has_claim()) TRY(on_claim(session, parsed->claim()));
  if (parsed->has_verdict()) on_verdict(session, parsed->verdict());
  if (parsed->has_holding()) on_holding(session, Nanos{parsed->holding()});
  if (parsed->has_trial_result()) {
    const bool is_compared = node == options_.node || node == scout_.candidate();
    scout_.add_result(node, is_compared ? std::nullopt : std::optional(parsed->trial_result()));
  }
  if (parsed->wrote()) schedule_.note_write(now);
  roster_changed_ |= std::exchange(session.silent, false);
  advance();
  return {};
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
  if (!session.welcomed || deputy_.empty() || hello.is_trial()) return;
  if (hello.lost_deputy() == deputy_) {
    env_.log.info("leading the cuts again, as {} could not follow {}", node, deputy_);
    return events_.on_recall();
  }
  wire::ToMember referral;
  referral.set_deputy(deputy_);
  session.channel->send({.head = referral.SerializeAsString()});
  session.has_moved = true;
}

void Leader::refer_to(const std::string& deputy) {
  if (std::exchange(deputy_, deputy) == deputy) return;
  scout_.end();
  scout_.rest(env_.clock.steady());
  schedule_ = Schedule(options_, env_.clock.steady());
  if (deputy.empty()) return;
  wire::ToMember news;
  news.set_deputy(deputy);
  tell_everyone(news);
  send_news(sessions_.size());  // A deputy ends as soon as its own node has moved.
  for (auto& [node, session] : sessions_) {
    session.has_moved = session.welcomed;
    session.shards.clear();
  }
  take_roster();
  term_ = draw_term(env_.loop);
}

Status Leader::on_claim(Session& session, const wire::Claim& claim) {
  if (names_.size() + claim.shards_size() > kMostShards) return fail("it claims too many shards");
  std::vector<std::uint32_t> shards;
  for (const std::string& shard : claim.shards()) shards.push_back(index_of(shard));
  roster_changed_ |= std::exchange(session.shards, shards) != shards;
  return {};
}

void Leader::on_verdict(const Session& session, const wire::Verdict& verdict) {
  tally_.raise_number(verdict.highest_number());
  schedule_.note_replies(verdict.requests(), verdict.slow_replies());
  const Nanos time{verdict.time()};
  if (verdict.vouches()) return tally_.vouch(time, session.shards);
  if (verdict.announced_late() && tally_.is_open(time)) schedule_.note_announced_late();
  if (options_.method == Method::kBarrier && !tally_.is_open(time)) return;
  // A node that gives up on a barrier was kept waiting by those that have not marked it.
  for (const auto shard : holding_.is_open(time) ? holding_.missing(time) : session.shards) {
    last_declined_[shard] = env_.clock.steady();
  }
  tally_.fail(time);
}

void Leader::on_holding(const Session& session, Nanos time) {
  holding_.vouch(time, session.shards);
  for (const Outcome& outcome : holding_.take_outcomes()) {
    if (outcome.number == 0) continue;
    wire::ToMember news;
    news.set_release(outcome.time.count());
    broadcast(news);
  }
}

std::vector<std::uint32_t> Leader::unready_shards() const {
  std::vector<int> claimants(names_.size());
  std::vector<bool> silent(names_.size());
  std::vector<bool> is_awaited(names_.size());
  for (const std::uint32_t shard : awaited_) is_awaited[shard] = true;
  for (const auto& [node, session] : sessions_) {
    for (const std::uint32_t shard : session.shards) {
      ++claimants[shard];
      silent[shard] = session.silent;
    }
  }
  std::vector<std::uint32_t> unready;
  for (std::uint32_t shard = 0; shard < claimants.size(); ++shard) {
    const bool contested = rule_holds("one-claimant") && claimants[shard] > 1;
    if ((claimants[shard] == 0 && is_awaited[shard]) || contested || silent[shard])
      unready.push_back(shard);
  }
  return unready;
}

void Leader::take_roster() {
  tally_.fail_all();
  is_excused_.assign(names_.size(), true);
  for (const auto& [node, session] : sessions_) {
    for (const std::uint32_t shard : session.shards) is_excused_[shard] = false;
  }
  ready_ = std::ranges::count(is_excused_, false) > 0 && unready_shards().empty();
}

void Leader::time_out_cuts(Nanos now) {
  const auto oldest = tally_.oldest_open();
  if (!oldest || now < *oldest + vouch_timeout(options_.site_nodes.size())) return;
  const auto missing = (holding_.is_open(*oldest) ? holding_ : tally_).missing(*oldest);
  for (const std::uint32_t shard : missing) last_declined_[shard] = now;
  for (auto& [node, session] : sessions_) {
    session.silent |=
        !session.shards.empty() && std::ranges::binary_search(missing, session.shards[0]);
  }
  roster_changed_ = true;
}

void Leader::advance() {
  const Nanos now = env_.clock.steady();
  time_out_cuts(now);
  if (std::exchange(roster_changed_, false)) take_roster();
  review_trial(now);
  const bool may_announce = ready_ && !scout_.has_won();

  wire::ToMember news;
  for (const Outcome& outcome : tally_.take_outcomes()) {
    wire::Outcome& sent = *news.add_outcomes();
    sent.set_time(outcome.time.count());
    sent.set_number(outcome.number);
    holding_.fail(outcome.time);
    if (outcome.number != 0) schedule_.note_complete(now);
    schedule_.update_idleness(now);
  }
  const bool has_failed = !news.outcomes().empty() && news.outcomes().rbegin()->number() == 0;
  if (has_failed && !tally_.oldest_open()) schedule_.note_failed(now);
  // An announcement that is nearly due rides with the outcomes, which saves a message.
  const Nanos early =
      news.outcomes().empty() ? 0ns : std::min(schedule_.lead(), schedule_.period());
  if (may_announce && now + early >= schedule_.announce_by())
    announce(now, *news.mutable_announcement());
  if (news.has_announcement() || !news.outcomes().empty()) broadcast(news);
  if (scout_.has_won() && !tally_.oldest_open()) {
    env_.log.info("handing the cuts over: {}", scout_.findings());
    refer_to(std::string(scout_.candidate()));
  }

  Nanos next = may_announce ? schedule_.announce_by() : Nanos::max();
  if (const auto oldest = tally_.oldest_open())
    next = std::min(next, *oldest + vouch_timeout(options_.site_nodes.size()));
  if (next == Nanos::max()) return timer_->cancel();
  if (std::exchange(timer_target_, next) != next || !timer_->is_set()) {
    timer_->set(std::max(next - now, 0ns));
  }
}

void Leader::announce(Nanos now, wire::Announcement& announcement) {
  std::vector<Nanos> widths;
  for (const auto& [node, session] : sessions_) {
    if (!session.shards.empty()) widths.push_back(session.bound_width);
  }
  schedule_.note_bounds(std::move(widths));
  const auto [time, patient] = schedule_.take_next(now);
  tally_.open(time, is_excused_);
  announcement.set_time(time.count());
  announcement.set_patient(patient);
  announcement.set_check_spread(schedule_.check_round(options_.site_nodes.size()).count());
  announcement.set_barrier(options_.method == Method::kBarrier);
  if (announcement.barrier()) holding_.open(time, is_excused_);
  if (patient &&
      std::exchange(warned_since_, schedule_.last_complete()) != schedule_.last_complete()) {
    env_.log.warn("no cut has completed for 15 s: one may hold replies up to 20 ms");
  }
}

void Leader::review_trial(Nanos now) {
  if (!scout_.candidate().empty() &&
      (!ready_ || scout_.has_lost(now) || !sessions_.contains(scout_.candidate()))) {
    env_.log.info("keeping the cuts: {}", scout_.findings());
    scout_.end();
    wire::ToMember news;
    news.set_candidate("");
    tell_everyone(news);
  }
  if (ready_ && options_.method == Method::kBoundedTime && sessions_.size() >= kFewestForTrial &&
      now - schedule_.last_complete() < kLatestTrial &&
      scout_.wants_trial(now, schedule_.median_bound())) {
    begin_trial(now);
  }
}

void Leader::begin_trial(Nanos now) {
  std::set<std::string> members;
  std::pair<Nanos, std::string> narrowest{Nanos::max(), ""};
  for (const auto& [node, session] : sessions_) {
    if (!session.welcomed || session.has_moved) continue;
    members.insert(node);
    if (node != options_.node) narrowest = std::min(narrowest, {session.usual_width, node});
  }
  if (narrowest.second.empty()) return;
  scout_.begin(now, schedule_.median_bound(), narrowest.second, std::move(members));
  wire::ToMember news;
  news.set_candidate(scout_.candidate());
  tell_everyone(news);
}

void Leader::tell_everyone(const wire::ToMember& news) {
  start_news(news, [](const Session& session) { return session.welcomed && !session.has_moved; });
}

void Leader::broadcast(wire::ToMember& news) {
  news.set_idle(schedule_.is_idle());
  start_news(news, [](const Session& session) { return !session.shards.empty(); });
}

void Leader::start_news(const wire::ToMember& news, bool (*is_for)(const Session&)) {
  send_news(sessions_.size());
  news_ = news.SerializeAsString();
  news_resumes_at_.clear();
  for (auto& [node, session] : sessions_) session.awaits_news = is_for(session);
  send_news_in_slices();
}

bool Leader::send_news(std::size_t most_members) {
  for (auto next = sessions_.lower_bound(news_resumes_at_); next != sessions_.end(); ++next) {
    news_resumes_at_ = next->first;
    if (most_members-- == 0) return true;
    Session& session = next->second;
    if (std::exchange(session.awaits_news, false)) session.channel->send({.head = news_});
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

void Leader::fill(Stats& stats) const {
  stats.period = schedule_.period();
  const Nanos recently = env_.clock.steady() - kNameBlockersAfter;
  if (schedule_.last_complete() > recently) return;
  const auto unready = unready_shards();
  for (std::uint32_t shard = 0; shard < names_.size(); ++shard) {
    if (last_declined_[shard] > recently || std::ranges::binary_search(unready, shard)) {
      stats.blocking_shards.push_back(names_[shard]);
    }
  }
}

}  // namespace tidemark::cut
