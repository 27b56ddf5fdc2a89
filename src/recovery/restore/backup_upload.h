// Sends a backup's volumes to the shard that holds them for this command.
#pragma once

#include <deque>
#include <functional>

#include "restore/pull.h"

namespace tidemark::restore {

// Used on one worker, and may block.
class BackupReader {
 public:
  struct Run {
    std::uint64_t length = 0;  // Never zero.
    Bytes data;                // Empty for zeroes. At most kMostWriteBytes.
  };

  virtual ~BackupReader() = default;
  virtual Result<Run> read_from(std::uint64_t offset) = 0;
};

struct Backup {
  std::string name;                            // By which an operator finds it again.
  std::map<std::string, std::uint64_t> sizes;  // By volume.
  std::function<Result<std::unique_ptr<BackupReader>>(const std::string& volume)> open;  // Blocks.
};

class BackupUpload {
 public:
  BackupUpload(env::Env env, SourceLine& source, const Backup& backup,
               const std::vector<config::Volume>& volumes, Progress& progress);

  // `done` runs once all is durable at the source, or at the first error. It may not destroy this.
  void run(Callback<Status> done);

 private:
  void pump();
  Result<BackupReader::Run> read(const std::string& volume, std::uint64_t offset);
  void send(BackupReader::Run run);
  void finish(Status outcome);

  SourceLine& source_;
  const Backup& backup_;
  Progress& progress_;
  std::deque<std::string> unsent_;
  std::uint64_t offset_ = 0;  // In the first of those.
  bool is_reading_ = false;
  std::size_t open_writes_ = 0;
  Callback<Status> done_;
  std::unique_ptr<BackupReader> reader_;  // The worker's.
  std::unique_ptr<env::Worker> worker_;
  Lifetime lifetime_;
};

}  // namespace tidemark::restore
