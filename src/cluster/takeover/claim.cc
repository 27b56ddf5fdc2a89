#include "takeover/claim.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/rules.h"
#include "takeover/key_evidence.h"

namespace tidemark::takeover {
namespace {

using Basis = notes::Poll::Basis;

constexpr Nanos kTick = 200ms;  // The voters' turn: etcd's evidence costs a call to each member.
constexpr Nanos kQuietWait = 1s;

}  // namespace

Claim::Claim(env::Env env, notes::Poll::Question question, env::Revision made_at, Events events)
    : env_(env),
      question_(std::move(question)),
      made_at_(made_at),
      events_(std::move(events)),
      poll_(env, question_,
            {[this] { propose(); }, std::bind_front(&Claim::on_decided, this),
             [this](const wire::Epoch& later) { events_.on_superseded(later); }}),
      key_(env.etcd, mirror::key_of(question_.shard), mirror::kVersion),
      timer_(env.loop.timer([this] { on_tick(); })) {
  timer_->set(kTick);
}

bool Claim::awaits_the_local_copy() const {
  const notes::proto::Vote vote = poll_.latest();
  const bool is_from_an_upgrade = vote.has_owner() && vote.voters().empty();
  const bool is_first =
      (vote.is_unclaimed() || is_from_an_upgrade) && wire::same(vote.owner(), owner());
  return events_.is_needed() && !is_first && !is_etcd_believed_ && !events_.has_operators_word() &&
         std::ranges::count(poll_.silent(), question_.voters[1]) > 0 &&
         rule_holds("a-break-of-etcd-needs-the-local-copy");
}

// An owner that may answer has not been replaced, so a blank voter has lost nothing that matters.
void Claim::propose() {
  notes::proto::Vote vote = poll_.latest();
  if (wire::is_later(vote.owner(), owner())) rival_ = vote.owner().node();
  const Basis basis =
      poll_.may_propose(Basis::kQuorum) || !events_.may_answer() ? Basis::kQuorum : Basis::kVouched;
  if (!poll_.may_propose(basis)) return;
  if (!wire::is_later(vote.owner(), owner())) {
    if (awaits_the_local_copy()) return;
    *vote.mutable_owner() = owner();
    vote.clear_is_unclaimed();
    if (!has_won_) vote.set_claim(poll_.ballot_number());
  } else if (basis != Basis::kQuorum) {
    return;  // A vote that these have missed may have overruled that one.
  }
  poll_.propose(std::move(vote), basis);
}

void Claim::on_decided(const notes::proto::Vote& vote) {
  if (wire::is_later(vote.owner(), owner())) {
    has_asked_etcd_ = true;
    timer_->cancel();
    lifetime_.renew();
    return events_.on_superseded(wire::with_move(question_.epoch, question_.shard, vote.owner()));
  }
  if (std::exchange(has_won_, true)) return;
  mirror::proto::Win win;
  win.set_claim(vote.claim());
  win.set_revision(std::to_underlying(made_at_));
  events_.on_holds();
  events_.on_won(std::move(win));
}

void Claim::on_tick() {
  timer_->set(kTick);
  propose();
  if (!events_.is_needed()) return;
  // Whoever can answer has had the time to.
  if (env_.clock.steady() - began_at_ >= kQuietWait && events_.has_operators_word() &&
      (rival_.empty() || !rule_holds("a-vote-outweighs-the-operator"))) {
    return events_.on_holds();
  }
  if (!std::exchange(has_asked_etcd_, true)) ask_etcd();
}

void Claim::ask_etcd() {
  read_key_with_doubt(env_.etcd, key_, lifetime_, [this](const Result<site::Doubt>& doubt) {
    has_asked_etcd_ = doubt.has_value();
    const mirror::ShardKey& key = key_.value();
    if (!doubt || key.epoch() != question_.epoch.number() || !wire::same(key.owner(), owner())) {
      return;
    }
    const env::Revision won_at{key.won().revision()};
    is_etcd_believed_ = !doubt->covers(won_at);
    propose();
    if (doubt->is_unbroken_since(won_at) || !rule_holds("a-break-of-etcd-needs-a-vote")) {
      events_.on_holds();
    }
  });
}

std::string Claim::problem() const {
  if (!events_.is_needed() || env_.clock.steady() - began_at_ < kQuietWait) return "";
  const bool needs_one = rival_.empty() && awaits_the_local_copy();
  const std::vector<std::string> silent =
      needs_one ? std::vector{question_.voters[1]} : poll_.silent();
  const std::string awaited =
      fmt::to_string(fmt::join(silent.empty() ? question_.voters : silent, " or "));
  if (!rival_.empty()) {
    return fmt::format("waits for {} to vote on who owns it, as it may have been handed over to {}",
                       awaited, rival_);
  }
  return fmt::format(
      "waits for {} to vote on who owns it. If the site's etcd has not been put back from a "
      "backup, run `tidemark confirm --site {} --trust-etcd`",
      awaited, question_.epoch.source_site());
}

}  // namespace tidemark::takeover
