#include "takeover/succession.h"

#include <fmt/ranges.h>

#include "base/rules.h"
#include "takeover/key_evidence.h"

namespace tidemark::takeover {
namespace {

using Basis = notes::Poll::Basis;

constexpr Nanos kTick = 250ms;
constexpr Nanos kQuietWait = 1s;

}  // namespace

Succession::Succession(env::Env env, notes::Poll::Question question, wire::Owner heir, Nanos delay,
                       Events events)
    : env_(env),
      question_(std::move(question)),
      heir_(std::move(heir)),
      events_(std::move(events)),
      key_(env.etcd, mirror::key_of(question_.shard), mirror::kVersion),
      timer_(env.loop.timer([this] { step(); })) {
  timer_->set(delay);
}

void Succession::step() {
  if (has_ended_) return poll_.reset();
  timer_->set(kTick);
  if (!poll_ || std::exchange(is_outdated_, false)) {
    auto on_promise = [this] {
      if (poll_->may_propose(Basis::kVouched)) timer_->set(0ns);
    };
    auto on_decided = [this](const notes::proto::Vote& vote) {
      learn(wire::with_move(question_.epoch, question_.shard, vote.owner()));
    };
    poll_.emplace(
        env_, question_,
        notes::Poll::Events{on_promise, on_decided, std::bind_front(&Succession::learn, this)});
  } else if (poll_->may_propose(Basis::kQuorum) &&
             wire::is_later(poll_->latest().owner(), known())) {
    poll_->propose(poll_->latest(), Basis::kQuorum);
  } else if (!is_busy_) {
    read();
  }
}

void Succession::learn(const wire::Epoch& later) {
  events_.on_move(later);
  if (later.number() != question_.epoch.number()) return;  // The node may not believe that.
  wire::add_moves_of(question_.epoch, later);
  has_ended_ |= !wire::is_later(heir_, known());
  is_outdated_ = true;
  is_busy_ = false;
  lifetime_.renew();
  timer_->set(0ns);
}

void Succession::read() {
  is_busy_ = true;
  auto on_read = [this, heard = poll_->promises_heard()](const Result<site::Doubt>& doubt) {
    is_busy_ = false;
    if (doubt) on_key(*doubt, heard == poll_->promises_heard());
  };
  read_key_with_doubt(env_.etcd, key_, lifetime_, on_read);
}

// An owner swaps the key before it claims. So any claim that this read misses meets the promises.
void Succession::on_key(const site::Doubt& doubt, bool is_after_the_promises) {
  const mirror::ShardKey& key = key_.value();
  if (!wire::same(mirror::owner_in(key, question_.epoch.number()), heir_)) {
    has_ended_ = true;
    return;
  }
  if (key.state() != mirror::ShardKey::HANDING_OVER) {
    return learn(wire::with_move(question_.epoch, question_.shard, heir_));
  }
  if (!is_after_the_promises) return timer_->set(0ns);
  const env::Revision written_at = mirror::KeyState{key_.entry(), key}.rests_on();
  const bool is_evidence =
      doubt.is_unbroken_since(written_at) || !rule_holds("no-vote-on-a-doubted-handover");
  notes::proto::Vote vote = poll_->latest();
  Basis basis = is_evidence ? Basis::kVouched : Basis::kQuorum;
  if (!poll_->may_propose(basis) && env_.clock.steady() - began_at_ >= kQuietWait &&
      events_.has_operators_word()) {
    basis = Basis::kOperator;
  }
  if (!poll_->may_propose(basis)) return;
  if (poll_->may_propose(Basis::kQuorum) && wire::is_later(vote.owner(), known())) {
    return timer_->set(0ns);
  }
  if (wire::is_later(vote.owner(), heir_)) return;
  const bool is_overtaken = key.is_void() || (!is_evidence && vote.claim() > key.won().claim() &&
                                              rule_holds("a-later-claim-ends-a-handover"));
  const bool is_doubted = !is_evidence && doubt.covers(written_at);
  if (is_overtaken || (is_doubted && is_contested_)) return give_back();
  if (is_doubted) return;
  *vote.mutable_owner() = heir_;
  vote.set_is_unclaimed(true);
  poll_->propose(std::move(vote), basis);
}

// This decides nothing: the owner must still claim the shard.
void Succession::give_back() {
  if (known().number() + 1 < heir_.number()) return;
  env_.log.warn("{}: stays with its owner, as etcd may have forgotten what followed its handover",
                question_.shard);
  mirror::ShardKey next = mirror::alone_after(key_.value(), question_.epoch.number(), known());
  next.clear_won();
  next.set_is_void(true);
  is_busy_ = true;
  key_.swap(next, [this](wire::Swap) { is_busy_ = false; });
}

std::string Succession::problem() const {
  if (has_ended_ || !poll_ || env_.clock.steady() - began_at_ < kQuietWait ||
      poll_->silent().size() < 2) {
    return "";
  }
  return fmt::format("it needs the vote of {}, or `tidemark confirm --site {}`",
                     fmt::join(poll_->silent(), " or "), question_.epoch.source_site());
}

}  // namespace tidemark::takeover
