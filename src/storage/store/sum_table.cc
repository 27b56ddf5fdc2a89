#include "store/sum_table.h"

#include <ranges>

namespace tidemark::store {
namespace {
constexpr std::size_t kRunsUnderLock = 64;  // The loop's reads wait for that.
}

SumTable::SumTable(const env::Clock& clock, std::shared_ptr<env::File> file,
                   std::shared_ptr<env::File> spare, std::shared_ptr<SumPageCache> cache, Sum root,
                   std::uint64_t packed_regions, SumRuns logged, Hooks hooks)
    : file_(std::move(file)),
      hooks_(std::move(hooks)),
      tree_(file_, std::move(spare), packed_regions, std::move(cache),
            {clock, std::bind_front(&SumTable::guess_leaf, this),
             std::bind_front(&SumTable::unchanged_sum, this), hooks_.on_healed,
             hooks_.on_gap_in_spare}),
      root_(root),
      logged_(std::move(logged)) {}

SumTable::View SumTable::view(std::uint64_t first, std::uint64_t end, std::size_t max_runs) {
  const std::scoped_lock lock(mutex_);
  View seen{root_, logged_.within(first, end, max_runs)};
  for (const SumRuns* newer : {&frozen_, &recent_}) {
    for (const SumRun& run : newer->within(first, end, max_runs)) seen.changes.push_back(run);
  }
  return seen;
}

bool SumTable::has_in_memory(const SumRun& run) {
  const std::scoped_lock lock(mutex_);
  std::uint64_t at = run.first;
  for (const SumRuns* runs : {&logged_, &frozen_, &recent_}) {
    while (at < run.end) {
      const std::optional<SumRun> next = runs->first_from(at);
      if (!next || next->first != at) break;
      at = next->end;
    }
  }
  return at >= run.end;
}

Sum SumTable::root() {
  const std::scoped_lock lock(mutex_);
  return root_;
}

Sum SumTable::visit_changes(Visit visit_newer, Visit visit_logged) {
  const std::scoped_lock lock(mutex_);
  visit_newer(frozen_);
  visit_newer(recent_);
  visit_logged(logged_);
  return root_;
}

std::vector<SumRun> SumTable::logged_leaves(std::uint64_t first, std::uint64_t end,
                                            std::size_t most) {
  std::vector<SumRun> leaves;
  while (leaves.size() < most) {
    const std::scoped_lock lock(mutex_);
    const std::optional<SumRun> run = logged_.first_from(first);
    if (!run || run->first >= end) break;
    const std::uint64_t leaf = run->first - run->first % kSumsInPage;
    leaves.push_back({leaf, leaf + 1});
    first = leaf + kSumsInPage;
  }
  return leaves;
}

Result<std::optional<SumTree::Leaf>> SumTable::leaf_of(Sum root, std::uint64_t block,
                                                       SumTree::Wait wait) {
  auto leaf = tree_.leaf_of(root, block, wait);
  if (!leaf || *leaf || this->root() != root) return leaf;
  if (wait == SumTree::Wait::kNo) return fail("a page of checksums must be healed");
  const std::scoped_lock lock(merging_);
  if (this->root() != root) return std::nullopt;
  return tree_.heal(root, block);
}

Status SumTable::get(std::uint64_t first, std::span<Sum> out, SumTree::Wait wait) {
  const std::uint64_t end = first + out.size();
  const View seen = view(first, end);
  constexpr Sum kUnchanged{Sum::kPageBit};
  std::ranges::fill(out, kUnchanged);
  for (const SumRun& run : seen.changes) {
    std::ranges::fill(out.subspan(run.first - first, run.end - run.first), run.sum);
  }
  SumTree::Leaf leaf;
  for (std::uint64_t block = first; block < end; ++block) {
    if (out[block - first] != kUnchanged) continue;
    if (block >= leaf.end) {
      auto next = leaf_of(seen.root, block, wait);
      TRY(next);
      if (!*next) return get(first, out, wait);
      leaf = std::move(**next);
    }
    out[block - first] = leaf.at(block);
  }
  return {};
}

Result<SumRun> SumTable::run_at(std::uint64_t first, std::uint64_t end) {
  const View seen = view(first, end, 1);
  for (auto run = seen.changes.rbegin(); run != seen.changes.rend(); ++run) {
    if (run->first == first) return SumRun{first, std::min(end, run->end), run->sum};
    end = std::min(end, run->first);
  }
  const auto found = leaf_of(seen.root, first, SumTree::Wait::kYes);
  if (!found && found.error().code == kPageInDoubt) {
    return SumRun{first, std::min(end, (first / kSumsInPage + 1) * kSumsInPage), kSumLost};
  }
  TRY(found);
  const std::optional<SumTree::Leaf>& leaf = *found;
  if (!leaf) return run_at(first, end);
  end = std::min(end, leaf->end);
  SumRun run{first, leaf->page ? first + 1 : end, leaf->at(first)};
  while (run.end < end && leaf->at(run.end) == run.sum) ++run.end;
  return run;
}

void SumTable::prefetch(std::span<const SumRun> sorted) {
  std::vector<SumRun> wanted;
  std::ranges::remove_copy_if(sorted, std::back_inserter(wanted),
                              std::bind_front(&SumTable::has_in_memory, this));
  tree_.prefetch(root(), wanted);
}

Status SumTable::heal_leaf_of(const SumRun& run) {
  if (has_in_memory(run)) return {};
  const auto leaf = leaf_of(root(), run.first, SumTree::Wait::kYes);
  if (leaf && !*leaf) return heal_leaf_of(run);
  if (!leaf && leaf.error().code != kPageInDoubt) TRY(leaf);
  return {};
}

void SumTable::set(const SumRun& run) {
  const std::scoped_lock lock(mutex_);
  recent_.set(run);
}

std::size_t SumTable::unfrozen_runs() {
  const std::scoped_lock lock(mutex_);
  return recent_.size();
}

std::size_t SumTable::unwritten_runs() {
  const std::scoped_lock lock(mutex_);
  return frozen_.size() + recent_.size();
}

Status SumTable::heal(std::uint64_t block) {
  const std::scoped_lock lock(merging_);
  TRY(tree_.heal(root(), block));
  return {};
}

void SumTable::forget_guesses() {
  const std::scoped_lock lock(merging_);
  tree_.forget_guesses();
}

// The root confirms a guess, so it is right only if the volume is. Blocks do not show whether their
// checksums were adopted.
Result<std::vector<SumPage>> SumTable::guess_leaf(std::uint64_t first, const SumPage& found) {
  Bytes content(kSumsInPage * kBlockBytes, '\0');
  TRY(hooks_.read_blocks(first, content));
  SumPage written;
  SumPage adopted;
  SumPage as_found = found;
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    const BlockSum sum = block_sum(ByteView(content).substr(index * kBlockBytes, kBlockBytes));
    written[index] = Sum::known(sum);
    adopted[index] = Sum::adopted(sum);
    if (found[index] == kNoSumYet) continue;
    as_found[index] = found[index].is_adopted() ? adopted[index] : written[index];
  }
  std::vector guesses{written, adopted, as_found};
  // The volume no longer has what the page says of these.
  for (const SumRun& run : view(first, first + kSumsInPage).changes) {
    for (SumPage& guess : guesses) {
      std::copy_n(&found[run.first - first], run.end - run.first, &guess[run.first - first]);
    }
  }
  return guesses;
}

