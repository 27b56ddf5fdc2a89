#include "notes/poll.h"

#include <algorithm>

#include "base/check.h"
#include "base/rules.h"
#include "notes/ballot_box.h"
#include "wire/owners.h"

namespace tidemark::notes {
namespace {

constexpr std::ptrdiff_t kMost = 2;
constexpr Nanos kFirstBackOff = 20ms;
constexpr Nanos kLongestBackOff = 3s;  // Rivals on slow disks must let each other finish.
constexpr Nanos kUnreadyDelay = 100ms;

}  // namespace

Poll::Poll(env::Env env, Question question, Events events)
    : env_(env),
      question_(std::move(question)),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { begin(); })) {
  std::ranges::sort(question_.voters);
  ballot_.set_number(highest_number_);
  ballot_.set_proposer(env.loop.random());
  for (const std::string& voter : question_.voters) {
    Line& line = lines_.emplace_back();
    line.dialer = std::make_unique<env::Dialer>(
        env, kVotesService, env::ChannelOptions{},
        env::Dialer::Events{[this, &line] { send(line, false); },
                            [this, &line](const env::Message& reply) { on_answer(line, reply); },
                            [this, &line](const Error&) { on_close(line); }});
    line.dialer->aim_at(voter);
  }
}

void Poll::begin() {
  phase_ = Phase::kPreparing;
  ballot_.set_number(++highest_number_);
  for (Line& line : lines_) {
    line = {.dialer = std::move(line.dialer), .is_awaited = line.is_awaited};
    send(line, false);
  }
}

// The first refusal is no sign of a rival: it only tells which numbers are used.
void Poll::rest() {
  phase_ = Phase::kResting;
  timer_->set(back_off_ / 2 + Nanos(env_.loop.random() % (back_off_.count() / 2 + 1)));
  back_off_ = std::clamp(back_off_ * 2, kFirstBackOff, kLongestBackOff);
}

void Poll::on_close(Line& line) {
  const bool was_awaited = line.is_awaited;
  if (phase_ == Phase::kAccepting && line.has_accepted) --needed_;
  line = {.dialer = std::move(line.dialer)};
  if (phase_ == Phase::kAccepting && std::ranges::count_if(lines_, &Line::decides) < needed_)
    rest();
  if (phase_ == Phase::kPreparing && was_awaited) events_.on_promise();
}

void Poll::on_answer(Line& line, const env::Message& message) {
  const auto answer = wire::unpack<proto::FromVoter>(message.head).value_or(proto::FromVoter{});
  if (answer.answer() == proto::FromVoter::UNREADY) {
    line.dialer->redial(kUnreadyDelay);
    on_close(line);
    if (wire::supersedes(answer.epoch(), question_.epoch, question_.shard)) {
      events_.on_superseded(answer.epoch());
    }
    return;
  }
  highest_number_ = std::max(highest_number_, answer.slot().promised().number());
  if (is_below(answer.ballot(), ballot_) || phase_ == Phase::kResting) return;
  if (answer.answer() == proto::FromVoter::ACCEPTED) return on_acceptance(line);
  if (phase_ != Phase::kPreparing && !line.decides) return on_late_answer(line, answer.slot());
  if (answer.answer() == proto::FromVoter::REFUSED) {
    if (phase_ != Phase::kDecided) rest();
    return;
  }
  line.promise = answer.slot();
  ++promises_heard_;
  events_.on_promise();
}

void Poll::on_late_answer(Line& line, const proto::Slot& slot) {
  if (std::ranges::equal(slot.vote().voters(), question_.voters) ||
      !rule_holds("enrol-in-a-later-round")) {
    if (!is_below(ballot_, slot.promised())) send(line, true);
    return;
  }
  line.is_awaited = true;
  if (phase_ == Phase::kDecided) rest();
}

