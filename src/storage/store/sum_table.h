// A volume's checksums as they are now: recent changes in memory, over those that a checkpoint is
// writing, over those of the log, over the tree. Any thread may call; all but set() and freeze()
// may block. Whatever meets a damaged page heals it first.
#pragma once

#include <absl/functional/function_ref.h>

#include "store/sum_tree.h"

namespace tidemark::store {

class SumTable {
 public:
  struct Hooks {
    std::function<Status(std::uint64_t first, std::span<char>)> read_blocks;  // Of the volume.
    std::function<void()> on_healed;
    std::function<void()> on_gap_in_spare;
  };

  SumTable(const env::Clock& clock, std::shared_ptr<env::File> file,
           std::shared_ptr<env::File> spare, std::shared_ptr<SumPageCache> cache, Sum root,
           std::uint64_t packed_regions, SumRuns logged, Hooks hooks);

  // Fails with kPageInDoubt below such a page.
  Status get(std::uint64_t first, std::span<Sum> out, SumTree::Wait wait = SumTree::Wait::kYes);
  // Some blocks from `first` on, and before `end`, that have the same entry. It gives kSumLost also
  // below a page in doubt, so nothing may be written on its word.
  Result<SumRun> run_at(std::uint64_t first, std::uint64_t end);
  // These two leave the tree alone if memory has all of a run. Its blocks lie in one leaf.
  void prefetch(std::span<const SumRun> sorted);
  Status heal_leaf_of(const SumRun& run);
  void set(const SumRun& run);
  const SumTree& tree() const { return tree_; }
  Sum root();
  // Shows one moment's changes that are not yet durable, oldest first, and then what the log has.
  // Gives the root below them all.
  using Visit = absl::FunctionRef<void(const SumRuns&)>;
  Sum visit_changes(Visit visit_newer, Visit visit_logged);
  // The first block of each leaf that the log changes.
  std::vector<SumRun> logged_leaves(std::uint64_t first, std::uint64_t end, std::size_t most);
  std::size_t unfrozen_runs();
  std::size_t unwritten_runs();
  // Also finds damage above `block` that the pages in memory hide.
  Status heal(std::uint64_t block);
  void forget_guesses();

  // --- A checkpoint's steps, in order. After a failed write, begin again with freeze().
  // False if the tree lacks nothing.
  bool freeze();
  const SumRuns& frozen() const { return frozen_; }
  const SumRuns& logged() const { return logged_; }
  // Writes a tree that has both of those within `ranges`.
  Result<Sum> merge(const SumRuns& ranges, SumTree::Buffering buffering);
  Status sync() { return file_->sync(); }
  // The log has taken the rest. The superblock must name `root` durably before the next merge().
  void commit(Sum root, const SumRuns& ranges);

 private:
  // What one moment's changes say of some blocks, oldest first, and the tree below them.
  struct View {
    Sum root;
    std::vector<SumRun> changes;
  };
  View view(std::uint64_t first, std::uint64_t end, std::size_t max_runs = SIZE_MAX);
  bool has_in_memory(const SumRun& run);
  // None if `root` is outdated, and later checkpoints may have reused its slots.
  Result<std::optional<SumTree::Leaf>> leaf_of(Sum root, std::uint64_t block, SumTree::Wait wait);
  Result<std::vector<SumPage>> guess_leaf(std::uint64_t first, const SumPage& found);
  std::optional<BlockSum> unchanged_sum(std::uint64_t block);

  std::shared_ptr<env::File> file_;
  Hooks hooks_;
  SumTree tree_;
  std::mutex merging_;  // Held to write to the tree.
  std::mutex mutex_;    // For the rest.
  Sum root_;
  SumRuns logged_;  // These two are changed only by a checkpoint's steps.
  SumRuns frozen_;
  SumRuns recent_;
};

}  // namespace tidemark::store
