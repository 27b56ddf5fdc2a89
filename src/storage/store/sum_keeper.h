// Makes a checkpoint's volumes durable, and then their checksums: in the trees, or else in the log.
// Calls block. One thread at a time, except where a declaration says otherwise.
//
// Invariant: the superblock names the roots and the log's place together, and the log laid over the
// trees gives every block's checksum as of that checkpoint.
#pragma once

#include "store/merge_planner.h"
#include "store/node_share.h"
#include "store/sum_log.h"
#include "store/volume.h"

namespace tidemark::store {

class SumKeeper {
 public:
  // Of each volume that has changed, or has anything in the log.
  struct Part {
    std::shared_ptr<Volume> volume;
    Volume::Frozen frozen;  // Its record gets the new root.
    SumRuns merged;
  };

  SumKeeper(env::Env env, const std::string& folder, std::uint64_t journal_bytes);

  Result<SumLog::Recovered> recover(const pb::SumLogPlace& place);
  // After ENOSPC or EAGAIN, freeze the volumes again. Otherwise the superblock must name the result
  // and the records durably before the next call. Another thread may set `is_hurried` meanwhile.
  Result<pb::SumLogPlace> make_durable(std::span<Part> parts, const std::atomic<bool>& is_hurried);
  // The same for a new volume, which the log has nothing of.
  static Status make_durable_in_tree(Part& part);

  // --- Any thread may ask these.
  std::uint64_t logged_runs() const { return logged_runs_; }
  // Each run that is added then has another merged.
  bool is_full() const { return logged_runs_ >= most_runs_; }
  bool is_merging_in_a_lull() const { return is_merging_in_a_lull_; }

 private:
  void plan(std::span<Part> parts);
  Status merge(std::span<Part> parts, const std::atomic<bool>& is_hurried) const;
  Result<pb::SumLogPlace> log(std::span<const Part> parts);

  const env::Clock& clock_;
  const std::uint64_t own_bound_;
  NodeShare share_;                       // Of runs.
  std::atomic<std::uint64_t> most_runs_;  // The lesser of those two, soon.
  SumLog log_;
  MergePlanner planner_;
  bool has_log_failed_ = false;  // At the last try. The trees may have room for all.
  std::atomic<std::uint64_t> logged_runs_ = 0;
  std::atomic<bool> is_merging_in_a_lull_ = false;
};

}  // namespace tidemark::store
