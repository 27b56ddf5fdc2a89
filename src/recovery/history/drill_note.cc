#include "history/drill_note.h"

#include <cerrno>

namespace tidemark::history {
namespace {
constexpr Nanos kInterval = 500ms;
constexpr Nanos kPatience = 5s;
constexpr const char* kFile = "/drill-on-partner";
}  // namespace

DrillNote::DrillNote(env::Env env, std::string shard, std::string folder)
    : env_(env),
      shard_(std::move(shard)),
      folder_(std::move(folder)),
      timer_(env.loop.timer([this] { ask_until_heard(); })) {}

bool DrillNote::read(env::Disk& disk, const std::string& folder) {
  const auto file = disk.open(folder + kFile, env::OpenMode::kExisting);
  return file || file.error().code != ENOENT;
}

void DrillNote::store(bool runs_on_partner, Callback<> done) {
  if (std::exchange(on_dropped_, {})) stop_telling();
  if (!worker_) worker_ = env_.loop.worker("drill", env::Priority::kBackground);
  worker_->compute(
      [&disk = env_.disk, folder = folder_, runs_on_partner]() -> Status {
        if (runs_on_partner) TRY(disk.open(folder + kFile, env::OpenMode::kCreate));
        if (!runs_on_partner) TRY(disk.remove(folder + kFile));
        return disk.sync_folder(folder);
      },
      [this, done = std::move(done)](const Status& stored) mutable {
        if (!stored) {
          env_.log.warn("{}: cannot note the other copy's drill: {}", shard_,
                        stored.error().message);
        }
        done();
      });
}

void DrillNote::check(const std::string& partner, std::function<void()> on_dropped) {
  line_.emplace(env_, shard_, partner);
  on_dropped_ = std::move(on_dropped);
  timer_->set(0ns);
}

void DrillNote::tell(const std::string& partner) {
  line_.emplace(env_, shard_, partner);
  on_dropped_ = {};
  request_.set_note_drill(true);
  timer_->cancel();
  ask_until_heard();
}

void DrillNote::stop_telling() {
  timer_->cancel();
  line_.reset();
}

void DrillNote::ask_until_heard() {
  line_->ask(request_, {}, kPatience, [this](const Result<Answer>& heard) {
    if (!heard) return timer_->set(kInterval);
    const auto on_dropped = std::exchange(on_dropped_, {});
    if (on_dropped && !heard->reply.state().has_drill()) {
      store(false, [] {});
      on_dropped();
    }
    stop_telling();
  });
}

}  // namespace tidemark::history
