// A volume's checksums as they are now: recent changes in memory, over those that a checkpoint is
// writing, over the tree. Any thread may call; all but set() and freeze() may block.
// Whatever meets a damaged page heals it first.
#pragma once

#include <absl/functional/function_ref.h>

#include "store/sum_tree.h"

namespace tidemark::store {

class SumTable {
 public:
  struct Hooks {
    std::function<Status(std::uint64_t first, std::span<char>)> read_blocks;  // Of the volume.
    std::function<void()> on_healed;
  };

  SumTable(const env::Clock& clock, std::shared_ptr<env::File> file,
           std::shared_ptr<env::File> spare, std::shared_ptr<SumPageCache> cache, Sum root,
           Hooks hooks);

  // Fails with kPageInDoubt below such a page.
  Status get(std::uint64_t first, std::span<Sum> out, SumTree::Wait wait = SumTree::Wait::kYes);
  // Some blocks from `first` on, and before `end`, that have the same entry. It gives kSumLost also
  // below a page in doubt, so nothing may be written on its word.
  Result<SumRun> run_at(std::uint64_t first, std::uint64_t end);
  void prefetch(std::span<const SumRun> sorted);
  void set(const SumRun& run);
  const SumTree& tree() const { return tree_; }
  Sum root();
  // Shows each set of changes that the tree lacks, oldest first, and gives the root below them.
  Sum visit_changes(absl::FunctionRef<void(const SumRuns&)> visit);
  std::size_t unfrozen_runs();
  std::size_t unwritten_runs();
  // Also finds damage above `block` that the pages in memory hide.
  Status heal(std::uint64_t block);
  void forget_guesses();

  // --- A checkpoint's steps, in order. After a failed write, begin again with freeze().
  // False if nothing differs from the tree.
  bool freeze();
  Result<Sum> write_frozen();
  Status sync() { return file_->sync(); }
  // The superblock must name `root` durably before the next write_frozen().
  void take_root(Sum root);

 private:
  // What one moment's changes say of some blocks, oldest first, and the tree below them.
  struct View {
    Sum root;
    std::vector<SumRun> changes;
  };
  View view(std::uint64_t first, std::uint64_t end, std::size_t max_runs = SIZE_MAX);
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
  SumRuns frozen_;  // Changed only by a checkpoint's steps.
  SumRuns recent_;
};

}  // namespace tidemark::store
