// Where each staged extent lies in the data file, and the log that makes that durable. No call
// needs memory in step with the number of extents. Not thread safe, but for extents().
#pragma once

#include "store/paged_extents.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

class StagingIndex {
 public:
  static constexpr const char* kScratchFile = "pages";
  static constexpr std::size_t kEntriesAtOnce = 16384;

  // `saved` is the log that an earlier run left, if any.
  StagingIndex(env::Disk& disk, std::string folder, pb::IndexFile saved);

  // Until it is loaded, extents() means nothing, and nothing may be set.
  bool is_loaded() const { return is_loaded_; }
  Status load_some();
  const pb::IndexFile& written() const { return written_; }

  PagedExtents& extents() { return extents_; }
  Status set(const StagedEntry& entry);  // As PagedExtents::set().

  // Appends the changes to the log, or starts a new generation once the log is mostly obsolete.
  // Does not sync. If it fails, it may be called again.
  Result<pb::IndexFile> write_out();
  const std::shared_ptr<env::File>& file() const { return file_; }  // Null if it is not yet open.
  static std::string file_name(std::uint64_t generation);

 private:
  Status start_generation();

  env::Disk& disk_;
  std::string folder_;
  PagedExtents extents_;
  std::vector<StagedEntry> unwritten_;
  pb::IndexFile written_;
  std::shared_ptr<env::File> file_;
  bool is_loaded_;
  pb::IndexFile loaded_;  // The part of `written_` that has been replayed.
};

}  // namespace tidemark::store
