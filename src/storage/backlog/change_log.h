// The chain's one durable file: a snapshot, then the changes since, each in a checksummed frame.
// A crash leaves a prefix that holds all before the last sync(). See docs/formats/backlog.md.
#pragma once

#include "backlog/change.h"
#include "env/disk.h"

namespace tidemark::backlog {

class ChangeLog {
 public:
  using Snapshot = std::function<Status(const ChangeSink&)>;

  // `snapshot` must give the state after every change appended so far.
  ChangeLog(env::Disk& disk, std::string folder, Snapshot snapshot);

  // Gives `sink` the changes on disk. False if the log is missing or damaged, or `sink` refused
  // one: what it was given is then worthless. An unknown version is an error.
  Result<bool> load(const ChangeSink& sink);

  void append(const Change& change);  // Only buffers, as a rule.
  void flush();                       // Tries to make all appended survive a kill.
  Status sync();
  // Replaces the file with a snapshot if it is over twice `live_bytes`. A failure costs only space.
  void compact_if_large(std::uint64_t live_bytes);
  std::uint64_t disk_bytes() const { return file_ ? tail_.offset : 0; }
  Status remove();                   // Durably. The next sync() writes a snapshot.
  void discard() { file_.reset(); }  // The next sync() writes a snapshot.

 private:
  // Frames on their way to the end of a file.
  struct Tail {
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;  // The last frame's, which seeds the next.
    Bytes pending;

    void append(const Change& change);
    Status write_to(env::File& file);
  };

  Status rewrite();
  Result<Tail> write_snapshot(env::File& file);

  env::Disk& disk_;
  std::string folder_;
  Snapshot snapshot_;
  std::shared_ptr<env::File> file_;  // None while the file lacks changes that are not pending.
  Tail tail_;
  std::uint64_t synced_bytes_ = 0;
  std::uint64_t retry_compaction_at_ = 0;
};

}  // namespace tidemark::backlog
