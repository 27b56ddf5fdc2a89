#include "site/election.h"

#include <algorithm>

namespace tidemark::site {
namespace {

constexpr const char* kKey = "leader";
constexpr Nanos kHeartbeat = 400ms;
constexpr Nanos kTakeOverAfter = 1500ms;
constexpr Nanos kWatchfulInterval = 250ms;
constexpr Nanos kWatchfulIntervalPerNode = 3ms;
constexpr Nanos kAbstention = 5s;
constexpr Nanos kCalmIntervalPerNode = 20ms;  // Bounds etcd's load, however many nodes there are.

}  // namespace

Election::Election(env::Env env, std::string node, std::size_t nodes_in_site,
                   Callback<const std::string&> on_leader, Callback<> on_look)
    : env_(env),
      node_(std::move(node)),
      on_leader_(std::move(on_leader)),
      on_look_(std::move(on_look)),
      timer_(env.loop.timer([this] { step(); })) {
  set_site_size(nodes_in_site);
  look_soon();
}

void Election::set_site_size(std::size_t nodes) {
  const auto count = static_cast<std::int64_t>(nodes);
  calm_interval_ = std::max<Nanos>(1s, kCalmIntervalPerNode * count);
  watchful_interval_ = std::max<Nanos>(kWatchfulInterval, kWatchfulIntervalPerNode * count);
}

// The nodes of a large site look in turn, or the leader's own heartbeat would queue behind them.
void Election::look_soon() {
  timer_->set(Nanos(env_.loop.random() % (watchful_interval_ - kWatchfulInterval + 1ns).count()));
}

void Election::suspect_leader() {
  if (std::exchange(is_suspicious_, true) || leader_ == node_) return;
  if (timer_->is_set()) look_soon();
}

void Election::resign() {
  abstain_until_ = env_.clock.steady() + kAbstention;
  learn("");
}

void Election::leave(Callback<> done) {
  lifetime_.renew();
  timer_->cancel();
  if (leader_ != node_) return done();
  env_.etcd.compare_and_swap(kKey, revision_, "",
                             lifetime_.guard([done = std::move(done)](auto) mutable { done(); }));
}

void Election::step() { leader_ == node_ ? write() : read(); }

void Election::read() {
  env_.etcd.get(kKey, lifetime_.guard([this](Result<env::Entry> entry) {
    if (!entry) return timer_->set(watchful_interval_);
    const Nanos now = env_.clock.steady();
    const bool moved = !changed_at_ || entry->revision != revision_;
    if (moved) changed_at_ = now;
    revision_ = entry->revision;
    const bool is_free =
        entry->value.empty() || entry->value == node_ || now - *changed_at_ >= kTakeOverAfter;
    if (is_free && now >= abstain_until_) return write();
    on_look_();
    learn(entry->value == node_ ? "" : entry->value);
    const bool is_calm = !std::exchange(is_suspicious_, false) && moved;
    timer_->set(is_calm ? calm_interval_ : watchful_interval_);
  }));
}

void Election::write() {
  env_.etcd.compare_and_swap(kKey, revision_, node_, lifetime_.guard([this](auto swapped) {
    if (!swapped) return timer_->set(leader_ == node_ ? kWatchfulInterval : watchful_interval_);
    if (!*swapped) return read();
    revision_ = **swapped;
    changed_at_ = env_.clock.steady();
    if (*changed_at_ >= abstain_until_) learn(node_);
    timer_->set(kHeartbeat);
  }));
}

void Election::learn(const std::string& leader) {
  if (leader == leader_) return;
  leader_ = leader;
  on_leader_(leader_);
}

}  // namespace tidemark::site
