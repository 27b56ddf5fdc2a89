#include "node/lost_time.h"

#include "base/rules.h"
#include "env/whole_file.h"
#include "mirror/checked_file.h"
#include "node/lost_time.pb.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 500ms;
constexpr Nanos kPatience =
    400ms;  // For the first clock. A survey would soon call this node silent.
// For the others, since the first may have been frozen together with this one.
constexpr Nanos kShortPatience = 100ms;
constexpr Nanos kSaveInterval = 1min;  // An older reading leaves more room for drift.
constexpr Nanos kAnswerTick = 20ms;
constexpr Nanos kPeersSlack = 50ms;
constexpr Nanos kEtcdsTick = 1s;
constexpr Nanos kOwnSlack = 10ms;
constexpr int kSlewDivisor = 8;  // chrony slews by up to a twelfth.
// A larger site is not left with one host, and its nodes would burden etcd.
constexpr std::size_t kMostNodesToAsk = 3;

bool is_beside(const config::Address& member, const config::Node& node) {
  return member.host == node.address.host || member.host == "localhost" ||
         member.host.starts_with("127.") || member.host == "::1";
}

}  // namespace

bool LostTime::Reading::is_outrun_by(Nanos later_time, Nanos now, std::int64_t divisor) const {
  return later_time - time > (now - at) + (now - at) / divisor;
}

bool LostTime::Track::follow(Nanos time, const Reading& next, Nanos now, std::int64_t divisor) {
  const bool has_jumped = tightest.is_outrun_by(time, now, divisor);
  if (has_jumped || !tightest.is_outrun_by(next.time, next.at, divisor) ||
      !rule_holds("short-freezes-add-up")) {
    tightest = next;
  }
  read_at = next.at;
  return !has_jumped;
}

LostTime::LostTime(env::Env env, const config::Config& config, const config::Node& self)
    : env_(env),
      config_(config),
      self_(self),
      path_(self.data_dir + "/lost-time"),
      own_(own_reading()),
      clocks_(env, config, self, std::bind_front(&LostTime::take, this)),
      timer_(env.loop.timer([this] { look(); })),
      answer_timer_(env.loop.timer([this] { answer(); })) {
  load();
  timer_->set(0ns);
}

void LostTime::load() {
  const auto file = env::read_file(env_.disk, path_, 64 * kKiB);
  const auto content = file ? mirror::without_checksum(*file) : std::nullopt;
  const auto stored = content ? wire::unpack<proto::LostTime>(Bytes(*content)) : std::nullopt;
  if (!stored || stored->boot_id() != env_.clock.boot_id()) return;
  noticed_at_ = Nanos{stored->doubted_until_ns()};
  if (!stored->has_compared_at_ns()) return;
  compared_at_ = Nanos{stored->compared_at_ns()};
  auto track_of = [](const proto::LostTime::Reading& one) {
    return Track{{Nanos{one.time_ns()}, Nanos{one.at_ns()}}, Nanos{one.at_ns()}};
  };
  for (const auto& [node, one] : stored->peers()) peers_[node] = {one.boot_id(), track_of(one)};
  for (const auto& [index, one] : stored->members()) members_[index].track = track_of(one);
}

void LostTime::save() {
  next_save_at_ = env_.clock.boot() + kSaveInterval;
  proto::LostTime stored;
  stored.set_boot_id(env_.clock.boot_id());
  stored.set_doubted_until_ns(noticed_at_->count());
  if (compared_at_) stored.set_compared_at_ns(compared_at_->count());
  auto put = [](const Track& track, proto::LostTime::Reading& one) {
    one.set_time_ns(track.tightest.time.count());
    one.set_at_ns(track.tightest.at.count());
  };
  // The others would only show the last jump once more.
  auto is_since_the_jump = [this](const Track& track) { return track.read_at >= noticed_at_; };
  for (const auto& [node, peer] : peers_) {
    if (!is_since_the_jump(peer.track)) continue;
    put(peer.track, (*stored.mutable_peers())[node]);
    stored.mutable_peers()->at(node).set_boot_id(peer.boot_id);
  }
  for (const auto& [index, member] : members_) {
    if (!member.track || !is_since_the_jump(*member.track)) continue;
    put(*member.track, (*stored.mutable_members())[index]);
  }
  if (!worker_) worker_ = env_.loop.worker("lost-time", env::Priority::kBackground);
  // After a failure, the next run finds the same jump by the readings from before it.
  worker_->run(
      [&disk = env_.disk, path = path_,
       content = mirror::with_checksum(stored.SerializeAsString())] {
        std::ignore = env::replace_file(disk, path, content);
      },
      {});
}

LostTime::Reading LostTime::own_reading() const {
  const Nanos at = env_.clock.boot();
  return {env_.clock.wall() + kOwnSlack, at};
}

bool LostTime::has_stepped() const {
  const Nanos wall = env_.clock.wall();
  return own_.is_outrun_by(wall, env_.clock.boot(), kSlewDivisor);
}

void LostTime::look() {
  timer_->set(kInterval);
  if (has_stepped()) note("its wall clock has jumped ahead");
  own_ = own_reading();
  if (compared_at_ && env_.clock.boot() >= next_save_at_) save();
  clocks_.dial();
  // A question has just asked them, and would wait for these readings too.
  if (questions_.empty() || !clocks_.awaits(questions_.front().asked_at, kShortPatience)) {
    clocks_.ask();
  }
  ask_members();
}

