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
      timer_(env.loop.timer([this] { try_to_tell(); })) {}

bool DrillNote::read(env::Disk& disk, const std::string& folder) {
  const auto file = disk.open(folder + kFile, env::OpenMode::kExisting);
  return file || file.error().code != ENOENT;
}

void DrillNote::store(bool runs_on_partner, Callback<> done) {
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

void DrillNote::tell(const std::string& partner) {
  line_.emplace(env_, shard_, partner);
  try_to_tell();
}

void DrillNote::stop_telling() {
  timer_->cancel();
  line_.reset();
}

void DrillNote::try_to_tell() {
  proto::Request note;
  note.set_note_drill(true);
  line_->ask(note, {}, kPatience, [this](const Result<Answer>& heard) {
    heard ? stop_telling() : timer_->set(kInterval);
  });
}

}  // namespace tidemark::history
