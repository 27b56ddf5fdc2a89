#include "store/sum.h"

namespace tidemark::store {

std::uint64_t SumRuns::set(const SumRun& run) {
  if (run.first == run.end) return 0;
  const std::uint64_t replaced = erase(run.first, run.end);
  Front front{run.first, run.sum};
  if (const auto before = runs_.find(run.first);
      before != runs_.end() && before->second.sum == run.sum) {
    front.first = before->second.first;
    runs_.erase(before);
  }
  const auto after = runs_.upper_bound(run.end);
  if (after != runs_.end() && after->second.first == run.end && after->second.sum == run.sum) {
    after->second.first = front.first;
  } else {
    runs_.emplace_hint(after, run.end, front);
  }
  return replaced;
}

std::uint64_t SumRuns::erase(std::uint64_t first, std::uint64_t end) {
  std::uint64_t erased = 0;
  for (const SumRun& part : within(first, end)) {
    const auto whole = runs_.upper_bound(part.first);
    const Front front = whole->second;
    if (whole->first == part.end) {
      runs_.erase(whole);
    } else {
      whole->second.first = part.end;
    }
    if (front.first < part.first) runs_.emplace(part.first, front);
    erased += part.end - part.first;
  }
  return erased;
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
