#include "node/lost_time.h"

#include <cerrno>

#include "base/rules.h"
#include "env/whole_file.h"
#include "mirror/checked_file.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 500ms;
constexpr Nanos kPatience =
    400ms;  // For the first clock. A survey would soon call this node silent.
// For the others, since the first may have been frozen together with this one.
constexpr Nanos kShortPatience = 100ms;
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

LostTime::LostTime(env::Env env, const config::Config& config, const config::Node& self)
    : env_(env),
      config_(config),
      self_(self),
      path_(self.data_dir + "/lost-time"),
      own_(own_reading()),
      clocks_(env, config, self, std::bind_front(&LostTime::take, this)),
      timer_(env.loop.timer([this] { look(); })),
      answer_timer_(env.loop.timer([this] { answer(); })) {
  const auto file = env::read_file(env.disk, path_, kKiB);
  const auto content = file ? mirror::without_checksum(*file) : std::nullopt;
  const auto moment = content ? wire::unpack<ship::proto::Moment>(Bytes(*content)) : std::nullopt;
  if (moment && moment->boot_id() == env.clock.boot_id()) noticed_at_ = Nanos{moment->boot_ns()};
  if (!moment && (file || file.error().code != ENOENT)) noticed_at_ = env.clock.boot();
  timer_->set(0ns);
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
    const auto last = std::exchange(member.last, Reading{*time + kEtcdsTick, asked_at});
    if (last && last->is_outrun_by(*time, env_.clock.boot(), kSlewDivisor)) {
      note("etcd's clock has jumped ahead");
    }
    if (!is_elsewhere) return;
    if (last) cover(last->at, asked_at);
    if (!questions_.empty() && compared_at_ < questions_.back().asked_at) ask_member(index);
  };
  env_.etcd.read_clock(index, lifetime_.guard(on_time));
}

void LostTime::take(const std::string& node, const ship::proto::Moment& moment, Nanos asked_at) {
  const Nanos time{moment.boot_ns()};
  const bool is_known = peers_.contains(node) && peers_.at(node).boot_id == moment.boot_id();
  const Reading last =
      std::exchange(peers_[node], {moment.boot_id(), {time + kPeersSlack, asked_at}}).last;
  if (!is_known) return clocks_.ask();
  if (last.is_outrun_by(time, env_.clock.boot(), ship::kDriftDivisor / 2)) {
    note(fmt::format("the clock of {} has jumped ahead", node));
  }
  cover(last.at, asked_at);
  if (!questions_.empty()) answer_timer_->set(0ns);
}

// One clock on another machine has been read at both moments.
void LostTime::cover(Nanos from, Nanos to) {
  if (compared_at_ && *compared_at_ < from) note("no clock that it knew has run on");
  compared_at_ = std::max(compared_at_.value_or(to), to);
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
  if (!worker_) worker_ = env_.loop.worker("lost-time", env::Priority::kBackground);
  const Bytes moment = ship::moment_of(env_.clock, *noticed_at_).SerializeAsString();
  worker_->compute(
      [&disk = env_.disk, path = path_, content = mirror::with_checksum(moment)] {
        return env::replace_file(disk, path, content);
      },
      [this](const Status& saved) {
        if (!saved) env_.log.warn("{}", saved.error().message);
      });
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
