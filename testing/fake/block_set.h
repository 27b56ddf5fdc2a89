// A set of block numbers, kept as runs so that reserving terabytes is cheap. Ranges are half-open.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>

namespace tidemark::fake {

class BlockSet {
 public:
  std::uint64_t size() const { return size_; }

  std::uint64_t count_missing(std::uint64_t first, std::uint64_t end) const {
    std::uint64_t missing = end - first;
    for (auto run = runs_.upper_bound(first); run != runs_.end() && run->second < end; ++run) {
      missing -= std::min(run->first, end) - std::max(run->second, first);
    }
    return missing;
  }

  void add(std::uint64_t first, std::uint64_t end) {
    const std::uint64_t missing = count_missing(first, end);
    if (missing == 0) return;
    size_ += missing;
    for (auto run = runs_.lower_bound(first); run != runs_.end() && run->second <= end;) {
      first = std::min(first, run->second);
      end = std::max(end, run->first);
      run = runs_.erase(run);
    }
    runs_[end] = first;
  }

  void remove(std::uint64_t first, std::uint64_t end) {
    if (first >= end) return;
    size_ -= end - first - count_missing(first, end);
    for (auto run = runs_.upper_bound(first); run != runs_.end() && run->second < end;) {
      if (run->second < first) runs_[first] = run->second;
      if (run->first > end) {
        run->second = end;
        break;
      }
      run = runs_.erase(run);
    }
  }

 private:
  std::map<std::uint64_t, std::uint64_t> runs_;  // From each run's end to its first block.
  std::uint64_t size_ = 0;
};

}  // namespace tidemark::fake