std::optional<BlockSum> SumTable::unchanged_sum(std::uint64_t block) {
  Bytes content(kBlockBytes, '\0');
  if (!view(block, block + 1).changes.empty() || !hooks_.read_blocks(block, content)) return {};
  return block_sum(content);
}

bool SumTable::freeze() {
  const std::scoped_lock lock(mutex_);
  if (frozen_.empty()) {
    std::swap(frozen_, recent_);
  } else {
    for (const SumRun& run : std::exchange(recent_, {}).all()) frozen_.set(run);
  }
  return !frozen_.empty() || !logged_.empty();
}

Result<Sum> SumTable::merge(const SumRuns& ranges, SumTree::Buffering buffering) {
  if (ranges.empty()) return root();
  std::vector<SumRun> runs;
  for (const SumRun& range : ranges.all()) {
    std::ranges::copy(
        laid_over(logged_.within(range.first, range.end), frozen_.within(range.first, range.end)),
        std::back_inserter(runs));
  }
  const std::scoped_lock lock(merging_);
  return tree_.merge(root(), runs, buffering);
}

// Each step leaves every block's entry as it was: the frozen runs go last, and hide the rest.
void SumTable::commit(Sum root, const SumRuns& ranges) {
  if (root != this->root()) {
    const std::scoped_lock lock(merging_, mutex_);
    root_ = root;
  }
  for (const SumRun& range : ranges.all()) {
    while (true) {
      const std::vector<SumRun> some = logged_.within(range.first, range.end, kRunsUnderLock);
      if (some.empty()) break;
      const std::scoped_lock lock(mutex_);
      logged_.erase(range.first, some.back().end);
    }
  }
  const std::vector<SumRun> kept = frozen_.outside(ranges);
  for (std::size_t at = 0; at < kept.size(); at += kRunsUnderLock) {
    const std::scoped_lock lock(mutex_);
    for (const SumRun& run : std::span(kept).subspan(at) | std::views::take(kRunsUnderLock)) {
      logged_.set(run);
    }
  }
  SumRuns written;
  const std::scoped_lock lock(mutex_);
  std::swap(frozen_, written);
}

}  // namespace tidemark::store
