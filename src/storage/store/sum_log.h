// The checksums that are durable but not yet in their trees, for all volumes of a store. A
// scattered write adds 16 bytes a block here, where it would rewrite two pages of its tree. Only a
// start reads the log: memory has all of it. Calls block. One thread at a time.
//
// Invariant: each page lies in two files, the twins, and is named by its hash in the next page, or
// else in the superblock. So none vouches for itself, and either twin will do for each.
//
// Two pairs of files take turns. A new *generation* begins with all that is in memory, in the pair
// that the superblock does not name. That sheds what is outdated, and mends whatever was damaged.
#pragma once

#include <array>
#include <map>

#include "env/disk.h"
#include "store/sum.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// In the log alone: the tree has these blocks now.
inline constexpr Sum kMerged{Sum::kPageBit};

class SumLog {
 public:
  using RunsBySerial = std::map<std::uint64_t, std::vector<SumRun>>;  // Each in order of time.
  struct Recovered {
    std::map<std::uint64_t, SumRuns> logged;  // By serial.
    std::uint64_t mended_pages = 0;
    // A page is gone from both twins. Blocks that no later page speaks of are kSumLost, since the
    // tree may have an older checksum for any of them.
    bool has_lost = false;
  };

  static std::vector<std::string> file_names();

  SumLog(env::Disk& disk, std::string folder) : disk_(disk), folder_(std::move(folder)) {}

  // Fails rather than give a page up that may only be unreadable for now.
  Result<Recovered> recover(const pb::SumLogPlace& place);

  // Whether to begin a new generation, rather than append, if `runs` are in memory.
  bool is_stale(std::uint64_t runs) const;
  // Each gives a place that is durable in both twins. After ENOSPC or EAGAIN the log is as it was.
  Result<pb::SumLogPlace> append(const RunsBySerial& runs);
  Result<pb::SumLogPlace> begin_generation(const RunsBySerial& runs);
  // The superblock must name `place` durably before the next of those.
  void take_place(const pb::SumLogPlace& place);

 private:
  using Twins = std::array<std::shared_ptr<env::File>, 2>;

  Status open_pair(std::uint64_t generation);
  Result<pb::SumLogPlace> write(pb::SumLogPlace place, const RunsBySerial& runs);

  env::Disk& disk_;
  const std::string folder_;
  std::array<Twins, 2> pairs_;  // A file is null if it could not be made.
  pb::SumLogPlace place_;
  bool is_own_ = false;  // This run began the generation, so both twins are known to be whole.
};

}  // namespace tidemark::store
