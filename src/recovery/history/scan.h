// Checksums of a view's blocks. Holes are skipped, and a block of zeroes counts as a hole.
// Loop thread only. Destroying a scanner cancels its scan.
#pragma once

#include "history/snapshot.h"

namespace tidemark::history {

inline constexpr std::uint64_t kCoarseBlockBytes = 64 * kKiB;
inline constexpr std::uint64_t kFineBlockBytes = 512;
inline constexpr std::uint64_t kMostBlocksInScan = 16384;

class Scanner {
 public:
  // It keeps the disk busy, also from one scan to the next. While `has_clients`, it reads little at
  // a time, and rests as long as that took.
  Scanner(env::Env env, std::shared_ptr<Snapshot> snapshot, std::function<bool()> has_clients);

  // Covers the beginning of the range, for a few seconds at most. Blocks count from there. One call
  // at a time.
  void scan(const proto::Scan& order, Callback<Result<proto::Digests>> done);

 private:
  struct Course;

  void take_turn();
  void on_turn(Result<proto::Digests> digests, Nanos rest);

  env::Clock& clock_;
  std::shared_ptr<Snapshot> snapshot_;
  std::function<bool()> has_clients_;
  std::shared_ptr<Course> course_;  // The applier's, during a turn.
  proto::Scan order_;
  proto::Digests digests_;
  bool has_mended_ = false;  // What the last turn could not read.
  Nanos ends_at_{};
  Callback<Result<proto::Digests>> done_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::history
