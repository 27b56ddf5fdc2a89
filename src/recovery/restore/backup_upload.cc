#include "restore/backup_upload.h"

namespace tidemark::restore {
namespace {

constexpr std::size_t kMostOpenWrites = 32;  // The backup is read no further ahead.

}  // namespace

BackupUpload::BackupUpload(env::Env env, SourceLine& source, const Backup& backup,
                           const std::vector<config::Volume>& volumes, Progress& progress)
    : source_(source),
      backup_(backup),
      progress_(progress),
      worker_(env.loop.worker("backup", env::Priority::kBackground)) {
  for (const config::Volume& volume : volumes) {
    unsent_.push_back(volume.name);
    progress_.total_bytes += backup.sizes.at(volume.name);
  }
}

void BackupUpload::run(Callback<Status> done) {
  done_ = std::move(done);
  pump();
}

void BackupUpload::pump() {
  if (!done_ || is_reading_ || open_writes_ >= kMostOpenWrites) return;
  while (!unsent_.empty() && offset_ == backup_.sizes.at(unsent_.front())) {
    unsent_.pop_front();
    offset_ = 0;
  }
  if (unsent_.empty()) return open_writes_ == 0 ? finish({}) : void();
  is_reading_ = true;
  worker_->compute([this, volume = unsent_.front(), at = offset_] { return read(volume, at); },
                   [this](Result<BackupReader::Run> run) {
                     is_reading_ = false;
                     run ? send(std::move(*run)) : finish(std::unexpected(run.error()));
                   });
}

Result<BackupReader::Run> BackupUpload::read(const std::string& volume, std::uint64_t offset) {
  if (offset == 0) {
    auto opened = backup_.open(volume);
    TRY(opened);
    reader_ = std::move(*opened);
  }
  return reader_->read_from(offset);
}

void BackupUpload::send(BackupReader::Run run) {
  proto::Request request;
  proto::Write& write = *request.mutable_write();
  write.set_volume(unsent_.front());
  write.set_offset(offset_);
  write.set_length(run.length);
  offset_ += run.length;
  ++open_writes_;
  auto on_reply = [this, passed = run.length,
                   moved = run.data.size()](const Result<proto::Reply>& reply) {
    if (!reply) return finish(std::unexpected(reply.error()));
    --open_writes_;
    progress_.passed_bytes += passed;
    progress_.moved_bytes += moved;
    pump();
  };
  source_.ask(request, std::move(run.data), lifetime_.guard(on_reply));
  pump();
}

void BackupUpload::finish(Status outcome) {
  if (done_) std::exchange(done_, {})(std::move(outcome));
}

}  // namespace tidemark::restore
