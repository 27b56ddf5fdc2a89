// Where each staged extent lies in the data file, and the log that makes that durable.
// Not thread safe.
#pragma once

#include <absl/container/btree_map.h>

#include "env/disk.h"
#include "store/extent_map.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

struct StagedExtent {
  static constexpr std::uint64_t kZeroes = ~std::uint64_t{0};

  std::uint64_t length = 0;
  std::uint64_t position = kZeroes;
  std::uint64_t checksum = 0;
  bool is_zero() const { return position == kZeroes; }
};

class StagingIndex {
 public:
  using Map = absl::btree_map<VolumeOffset, StagedExtent>;

  StagingIndex(env::Disk& disk, std::string folder) : disk_(disk), folder_(std::move(folder)) {}

  Status load(const pb::IndexFile& saved);

  const Map& extents() const { return extents_; }
  std::uint64_t data_bytes() const { return data_bytes_; }
  // Replaces the entry that starts at `key`. A length of zero removes it.
  void set(VolumeOffset key, const StagedExtent& extent);

  // Appends the changes to the log, or starts a new generation once the log is mostly obsolete.
  // Does not sync. If it fails, it may be called again.
  Result<pb::IndexFile> write_out();
  const std::shared_ptr<env::File>& file() const { return file_; }
  static std::string file_name(std::uint64_t generation);

 private:
  struct LogEntry {
    std::uint64_t volume = 0;
    std::uint64_t offset = 0;
    StagedExtent extent;
  };

  void replay(const LogEntry& entry);

  env::Disk& disk_;
  std::string folder_;
  Map extents_;
  std::uint64_t data_bytes_ = 0;
  std::vector<LogEntry> unwritten_;
  pb::IndexFile written_;
  std::shared_ptr<env::File> file_;
};

}  // namespace tidemark::store
