#include "node/lost_time.h"

#include <cerrno>

#include "base/rules.h"
#include "env/whole_file.h"
#include "mirror/checked_file.h"
#include "ship/protocol.h"
#include "wire/pack.h"

namespace tidemark::node {
namespace {

constexpr Nanos kInterval = 500ms;
constexpr Nanos kLongestUncompared = 3 * kInterval;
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

bool LostTime::Reading::is_outrun_by(Nanos later_time, Nanos now) const {
  return later_time - time > (now - at) + (now - at) / kSlewDivisor;
}

LostTime::LostTime(env::Env env, const config::Config& config, const config::Node& self)
    : env_(env),
      config_(config),
      self_(self),
      path_(self.data_dir + "/lost-time"),
      compared_at_(env.clock.boot()),
      own_(own_reading()),
      timer_(env.loop.timer([this] { look(); })) {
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
  return own_.is_outrun_by(wall, env_.clock.boot());
}

void LostTime::look() {
  timer_->set(kInterval);
  if (has_stepped()) note("its wall clock");
  own_ = own_reading();
  if (config_.nodes_of(self_.site).size() > kMostNodesToAsk) return;
  const std::size_t members = std::max<std::size_t>(config_.sites.at(self_.site).etcd.size(), 1);
  for (std::size_t index = 0; index < members; ++index) ask(index);
}

void LostTime::ask(std::size_t index) {
  Member& member = members_[index];
  if (std::exchange(member.is_asked, true)) return;
  const std::vector<config::Address>& addresses = config_.sites.at(self_.site).etcd;
  const bool is_elsewhere = index >= addresses.size() || !is_beside(addresses[index], self_);
  auto on_time = [this, &member, is_elsewhere,
                  asked_at = env_.clock.boot()](const Result<Nanos>& time) {
    member.is_asked = false;
    if (!time) return;
    if (member.last && member.last->is_outrun_by(*time, env_.clock.boot())) note("etcd's clock");
    if (is_elsewhere) compared_at_ = std::max(compared_at_, asked_at);
    member.last = {*time + kEtcdsTick, asked_at};
  };
  env_.etcd.read_clock(index, lifetime_.guard(on_time));
}

void LostTime::note(const std::string& witness) {
  env_.log.warn("{} has jumped ahead: this machine may have been frozen", witness);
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

std::optional<Nanos> LostTime::since_last_jump() const {
  if (has_stepped()) return 0ns;
  return noticed_at_.transform([this](Nanos then) { return env_.clock.boot() - then; });
}

void LostTime::withdraw_ages(admin::proto::ShardStatus& status) const {
  Nanos oldest = since_last_jump().value_or(Nanos::max());
  if (env_.clock.boot() - compared_at_ > kLongestUncompared &&
      rule_holds("a-lone-clock-is-no-evidence")) {
    oldest = std::min(oldest, kLongestUncompared);
  }
  const std::int64_t sound = oldest.count();
  if (status.lag_ns() >= sound) status.clear_lag_ns();
  if (status.image_age_ns() >= sound) status.clear_image_age_ns();
  if (status.second_copy_lag_ns() >= sound) status.clear_second_copy_lag_ns();
  if (status.has_newest()) withdraw_ages(*status.mutable_newest());
}

}  // namespace tidemark::node
