#include "site/continuity_keeper.h"

namespace tidemark::site {
namespace {

// In a rolling restart, each member must be listed again before the next one stops.
constexpr Nanos kInterval = 250ms;

}  // namespace

proto::Continuity successor_of(const wire::Register<proto::Continuity>& key) {
  proto::Continuity next = key.value();
  if (next.break_at() == 0) next.set_break_at(std::to_underlying(key.entry().revision));
  return next;
}

ContinuityKeeper::ContinuityKeeper(env::Env env, Callback<bool, Callback<bool>> before_break)
    : env_(env), before_break_(std::move(before_break)) {
  look();
}

void ContinuityKeeper::rest() { timer_->set(kInterval); }

void ContinuityKeeper::look() {
  key_.read([this](const Status& read) {
    if (!read) return rest();
    // With none listed there is nothing to wait for, and shards are about to write their keys.
    call_the_roll(env_.etcd, key_.value(), key_.value().runs().empty() ? Hear::kEnough : Hear::kAll,
                  lifetime_.guard([this](const Result<RollCall>& roll) { on_roll(roll); }));
  });
}

void ContinuityKeeper::on_roll(const Result<RollCall>& roll) {
  if (roll) {
    has_warned_ = false;
    return roll->is_unbroken ? note_restarts(*roll) : note_break(*roll);
  }
  if (!std::exchange(has_warned_, true)) {
    env_.log.warn("cannot tell whether etcd has restarted: {}", roll.error().message);
  }
  rest();
}

void ContinuityKeeper::note_break(const RollCall& roll) {
  const bool is_first = key_.value().runs().empty();
  if (!is_first) env_.log.warn("most of etcd's members have restarted, so its keys may be old");
  proto::Continuity next;
  next.mutable_runs()->Assign(roll.runs.begin(), roll.runs.end());
  before_break_(is_first, lifetime_.guard([this, next, is_first](bool is_inherited) mutable {
    if (!is_first || !is_inherited) next.set_past(proto::Continuity::DOUBTED);
    key_.swap(next, [this](wire::Swap) { rest(); });
  }));
}

// A new run has caught up when it answers. It is listed only if the old majority has outlasted
// that.
void ContinuityKeeper::note_restarts(const RollCall& roll) {
  const auto& noted = key_.value().runs();
  proto::Continuity next = successor_of(key_);
  next.clear_runs();
  for (const Bytes& run : roll.runs) {
    next.add_runs(run.empty() && next.runs_size() < noted.size() ? noted[next.runs_size()] : run);
  }
  if (std::ranges::equal(next.runs(), noted)) return rest();
  call_the_roll(env_.etcd, key_.value(), Hear::kEnough,
                lifetime_.guard([this, next](const Result<RollCall>& again) {
                  if (!again || !again->is_unbroken) return rest();
                  key_.swap(next, [this](wire::Swap) { rest(); });
                }));
}

Vouching::Vouching(env::Env env, Nanos deadline) : env_(env), deadline_(deadline) { look(); }

void Vouching::retry() {
  has_ended_ = env_.clock.steady() >= deadline_;
  if (!has_ended_) timer_->set(kInterval);
}

void Vouching::look() {
  key_.read([this](const Status& read) {
    if (!read) return retry();
    auto on_roll = [this](const Result<RollCall>& roll) {
      if (!roll || !roll->is_unbroken || env_.clock.steady() >= deadline_) return retry();
      has_ended_ = key_.value().is_vouched_for();
      if (has_ended_) return;
      proto::Continuity next = successor_of(key_);
      next.set_is_vouched_for(true);
      key_.swap(next, [this](wire::Swap outcome) {
        has_ended_ = outcome == wire::Swap::kDone;
        if (!has_ended_) retry();
      });
    };
    call_the_roll(env_.etcd, key_.value(), Hear::kEnough, lifetime_.guard(on_roll));
  });
}

}  // namespace tidemark::site
