// The buffers of a tree of checksums, where scattered changes gather until enough of them share a
// leaf. A *region*, which is what a page of level 2 covers, may have a *head* in that page's stead.
// The head has the newest entries, and names the page and 16 *buckets*, which have older ones.
// Does no I/O. See docs/formats/checksums.md and journal/decisions/checksum-buffers.md.
//
// Invariant: a block's entry is the head's, or else its bucket's, or else that of the pages below.
#pragma once

#include <array>
#include <bitset>
#include <span>

#include "store/sum.h"

namespace tidemark::store {

using SumPage = std::array<Sum, kSumsInPage>;

inline constexpr std::uint64_t kRegionBlocks = blocks_below(2);
inline constexpr std::uint64_t kBuckets = 16;
inline constexpr std::uint64_t kBucketBlocks = kRegionBlocks / kBuckets;
constexpr std::uint64_t bucket_of(std::uint64_t block) { return block / kBucketBlocks % kBuckets; }

inline bool is_head(Sum entry) { return entry.is_page() && entry.is_adopted(); }

// Both are sorted, and so is the result.
std::vector<SumRun> laid_over(std::span<const SumRun> older, std::span<const SumRun> newer);

// In both kinds of page, `places` count from the beginning of a bucket, and rise within each.
// `first` and `end` always lie in the page's own blocks, and runs come sorted.
struct Bucket {
  static constexpr std::size_t kEntries = 409;

  std::vector<SumRun> runs(std::uint64_t first, std::uint64_t end) const;

  std::array<Sum, kEntries> sums{};
  std::array<std::uint16_t, kEntries> places{};
  std::uint16_t count = 0;
  std::uint32_t unused = 0;
};

struct Head {
  static constexpr std::size_t kEntries = 290;
  static constexpr std::uint64_t kCellBlocks = 32;

  std::vector<SumRun> runs(std::uint64_t first, std::uint64_t end,
                           std::size_t most = kEntries) const;
  // The first of these blocks whose cell has something in a bucket, or else `end`.
  std::uint64_t first_in_cells(std::uint64_t first, std::uint64_t end) const;
  // What stands in for a bucket that is lost.
  std::vector<SumRun> lost_cells(std::uint64_t first, std::uint64_t end) const;

  Sum below;
  std::array<Sum, kBuckets> buckets{};  // Zero for an empty one.
  std::array<std::uint64_t, kRegionBlocks / kCellBlocks / 64> cells{};
  std::array<Sum, kEntries> sums{};
  std::array<std::uint16_t, kEntries> places{};
  std::array<std::uint16_t, kBuckets> ends{};  // Of each bucket's part of those.
  std::uint32_t turn = 0;                      // How often it has been written.
};

// Decides where each of a merge's changes to one region comes to rest. Whatever overflows gives up
// its fullest part, as that has the most entries for each page that is written.
class Sinking {
 public:
  Sinking(const Head& head, std::uint64_t first, std::span<const SumRun> changes);

  // Each of these must get one call of refill(), with all that it holds.
  bool opens(std::uint64_t bucket) const { return opened_[bucket]; }
  // Gives what it holds from now on.
  Bucket refill(std::uint64_t bucket, std::span<const SumRun> held);
  // For one that has just been refilled, and has no room on the disk.
  void give_up(std::uint64_t bucket, const Bucket& refilled);

  // --- After that.
  std::vector<SumRun> take_sunk();  // For the leaves.
  // The caller gives it the new entries of the buckets and of the page below.
  Head& head() { return head_; }

 private:
  void sink_or_keep(const std::vector<SumRun>& runs, std::vector<SumRun>& kept);
  void clear_cells(std::uint64_t bucket);

  Head head_;
  std::uint64_t first_;
  std::bitset<kBuckets> opened_;
  std::bitset<kSumsInPage> sinks_;                      // By leaf.
  std::array<std::vector<SumRun>, kBuckets> arriving_;  // No run leaves its leaf.
  std::vector<SumRun> sunk_;
};

}  // namespace tidemark::store
