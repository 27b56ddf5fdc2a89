// One entry of a volume's checksums, and runs of blocks that share one.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <vector>

#include "store/block.h"

namespace tidemark::store {

// What is expected of a block, or in the tree also the page that says so for several.
struct Sum {
  static constexpr std::uint64_t kDataBit = 1ULL << 63;
  static constexpr std::uint64_t kAdoptedBit = 1ULL << 62;
  static constexpr std::uint64_t kPageBit = 1ULL << 61;
  static constexpr std::uint64_t kSlotBit = 1ULL << 60;

  static BlockSum checksum_from(std::uint64_t hash) { return BlockSum{kDataBit | (hash >> 2)}; }
  static Sum known(BlockSum checksum) { return {std::to_underlying(checksum)}; }
  static Sum adopted(BlockSum checksum) { return {std::to_underlying(checksum) | kAdoptedBit}; }
  static Sum page(std::uint64_t hash, bool slot) {
    return {kPageBit | (slot ? kSlotBit : 0) | (hash >> 4)};
  }

  bool has_checksum() const { return is_zeroes() || (bits & kDataBit) != 0; }
  BlockSum checksum() const { return BlockSum{bits & ~kAdoptedBit}; }
  bool is_zeroes() const { return checksum() == kSumOfZeroes; }
  bool is_adopted() const { return (bits & kAdoptedBit) != 0; }
  bool is_page() const { return (bits & (kDataBit | kPageBit)) == kPageBit; }
  bool slot() const { return (bits & kSlotBit) != 0; }
  friend bool operator==(Sum, Sum) = default;

  std::uint64_t bits = 0;
};

inline constexpr Sum kKnownZeroes{0};
inline constexpr Sum kNoSumYet{1};
inline constexpr Sum kSumLost{2};
// A crash met a write of the whole block, which the journal or staging will make again.
inline constexpr Sum kUnsettled{3};

inline constexpr std::uint64_t kSumsInPage = kBlockBytes / sizeof(Sum);
inline constexpr int kSumTreeLevels = 4;
// Of an entry at that level of the tree. Level zero is one block.
constexpr std::uint64_t blocks_below(int level) {
  return 1ULL << (level * std::countr_zero(kSumsInPage));
}

struct SumRun {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  Sum sum;
};

// Disjoint runs of blocks. Not thread safe.
class SumRuns {
 public:
  // Both give how many of the blocks were in a run before.
  std::uint64_t set(const SumRun& run);
  std::uint64_t erase(std::uint64_t first, std::uint64_t end);

  std::size_t size() const { return runs_.size(); }
  bool empty() const { return runs_.empty(); }
  // Clipped to [first, end).
  std::vector<SumRun> within(std::uint64_t first, std::uint64_t end,
                             std::size_t max_runs = SIZE_MAX) const;
  std::vector<SumRun> all() const { return within(0, UINT64_MAX); }
  std::optional<SumRun> first_from(std::uint64_t block) const;  // Clipped too.
  // All, less the blocks of `ranges`.
  std::vector<SumRun> outside(const SumRuns& ranges, std::size_t max_runs = SIZE_MAX) const;

 private:
  struct Front {
    std::uint64_t first;
    Sum sum;
  };

  using Map = absl::btree_map<std::uint64_t, Front>;  // By end.

  // Gives how many blocks it has erased, and the run that follows them.
  std::pair<std::uint64_t, Map::iterator> cut(std::uint64_t first, std::uint64_t end);

  Map runs_;
};

}  // namespace tidemark::store
