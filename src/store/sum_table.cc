#include "store/sum_table.h"

namespace tidemark::store {

SumTable::View SumTable::view(std::uint64_t first, std::uint64_t end, std::size_t max_runs) {
  const std::scoped_lock lock(mutex_);
  View seen{root_, frozen_.within(first, end, max_runs)};
  for (const SumRun& run : recent_.within(first, end, max_runs)) seen.changes.push_back(run);
  return seen;
}

Sum SumTable::root() {
  const std::scoped_lock lock(mutex_);
  return root_;
}

Sum SumTable::visit_changes(absl::FunctionRef<void(const SumRuns&)> visit) {
  const std::scoped_lock lock(mutex_);
  visit(frozen_);
  visit(recent_);
  return root_;
}

// In both of these, later checkpoints may have reused the slots of an outdated root.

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
      auto next = tree_.leaf_of(seen.root, block, wait);
      TRY(next);
      leaf = std::move(*next);
      if (leaf.sum == kSumLost && root() != seen.root) return get(first, out, wait);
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
  const auto leaf = tree_.leaf_of(seen.root, first);
  TRY(leaf);
  if (leaf->sum == kSumLost && root() != seen.root) return run_at(first, end);
  end = std::min(end, leaf->end);
  SumRun run{first, leaf->page ? first + 1 : end, leaf->at(first)};
  while (run.end < end && leaf->at(run.end) == run.sum) ++run.end;
  return run;
}

void SumTable::prefetch(std::span<const SumRun> sorted) { tree_.prefetch(root(), sorted); }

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

Result<bool> SumTable::heal(std::uint64_t block,
                            const std::function<Status(std::uint64_t, std::span<char>)>& read) {
  const std::scoped_lock lock(merging_);
  // The root confirms the guess, so it is right only if the volume is.
  return tree_.heal(root(), block, [&](std::uint64_t first, SumPage& page) -> Status {
    Bytes content(kSumsInPage * kBlockBytes, '\0');
    TRY(read(first, content));
    const SumPage found = page;
    const bool is_adopted = std::ranges::count_if(found, &Sum::is_adopted) > 1;
    for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
      const BlockSum sum = block_sum(ByteView(content).substr(index * kBlockBytes, kBlockBytes));
      if (!is_adopted) {
        page[index] = Sum::known(sum);
      } else if (found[index] != kNoSumYet && found[index].checksum() != sum) {
        page[index] = found[index].is_adopted() ? Sum::adopted(sum) : Sum::known(sum);
      }
    }
    // The volume no longer has what the page says of these.
    for (const SumRun& run : view(first, first + kSumsInPage).changes) {
      std::copy_n(&found[run.first - first], run.end - run.first, &page[run.first - first]);
    }
    return {};
  });
}

bool SumTable::freeze() {
  const std::scoped_lock lock(mutex_);
  if (frozen_.empty()) {
    std::swap(frozen_, recent_);
  } else {
    for (const SumRun& run : std::exchange(recent_, {}).all()) frozen_.set(run);
  }
  return !frozen_.empty();
}

Result<Sum> SumTable::write_frozen() {
  const std::scoped_lock lock(merging_);
  return tree_.merge(root(), frozen_.all());
}

void SumTable::take_root(Sum root) {
  SumRuns written;
  const std::scoped_lock lock(merging_, mutex_);
  root_ = root;
  std::swap(frozen_, written);
}

}  // namespace tidemark::store
