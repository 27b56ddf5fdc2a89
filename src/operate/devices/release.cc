#include "devices/release.h"

#include "base/join.h"
#include "status/fitness.h"

namespace tidemark::devices {
namespace {

constexpr Nanos kPoll = 50ms;
constexpr Nanos kPatience = 4min;  // systemd gives an engine 90 s to stop, and then its mounts.
constexpr Nanos kMapperPatience = 15s;  // It may be restarting.

std::set<std::string> devices_in(const proto::Report& report) {
  std::set<std::string> devices(report.mapped().begin(), report.mapped().end());
  for (const proto::Volume& volume : report.volumes()) {
    if (volume.connection() != proto::Volume::NONE) devices.insert(volume.name());
  }
  return devices;
}

}  // namespace

Release::Release(env::Env env, std::set<std::string> databases)
    : env_(env), databases_(std::move(databases)), timer_(env.loop.timer([this] { ask(); })) {}

void Release::await(const std::set<std::string>& nodes, Callback<Status> done) {
  began_ = env_.clock.steady();
  done_ = std::move(done);
  for (const std::string& node : nodes) {
    callers_.try_emplace(node, env_, node);
    had_mapper_at_[node] = began_;
  }
  timer_->set(0ns);
}

void Release::ask() {
  const auto one_done = join(callers_.size() + 1, [this](const Status& answered) {
    answered ? judge() : std::exchange(done_, {})(answered);
  });
  proto::Request request;
  request.set_releases(databases_.empty());
  request.mutable_released_databases()->Assign(databases_.begin(), databases_.end());
  for (auto& [node, caller] : callers_) {
    caller.ask(request, {}, [this, node, one_done](const Result<Caller::Answer>& answer) {
      if (answer) reports_[node] = answer->reply;
      one_done(answer);
    });
  }
  one_done();
}

void Release::judge() {
  const Nanos now = env_.clock.steady();
  std::map<std::string, std::string> mapped, in_use, untended;  // The node of each device.
  for (const auto& [node, report] : reports_) {
    if (!report.lacks_mapper()) had_mapper_at_[node] = now;
    for (const std::string& device : devices_in(report)) {
      mapped[device] = node;
      if (std::ranges::count(report.in_use(), device) > 0) in_use[device] = node;
      if (now - had_mapper_at_[node] > kMapperPatience) untended[device] = node;
    }
  }
  auto refuse = [this](std::string_view why, const auto& devices) {
    std::exchange(done_, {})(fail("{}{}", why, status::list_exports(devices)));
  };
  if (mapped.empty()) return std::exchange(done_, {})({});
  // A database that is still stopping is waited for, so that one refusal names every device.
  const bool is_late = now - began_ > kPatience;
  if (in_use.size() + untended.size() < mapped.size() && !is_late) return timer_->set(kPoll);
  if (!in_use.empty()) {
    return refuse("these devices are still mounted or open. Unmount or close them", in_use);
  }
  if (!untended.empty()) {
    return refuse(
        "these devices are mapped, but `tidemark map` of this release does not run. Start it",
        untended);
  }
  refuse("these devices are still mapped: see the log of `tidemark map` there", mapped);
}

}  // namespace tidemark::devices