void LostTime::compare(Callback<> done) {
  const Nanos now = env_.clock.boot();
  questions_.push_back({now, std::move(done)});
  clocks_.ask();
  if (!clocks_.awaits(now, kShortPatience)) ask_members();
  answer_timer_->set(0ns);
}

void LostTime::ask_members() {
  if (config_.nodes_of(self_.site).size() > kMostNodesToAsk) return;
  const std::size_t members = std::max<std::size_t>(config_.sites.at(self_.site).etcd.size(), 1);
  for (std::size_t index = 0; index < members; ++index) ask_member(index);
}

void LostTime::ask_member(std::size_t index) {
  Member& member = members_[index];
  if (member.asked_at) return;
  member.asked_at = env_.clock.boot();
  const std::vector<config::Address>& addresses = config_.sites.at(self_.site).etcd;
  const bool is_elsewhere = index >= addresses.size() || !is_beside(addresses[index], self_);
  auto on_time = [this, index, &member, is_elsewhere](const Result<Nanos>& time) {
    const Nanos asked_at = *std::exchange(member.asked_at, std::nullopt);
    if (!questions_.empty()) answer_timer_->set(0ns);
    if (!time) return;
    const Reading next{*time + kEtcdsTick, asked_at};
    const auto last_at = member.track.transform([](const Track& one) { return one.read_at; });
    if (!member.track) {
      member.track = {next, asked_at};
      next_save_at_ = Nanos::min();
    } else if (!member.track->follow(*time, next, env_.clock.boot(), kSlewDivisor)) {
      note("etcd's clock has jumped ahead");
    }
    if (!is_elsewhere) return;
    if (last_at) cover(*last_at, asked_at);
    if (!questions_.empty() && compared_at_ < questions_.back().asked_at) ask_member(index);
  };
  env_.etcd.read_clock(index, lifetime_.guard(on_time));
}

void LostTime::take(const std::string& node, const ship::proto::Moment& moment, Nanos asked_at) {
  const Nanos time{moment.boot_ns()};
  const Reading next{time + kPeersSlack, asked_at};
  if (!peers_.contains(node) || peers_.at(node).boot_id != moment.boot_id()) {
    peers_[node] = {moment.boot_id(), {next, asked_at}};
    next_save_at_ = Nanos::min();
    return clocks_.ask();
  }
  Track& track = peers_.at(node).track;
  const Nanos last_at = track.read_at;
  if (!track.follow(time, next, env_.clock.boot(), ship::kDriftDivisor / 2)) {
    note(fmt::format("the clock of {} has jumped ahead", node));
  }
  cover(last_at, asked_at);
  if (!questions_.empty()) answer_timer_->set(0ns);
}

// One clock on another machine has been read at both moments.
void LostTime::cover(Nanos from, Nanos to) {
  const std::optional<Nanos> until =
      std::exchange(compared_at_, std::max(compared_at_.value_or(to), to));
  if (until && *until < from) note("no clock that it knew has run on");
  if (until) return;
  noticed_at_ =
      std::max(noticed_at_.value_or(from), from);  // No clock vouches for anything earlier.
  save();
}

bool LostTime::awaits_a_member() const {
  return std::ranges::any_of(members_, [this](const auto& member) {
    const std::optional<Nanos>& asked_at = member.second.asked_at;
    return asked_at && env_.clock.boot() - *asked_at < kPatience;
  });
}

void LostTime::answer() {
  while (!questions_.empty()) {
    const Nanos asked_at = questions_.front().asked_at;
    const Nanos waited = env_.clock.boot() - asked_at;
    const bool is_compared = compared_at_ >= asked_at;
    if (!is_compared && waited >= kShortPatience) ask_members();
    const Nanos patience = is_compared ? kShortPatience : kPatience;
    const bool expects_more =
        clocks_.awaits(asked_at, patience) || (!is_compared && awaits_a_member());
    if (expects_more && waited < patience) return answer_timer_->set(kAnswerTick);
    Callback<> done = std::move(questions_.front().done);
    questions_.pop_front();
    done();
  }
}

void LostTime::note(const std::string& cause) {
  env_.log.warn("{}: this machine may have been frozen", cause);
  noticed_at_ = env_.clock.boot();
  save();
  next_save_at_ = *noticed_at_ + kInterval;  // With the next readings.
}

std::optional<Nanos> LostTime::doubted_from(Nanos asked_at) const {
  if (has_stepped() || (compared_at_ < asked_at && rule_holds("a-lone-clock-is-no-evidence"))) {
    return 0ns;
  }
  return noticed_at_.transform([this](Nanos then) { return env_.clock.boot() - then; });
}

// A doubted lag stays, as it can still contradict a smaller one; see status/lag.h.
void LostTime::doubt_ages(admin::proto::NodeStatus& status, Nanos asked_at) const {
  const std::optional<Nanos> doubted = doubted_from(asked_at);
  if (!doubted) return;
  status.set_since_clock_jump_ns(doubted->count());
  for (admin::proto::ShardStatus& shard : *status.mutable_shards()) {
    if (Nanos{shard.second_copy_lag_ns()} >= *doubted) shard.clear_second_copy_lag_ns();
  }
}

}  // namespace tidemark::node