void Poll::on_acceptance(Line& line) {
  line.has_accepted = line.decides;
  if (phase_ != Phase::kAccepting || std::ranges::count_if(lines_, &Line::has_accepted) < needed_) {
    return;
  }
  phase_ = Phase::kDecided;
  back_off_ = 0ns;
  for (Line& other : lines_) {
    if (other.is_to_be_enrolled) send(other, true);
  }
  if (std::ranges::any_of(lines_, &Line::is_awaited)) rest();
  events_.on_decided(proposal_);
}

proto::Vote Poll::latest() const {
  const proto::Vote* last = nullptr;
  for (const Line& line : lines_) {
    if (!line.promise || !line.promise->has_vote()) continue;
    const proto::Vote& vote = line.promise->vote();
    // Only first votes have equal ballots and different owners.
    if (last == nullptr || is_below(last->ballot(), vote.ballot()) ||
        (!is_below(vote.ballot(), last->ballot()) && wire::is_later(vote.owner(), last->owner()))) {
      last = &vote;
    }
  }
  return last != nullptr ? *last : proto::Vote{};
}

bool Poll::counts(const Line& line, const proto::Vote& last) const {
  if (!line.promise) return false;
  const bool is_named =
      last.voters().empty() || std::ranges::count(last.voters(), line.dialer->node()) > 0;
  return (line.promise->has_vote() && is_named) || !rule_holds("a-blank-voter-abstains");
}

bool Poll::do_most_count() const {
  auto is_counted = [this, last = latest()](const Line& line) { return counts(line, last); };
  return std::ranges::count_if(lines_, is_counted) >= kMost;
}

bool Poll::has_heard_all() const {
  const proto::Vote last = latest();
  return silent().empty() &&
         (last.voters().empty() || std::ranges::equal(last.voters(), question_.voters));
}

bool Poll::may_propose(Basis basis) const {
  auto holds_it_up = [](const Line& line) { return line.is_awaited && !line.promise; };
  if (phase_ != Phase::kPreparing || std::ranges::any_of(lines_, holds_it_up)) return false;
  if (basis != Basis::kQuorum) {
    return std::ssize(lines_) - std::ssize(silent()) >= (basis == Basis::kVouched ? kMost : 1);
  }
  return do_most_count() || has_heard_all();
}

void Poll::propose(proto::Vote vote, Basis basis) {
  CHECK(may_propose(basis));
  const proto::Vote last = latest();
  // A blank voter may have lost a vote that was cast after the others had promised.
  const bool takes_any = basis != Basis::kQuorum || !do_most_count();
  phase_ = Phase::kAccepting;
  needed_ = basis == Basis::kOperator ? 1 : kMost;
  proposal_ = std::move(vote);
  *proposal_.mutable_ballot() = ballot_;
  proposal_.mutable_voters()->Assign(question_.voters.begin(), question_.voters.end());
  for (Line& line : lines_) {
    line.is_awaited = false;
    line.decides = line.promise && (takes_any || counts(line, last));
    line.is_to_be_enrolled = line.promise && !line.decides;
    if (line.decides) send(line, true);
  }
}

std::vector<std::string> Poll::silent() const {
  std::vector<std::string> nodes;
  for (const Line& line : lines_) {
    if (!line.promise) nodes.push_back(line.dialer->node());
  }
  return nodes;
}

bool Poll::reaches(const std::string& voter) const {
  return std::ranges::any_of(lines_, [&](const Line& line) {
    return line.dialer->node() == voter && line.dialer->has_answered();
  });
}

void Poll::send(Line& line, bool asks_to_accept) {
  proto::ToVoter request;
  request.set_version(kVotesVersion);
  request.set_shard(question_.shard);
  request.set_epoch(question_.epoch.number());
  request.set_epoch_ballot(question_.epoch.ballot());
  *request.mutable_known() = wire::last_move(question_.epoch, question_.shard);
  asks_to_accept ? void(*request.mutable_accept() = proposal_)
                 : void(*request.mutable_prepare() = ballot_);
  line.dialer->send(wire::pack(request));
}

}  // namespace tidemark::notes
