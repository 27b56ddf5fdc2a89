#include "site/election.h"

#include <algorithm>

#include "site/patience.h"

namespace tidemark::site {
namespace {

constexpr const char* kKey = "leader";
constexpr Nanos kRewriteInterval = 100ms;
constexpr Nanos kBeatInterval = 100ms;
constexpr Nanos kBeatIntervalPerNode = 1ms;
constexpr Nanos kStandbysSilence = 600ms;
constexpr Nanos kTakeOverAfter = kLongestStall + 1s;  // etcd's own disks stall too.
constexpr Nanos kWatchfulInterval = 250ms;
constexpr Nanos kWatchfulIntervalPerNode = 3ms;
constexpr Nanos kAbstention = 2 * kTakeOverAfter;  // Starved followers wait all of that.
constexpr Nanos kLongestSeizing = 2s;
constexpr Nanos kLongestPassing = 1s;         // For a successor to take the key.
constexpr Nanos kCalmIntervalPerNode = 20ms;  // Bounds etcd's load, however many nodes there are.
// Every node calls a new leader at once. In a large site that can make it look silent or starved,
// and its successor would fare no better.
constexpr Nanos kTimeToSettlePerNode = 500ms;
constexpr std::int64_t kSmallSite = 16;

}  // namespace

Election::Election(env::Env env, std::string node, std::size_t nodes_in_site, Events events)
    : env_(env),
      node_(std::move(node)),
      events_(std::move(events)),
      pulse_timer_(env.loop.timer([this] { pulse(); })),
      timer_(env.loop.timer([this] { step(); })) {
  set_site_size(nodes_in_site);
  set_pulse(beat_interval_);
  look_soon();
}

void Election::set_site_size(std::size_t nodes) {
  const auto count = static_cast<std::int64_t>(nodes);
  beat_interval_ = std::max<Nanos>(kBeatInterval, kBeatIntervalPerNode * count);
  calm_interval_ = std::max<Nanos>(1s, kCalmIntervalPerNode * count);
  watchful_interval_ = std::max<Nanos>(kWatchfulInterval, kWatchfulIntervalPerNode * count);
  time_to_settle_ = std::max<Nanos>(0s, kTimeToSettlePerNode * (count - kSmallSite));
}

// The nodes of a large site look in turn, or the leader's own rewrites would queue behind them.
void Election::look_soon() {
  timer_->set(Nanos(env_.loop.random() % (watchful_interval_ - kWatchfulInterval + 1ns).count()));
}

void Election::hear_beat(bool stands_last) {
  stands_last_ = stands_last;
  silent_from_ =
      env_.clock.steady() + (is_standby_ ? kStandbysSilence : kEverydayStall) + 2 * beat_interval_;
}

void Election::hear_of_choice(const std::string& successor) {
  const bool is_leaving = !pulse_timer_->is_set();
  if (is_leaving || successor == leader_) return;
  predecessor_ = leader_;
  passes_until_ = env_.clock.steady() + kLongestPassing;
  abstain_until_ = Nanos::min();
  lifetime_.renew();  // A swap that etcd has yet to answer is older news.
  timer_->set(successor == node_ ? 0ns : Nanos(env_.loop.random() % calm_interval_.count()));
  learn(successor);
  // Its callers have mostly shaken hands already. If it is ousted, the next gets the whole time.
  leader_settled_at_ = std::min(leader_settled_at_, env_.clock.steady() + kEverydayStall);
}

void Election::suspect_leader() {
  silent_from_ = Nanos::min();
  if (std::exchange(is_watchful_, true) || leader_ == node_) return;
  if (timer_->is_set()) look_soon();
}

void Election::set_pulse(Nanos delay) {
  pulse_set_at_ = env_.clock.steady();
  pulse_due_ = pulse_set_at_ + delay;
  pulse_timer_->set(delay);
}

void Election::pulse() {
  const Nanos now = env_.clock.steady();
  const Nanos late = now - pulse_due_;
  stalls_.note(now - pulse_set_at_, late, now);
  if (leader_ == node_) {
    set_pulse(beat_interval_);
    return events_.on_beat();
  }
  if (now < silent_from_) return set_pulse(std::min(silent_from_ - now, beat_interval_ * 5 / 2));
  set_pulse(beat_interval_);
  // After a stall of its own, the beats may only be waiting to be read.
  if (late <= Stalls::kStall) suspect_leader();
}

void Election::hear_of(const std::string& leader) {
  if (lacks_etcd() && leader != node_) learn(leader);
}

void Election::hear_of_successor(const std::string& leader) {
  const bool is_leaving = !pulse_timer_->is_set();
  if (leader_ != node_ || is_leaving) return;
  lifetime_.renew();  // What etcd has yet to answer may be older news.
  timer_->set(watchful_interval_);
  learn(leader);
}

void Election::note_etcd(bool has_answered) {
  etcd_fails_since_ =
      has_answered ? std::optional<Nanos>() : etcd_fails_since_.value_or(env_.clock.steady());
}

bool Election::lacks_etcd() const {
  return etcd_fails_since_ && env_.clock.steady() - *etcd_fails_since_ >= kEverydayStall;
}

void Election::seize() {
  if (is_starved()) return;
  seizes_until_ = env_.clock.steady() + kLongestSeizing;
  if (timer_->is_set()) timer_->set(0ns);
}

void Election::make_way() { abstain_until_ = env_.clock.steady() + kAbstention; }

void Election::leave(Callback<> done) {
  lifetime_.renew();
  timer_->cancel();
  pulse_timer_->cancel();
  if (leader_ != node_) return done();
  env_.etcd.compare_and_swap(kKey, revision_, "",
                             lifetime_.guard([done = std::move(done)](auto) mutable { done(); }));
}

// A leader that has been away has probably lost the key, and a read tells it sooner to whom.
void Election::step() {
  const Nanos now = env_.clock.steady();
  const bool rewrites = leader_ == node_ && now >= abstain_until_;
  const bool is_on_time = changed_at_ > now - 3 * beat_interval_;
  rewrites&& is_on_time ? write() : read();
}

void Election::read() {
  env_.etcd.get(kKey, lifetime_.guard([this, asked_at = env_.clock.steady()](auto entry) {
    note_etcd(entry.has_value());
    if (!entry) {
      timer_->set(watchful_interval_);
      if (std::exchange(read_time_, std::nullopt)) events_.on_look();
      return;
    }
    const Nanos took = env_.clock.steady() - asked_at;
    read_time_ = (3 * read_time_.value_or(took) + took) / 4;
    on_entry(*entry, asked_at);
  }));
}

void Election::on_entry(const env::Entry& entry, Nanos asked_at) {
  const Nanos now = env_.clock.steady();
  const bool moved = !changed_at_ || entry.revision != revision_;
  if (moved) changed_at_ = now;
  if (moved) free_since_.reset();
  revision_ = entry.revision;
  if (asked_at < passes_until_ && entry.value == predecessor_) {
    return leader_ == node_ ? write() : timer_->set(watchful_interval_);
  }
  // Pleas and silence count only against the leader that they were about, once it has settled.
  const bool may_oust =
      entry.value == leader_ && now >= leader_settled_at_ && !stalls_.is_starved(now);
  const bool is_eager = may_oust && now >= silent_from_;
  const Nanos free_at = *changed_at_ + (is_eager ? 2 * beat_interval_ : kTakeOverAfter);
  const bool is_free = entry.value.empty() || entry.value == node_ || now >= free_at ||
                       (may_oust && now < seizes_until_);
  if (is_free && now >= abstain_until_) {
    free_since_ = free_since_.value_or(now);
    const bool yields =
        stands_last_ && entry.value != node_ && now < *free_since_ + 2 * watchful_interval_;
    return yields ? timer_->set(watchful_interval_) : write();
  }
  events_.on_look();
  if (entry.value != leader_) learn(entry.value == node_ ? "" : entry.value);
  is_watchful_ = now >= silent_from_;
  const Nanos wait = is_watchful_ || !moved ? watchful_interval_ : calm_interval_;
  timer_->set(is_eager && !is_free ? std::min(wait, free_at - now) : wait);
}

void Election::write() {
  env_.etcd.compare_and_swap(kKey, revision_, node_, lifetime_.guard([this](auto swapped) {
    if (swapped) note_etcd(true);
    if (!swapped) return timer_->set(leader_ == node_ ? kWatchfulInterval : watchful_interval_);
    if (!*swapped) return read();
    revision_ = **swapped;
    changed_at_ = env_.clock.steady();
    if (*changed_at_ >= abstain_until_) learn(node_);
    timer_->set(kRewriteInterval);
  }));
}

void Election::learn(const std::string& leader) {
  if (leader == leader_) return;
  if (!leader_.empty()) leader_settled_at_ = env_.clock.steady() + time_to_settle_;
  leader_ = leader;
  seizes_until_ = Nanos::min();
  hear_beat(stands_last_);
  set_pulse(beat_interval_);
  events_.on_leader(leader_);
}

}  // namespace tidemark::site
