#include "ship/standby_line.h"

#include <algorithm>

#include "base/rules.h"
#include "ship/detour.h"
#include "ship/hedge.h"
#include "wire/owners.h"
#include "wire/pack.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kRetryDelay = 1s;
constexpr Nanos kOtherCopyDelay = 100ms;
constexpr Nanos kLookAroundDelay = 10ms;
constexpr int kMaxBriefRefusals = 50;
constexpr int kUnusable = -1;
constexpr int kBehind = 2;
constexpr int kExact = 3;
constexpr int kSickButInStep = 4;
constexpr int kInStep = 5;

// It would all be sent again.
bool lacks_part_of_a_cycle(const proto::Progress& held, const proto::Progress& delivered) {
  return delivered.has_newest() && delivered.partial().cycle() != 0 &&
         (!held.has_partial() || held.channel() != delivered.channel() ||
          held.batches() < delivered.batches());
}

}  // namespace

StandbyLine::StandbyLine(env::Env env, Terms terms, Events events)
    : terms_(std::move(terms)),
      events_(std::move(events)),
      hedge_(std::make_unique<Hedge>(env, terms_, [this] { leave_silent_copy(); })),
      detour_(std::make_unique<Detour>(
          env::Env{env.clock, env.loop, env.disk, *hedge_, env.etcd, env.log},
          [this] {
            hedge_->stop();
            dialer_.redial(0ns);
            events_.on_close({"it is changing its route"});
          })),
      dialer_({env.clock, env.loop, env.disk, *detour_, env.etcd, env.log},
              service_of(terms_.shard), kAcrossTheLink,
              {[this] { greet(); }, [this](const env::Message& message) { on_message(message); },
               [this](const Error& error) {
                 hedge_->stop();
                 events_.on_close(error);
                 ++closes_;
                 too_large_.erase(this->node());
                 tried_in_vain_.insert(this->node());
                 note_unusable();
                 if (nodes_.size() > 1) try_next_copy(kOtherCopyDelay);
               }}),
      lookout_(env, terms_,
               [this] {
                 events_.on_close({"the other copy is current, and this one is not"});
                 try_next_copy(0ns);
               }),
      thin_route_(env, service_of(terms_.shard),
                  {[this] { return Way{node(), carrier()}; }, [this] { return other_ways(); },
                   [this](const Way& way) { take(way); }, [this] { detour_->let_go(); }}) {}

StandbyLine::~StandbyLine() = default;

void StandbyLine::set_carriers(std::vector<std::string> nodes) {
  detour_->set_carriers(std::move(nodes));
}

std::string StandbyLine::carrier() const { return detour_->carrier(); }

void StandbyLine::aim_at(std::vector<std::string> nodes) {
  lookout_.stop();
  hedge_->stop();
  nodes_ = std::move(nodes);
  home_ = nodes_.front();
  dialer_.aim_at(nodes_.front());
}

StandbyLine::Rank StandbyLine::rank_of(const proto::Ack& ack) const {
  const proto::Progress& held = ack.durable();
  const bool is_this_epoch = held.epoch() == terms_.epoch.number();
  if (!is_this_epoch || !is_exact(held)) {
    return {is_this_epoch || held.diverged_epoch() != 0 ? 1 : 0, {}};
  }
  // One that is cut off from its site takes an old cut for the committed one.
  const Lsn exact{held.exact().lsn()};
  if (events_.listed_from && exact < events_.listed_from()) return {kBehind, exact};
  if (!ack.has_committed()) return {kExact, {}};
  return {ack.is_sick() ? kSickButInStep : kInStep, {}};
}

void StandbyLine::look_out(const proto::Ack& ack) {
  if (nodes_.size() == 1 || !rule_holds("look-out-for-a-current-copy")) return;
  const int fitness = rank_of(ack).first;
  if (fitness >= kSickButInStep) return lookout_.on_in_step();
  const Lsn exact{ack.durable().exact().lsn()};
  lookout_.watch(nodes_.back(), fitness >= kBehind ? std::optional(exact) : std::nullopt);
}

bool StandbyLine::is_best_copy(const proto::Ack& first_ack) {
  const Rank rank = rank_of(first_ack);
  if (rank.first == kInStep || nodes_.size() == 1) return true;
  ranks_[node()] = rank;
  const auto other = ranks_.find(nodes_.back());
  return other != ranks_.end() &&
         (rank > other->second || (rank == other->second && node() == home_));
}

// Only a copy that fails while the other answers counts as unusable: else it may be the link.
void StandbyLine::note_unusable() {
  if (ranks_.empty() || ranks_.contains(node())) return ranks_.clear();
  ranks_[node()] = {kUnusable, {}};
}

void StandbyLine::note_image(const proto::ToSource& message) {
  if (const auto& members = message.ack().members(); !members.empty()) {
    members_.assign(members.begin(), members.end());
  }
  has_heard_doubt_ = message.refusal().may_lack_image();
  if (has_heard_doubt_) {
    tried_in_vain_.insert(node());
  } else {
    tried_in_vain_.clear();
  }
}

