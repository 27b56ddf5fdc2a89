#include "map/release.h"

namespace tidemark::map {
namespace {

constexpr Nanos kPoll = 50ms;
constexpr Nanos kPatience = 4min;  // systemd gives an engine 90 s to stop, and then its mounts.

}  // namespace

Release::Release(env::Env env, const std::set<std::string>& nodes, Callback<Status> done)
    : clock_(env.clock),
      give_up_at_(clock_.steady() + kPatience),
      done_(std::move(done)),
      timer_(env.loop.timer([this] { ask(callers_.begin()); })) {
  for (const std::string& node : nodes) callers_.emplace_back(env, node);
  timer_->set(0ns);
}

void Release::ask(std::list<Caller>::iterator caller) {
  if (caller == callers_.end()) {
    const std::string mapped = std::exchange(last_mapped_, {});
    if (mapped.empty()) return done_({});
    if (clock_.steady() < give_up_at_) return timer_->set(kPoll);
    return done_(fail("{} is still mapped: see the log of `tidemark map` there", mapped));
  }
  proto::Request request;
  request.set_releases(true);
  caller->ask(request, {}, [this, caller](const Result<Caller::Answer>& answer) {
    if (!answer) return done_(std::unexpected(answer.error()));
    for (const proto::Volume& volume : answer->reply.volumes()) {
      if (volume.connection() == proto::Volume::NONE) continue;
      last_mapped_ = fmt::format("{} on {}", volume.name(), caller->node());
    }
    ask(std::next(caller));
  });
}

}  // namespace tidemark::map
