#include "store/sum.h"

namespace tidemark::store {

std::pair<std::uint64_t, SumRuns::Map::iterator> SumRuns::cut(std::uint64_t first,
                                                              std::uint64_t end) {
  std::uint64_t erased = 0;
  auto run = runs_.upper_bound(first);
  while (run != runs_.end() && run->second.first < end) {
    const Front front = run->second;
    erased += std::min(run->first, end) - std::max(front.first, first);
    if (run->first > end) {
      run->second.first = end;
    } else {
      run = runs_.erase(run);
    }
    if (front.first < first) run = std::next(runs_.emplace_hint(run, first, front));
  }
  return {erased, run};
}

std::uint64_t SumRuns::set(const SumRun& run) {
  if (run.first == run.end) return 0;
  auto [replaced, after] = cut(run.first, run.end);
  Front front{run.first, run.sum};
  if (after != runs_.begin()) {
    const auto before = std::prev(after);
    if (before->first == run.first && before->second.sum == run.sum) {
      front.first = before->second.first;
      after = runs_.erase(before);
    }
  }
  if (after != runs_.end() && after->second.first == run.end && after->second.sum == run.sum) {
    after->second.first = front.first;
  } else {
    runs_.emplace_hint(after, run.end, front);
  }
  return replaced;
}

std::uint64_t SumRuns::erase(std::uint64_t first, std::uint64_t end) {
  return first < end ? cut(first, end).first : 0;
}

std::optional<SumRun> SumRuns::first_from(std::uint64_t block) const {
  const auto run = runs_.upper_bound(block);
  if (run == runs_.end()) return std::nullopt;
  return SumRun{std::max(run->second.first, block), run->first, run->second.sum};
}

std::vector<SumRun> SumRuns::outside(const SumRuns& ranges, std::size_t max_runs) const {
  std::vector<SumRun> found;
  std::uint64_t first = 0;
  const auto take_up_to = [&](std::uint64_t end) {
    std::ranges::copy(within(first, end, max_runs - found.size()), std::back_inserter(found));
  };
  for (const auto& [end, front] : ranges.runs_) {
    take_up_to(front.first);
    first = end;
  }
  take_up_to(UINT64_MAX);
  return found;
}

std::vector<SumRun> SumRuns::within(std::uint64_t first, std::uint64_t end,
                                    std::size_t max_runs) const {
  std::vector<SumRun> found;
  if (first >= end) return found;
  for (auto run = runs_.upper_bound(first);
       run != runs_.end() && run->second.first < end && found.size() < max_runs; ++run) {
    found.push_back(
        {std::max(run->second.first, first), std::min(run->first, end), run->second.sum});
  }
  return found;
}

}  // namespace tidemark::store