// A copy that is silent may have the volume, and would lose it to a partner that lacks it.
void StandbyLine::note_too_large(const proto::Refusal& refusal) {
  too_large_[node()] = {refusal.too_large().begin(), refusal.too_large().end()};
  for (const std::string& volume : refusal.too_large()) {
    auto says_so = [&](const std::string& copy) { return too_large_[copy].contains(volume); };
    if (std::ranges::all_of(nodes_, says_so)) events_.on_too_large(volume);
  }
}

void StandbyLine::suspect_silence() {
  if (nodes_.size() == 1 || !has_chosen_ || !carrier().empty()) return;
  if (rule_holds("leave-a-silent-copy")) hedge_->ask(nodes_.back(), Lsn{last_held_.exact().lsn()});
}

void StandbyLine::leave_silent_copy() {
  events_.on_close({"it is silent, also to the other copy"});
  sick_ = node();
  ranks_[node()] = {kUnusable, {}};
  turn_to_next_copy(0ns);
}

void StandbyLine::try_next_copy(Nanos delay) {
  hedge_->stop();
  turn_to_next_copy(delay);
}

void StandbyLine::turn_to_next_copy(Nanos delay) {
  lookout_.stop();
  std::ranges::rotate(nodes_, nodes_.begin() + 1);
  dialer_.aim_at(nodes_.front());
  dialer_.redial(delay);
}

std::vector<Way> StandbyLine::other_ways() {
  std::vector<Way> ways;
  if (!carrier().empty()) ways.push_back({node(), ""});
  if (nodes_.size() > 1) ways.push_back({nodes_.back(), carrier()});
  for (std::string& other : detour_->draw_carriers()) ways.push_back({node(), std::move(other)});
  return ways;
}

void StandbyLine::take(const Way& way) {
  hedge_->stop();
  events_.on_close({"its route is thin, and it is taking another"});
  if (way.carrier != carrier()) detour_->keep_to(way.carrier);
  way.node == node() ? dialer_.redial(0ns) : try_next_copy(0ns);
}

void StandbyLine::hang_up(const Error& reason) {
  hedge_->stop();
  dialer_.redial(kRetryDelay);
  events_.on_close(reason);
}

void StandbyLine::greet() {
  has_chosen_ = false;
  proto::ToStandby message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_version(kProtocolVersion);
  *hello.mutable_epoch() = terms_.epoch;
  if (terms_.layout) *hello.mutable_layout() = *terms_.layout;
  if (terms_.mandate) *hello.mutable_mandate() = *terms_.mandate;
  if (events_.run_ends) *hello.mutable_run_ends() = events_.run_ends();
  hello.set_secret(terms_.secret);
  hello.mutable_kin()->Assign(terms_.kin.begin(), terms_.kin.end());
  hello.set_is_other_copy_sick(!sick_.empty() && sick_ != node());
  dialer_.send(wire::pack(message));
  events_.on_dial();
}

void StandbyLine::on_message(const env::Message& message) {
  hedge_->stop();
  auto parsed = wire::unpack<proto::ToSource>(message.head);
  if (!parsed) return hang_up({"the standby sent something that cannot be parsed"});
  if (parsed->has_ack() && !has_chosen_) {
    too_large_.clear();
    // If both were out of reach, it was the link. A change of copy resends a cycle by reference.
    // So the last one also gets a second try if only it has part of one.
    const std::size_t closes = std::exchange(closes_, 0);
    const bool would_resend =
        lacks_part_of_a_cycle(parsed->ack().durable(), std::exchange(last_held_, {})) &&
        rule_holds("return-to-the-copy-with-half-a-cycle");
    if ((closes >= nodes_.size() || (closes > 0 && would_resend)) && nodes_.size() > 1 &&
        nodes_.back() == last_chosen_) {
      return try_next_copy(kLookAroundDelay);
    }
    if (!is_best_copy(parsed->ack())) return try_next_copy(kLookAroundDelay);
    has_chosen_ = true;
    last_chosen_ = node();
    sick_.clear();
    ranks_.clear();
    brief_refusals_ = 0;
    members_.clear();
  }
  note_image(*parsed);
  if (parsed->has_ack()) {
    last_held_ = parsed->ack().durable();
    look_out(parsed->ack());
  }
  if (!parsed->has_refusal()) return events_.on_message(std::move(*parsed));
  const proto::Refusal& refusal = parsed->refusal();
  events_.on_close(Error{refusal.reason()});
  if (events_.on_too_large) note_too_large(refusal);
  if (refusal.is_sick() && nodes_.size() > 1 && std::exchange(sick_, node()).empty()) {
    closes_ = 0;
    ranks_[node()] = {kUnusable, {}};
    return try_next_copy(0ns);
  }
  const bool has_other_choice = !ranks_.empty();
  if (!refusal.is_brief() || ++brief_refusals_ > kMaxBriefRefusals) note_unusable();
  try_next_copy(refusal.is_brief() || has_other_choice || (node() == home_ && nodes_.size() > 1)
                    ? kOtherCopyDelay
                    : kRetryDelay);
  if (wire::supersedes(refusal.epoch(), terms_.epoch, terms_.shard)) {
    events_.on_higher_epoch(refusal.epoch());
  }
}

}  // namespace tidemark::ship
