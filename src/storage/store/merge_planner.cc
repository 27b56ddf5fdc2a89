#include "store/merge_planner.h"

namespace tidemark::store {
namespace {

// Either costs the disk about 2% of what the clients wrote.
constexpr std::uint64_t kBlocksInDenseLeaf = 128;
constexpr double kRunsForAPage = 128;
constexpr double kPagesASecond = 2;
constexpr double kPagesInLull = 2048;  // A promotion waits for a checkpoint that has begun.

constexpr std::uint64_t kEnd = blocks_below(kSumTreeLevels);

std::uint64_t leaf_begin(std::uint64_t block) { return block - block % kSumsInPage; }
std::uint64_t leaf_end(std::uint64_t end) { return leaf_begin(end + kSumsInPage - 1); }

void merge_dense_leaves(const SumRuns& changed, SumRuns& merged) {
  std::uint64_t leaf = 0;
  std::uint64_t blocks = 0;
  for (const SumRun& run : changed.all()) {
    if (std::exchange(leaf, leaf_begin(run.first)) != leaf_begin(run.first)) blocks = 0;
    const bool was_dense = blocks >= kBlocksInDenseLeaf;
    blocks += run.end - run.first;
    if (was_dense ? run.end > leaf + kSumsInPage : blocks >= kBlocksInDenseLeaf) {
      merged.set({leaf, leaf_end(run.end)});
    }
  }
}

// The next leaf from `block` on that the tree lacks something of, and all that one run joins to it.
std::optional<SumRun> next_leaves(const MergePlanner::Part& part, std::uint64_t block) {
  std::optional<SumRun> next;
  for (const SumRuns* runs : {&part.logged, &part.changed}) {
    const std::optional<SumRun> run = runs->first_from(block);
    if (run && (!next || run->first < next->first)) next = run;
  }
  if (!next) return std::nullopt;
  return SumRun{leaf_begin(next->first), leaf_end(next->end)};
}

// The leaf, and the pages above it that the one before does not share.
int pages_for(std::uint64_t leaf, std::optional<std::uint64_t> before) {
  int level = 1;
  while (level < kSumTreeLevels &&
         (!before || *before / blocks_below(level + 1) != leaf / blocks_below(level + 1))) {
    ++level;
  }
  return level;
}

}  // namespace

std::uint64_t MergePlanner::bound_for(std::uint64_t journal_bytes) {
  return std::min<std::uint64_t>(journal_bytes / 256, 1U << 20);
}

void MergePlanner::plan(std::span<const Part> parts, std::uint64_t most_runs, Nanos now) {
  std::uint64_t logged = 0;
  std::uint64_t changed = 0;
  std::map<std::uint64_t, std::uint64_t> sweeps;
  for (const Part& part : parts) {
    logged += part.logged.size();
    changed += part.changed.size();
    sweeps[part.serial] = sweeps_[part.serial];
    merge_dense_leaves(part.changed, part.merged);
  }
  sweeps_ = std::move(sweeps);
  if (changed != 0 || !planned_at_) changed_at_ = now;
  is_in_lull_ = now - changed_at_ >= kLull;
  const Nanos passed = now - std::exchange(planned_at_, now).value_or(now);
  allowance_ = std::min(allowance_ + kPagesASecond * to_seconds(passed), kMostSavedPages) +
               (is_in_lull_ ? kPagesInLull : static_cast<double>(changed) / kRunsForAPage);

  // Each volume gives its share of what is too much, so that all are merged side by side.
  const std::uint64_t excess = logged - std::min(logged, most_runs);
  ++turn_;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const Part& part = parts[(turn_ + index) % parts.size()];
    const std::uint64_t share =
        excess == 0 ? 0 : (excess * part.logged.size() + logged - 1) / logged;
    allowance_ = std::max(allowance_ - sweep(part, share, allowance_), 0.0);
  }
}

// Takes at least so many logged runs, and more while the pages last. Gives how many it has used.
double MergePlanner::sweep(const Part& part, std::uint64_t least_runs, double most_pages) {
  std::uint64_t& at = sweeps_[part.serial];
  std::optional<std::uint64_t> before;
  std::uint64_t runs = 0;
  double pages = 0;
  for (const auto& [first, end] : {std::pair(at, kEnd), std::pair(std::uint64_t{0}, at)}) {
    at = first;
    for (auto next = next_leaves(part, at); next && next->first < end;
         next = next_leaves(part, at)) {
      const int cost = pages_for(next->first, std::exchange(before, next->first));
      if (runs >= least_runs && pages + cost > most_pages) return pages;
      pages += cost;
      if (runs < least_runs) runs += part.logged.within(next->first, next->end).size();
      part.merged.set({at, next->end});
      at = next->end;
    }
  }
  return pages;
}

}  // namespace tidemark::store
