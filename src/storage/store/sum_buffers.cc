#include "store/sum_buffers.h"

#include <numeric>

#include "base/rules.h"
#include "store/buffer_rehearsal.h"

namespace tidemark::store {
namespace {

static_assert(sizeof(Head) == sizeof(SumPage) && std::has_unique_object_representations_v<Head>);
static_assert(sizeof(Bucket) == sizeof(SumPage) &&
              std::has_unique_object_representations_v<Bucket>);

constexpr std::uint64_t kLeavesInBucket = kSumsInPage / kBuckets;
constexpr std::uint64_t kDenseLeafBlocks = 32;  // More than a leaf would gather by waiting.

using Counts = std::array<std::uint64_t, kLeavesInBucket>;

std::uint64_t leaf_of(std::uint64_t block) { return block / kSumsInPage % kSumsInPage; }
std::uint64_t cell_of(std::uint64_t block) { return block % kRegionBlocks / Head::kCellBlocks; }

Counts count_by_leaf(std::span<const SumRun> runs) {
  Counts counts{};
  for (const SumRun& run : runs)
    counts[leaf_of(run.first) % kLeavesInBucket] += run.end - run.first;
  return counts;
}

std::uint64_t total(const auto& counts) {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

// Empties it, and gives its index.
std::size_t take_fullest(auto& counts) {
  const auto fullest = std::ranges::max_element(counts);
  *fullest = 0;
  return fullest - counts.begin();
}

// Of the bucket that `first` lies in, from those of a page's entries that are in [from, to).
void unpack(const auto& page, std::size_t from, std::size_t to, SumRun wanted, std::size_t most,
            std::vector<SumRun>& out) {
  const std::uint64_t base = wanted.first - wanted.first % kBucketBlocks;
  for (std::size_t at = from; at < std::min(to, page.sums.size()) && out.size() < most; ++at) {
    const std::uint64_t block = base + page.places[at];
    if (block >= wanted.end) return;
    if (block >= wanted.first) out.push_back({block, block + 1, page.sums[at]});
  }
}

// Gives the next free index.
std::uint16_t pack(std::span<const SumRun> runs, std::uint16_t at, auto& page) {
  for (const SumRun& run : runs) {
    for (std::uint64_t block = run.first; block < run.end; ++block, ++at) {
      page.sums.at(at) = run.sum;
      page.places.at(at) = static_cast<std::uint16_t>(block % kBucketBlocks);
    }
  }
  return at;
}

std::vector<SumRun> cut_at_leaves(std::span<const SumRun> runs, std::uint64_t first,
                                  std::uint64_t end) {
  std::vector<SumRun> pieces;
  for (const SumRun& run : runs) {
    const std::uint64_t stop = std::min(run.end, end);
    for (std::uint64_t at = std::max(run.first, first); at < stop; at = pieces.back().end) {
      pieces.push_back({at, std::min(stop, at - at % kSumsInPage + kSumsInPage), run.sum});
    }
  }
  return pieces;
}

}  // namespace

std::vector<SumRun> laid_over(std::span<const SumRun> older, std::span<const SumRun> newer) {
  std::vector<SumRun> all;
  all.reserve(older.size() + newer.size());
  std::uint64_t at = 0;
  const auto take_older_up_to = [&](std::uint64_t end) {
    for (; !older.empty() && older.front().first < end; older = older.subspan(1)) {
      const SumRun& run = older.front();
      const SumRun part{std::max(run.first, at), std::min(run.end, end), run.sum};
      if (part.first < part.end) all.push_back(part);
      if (run.end > end) break;
    }
  };
  for (const SumRun& run : newer) {
    take_older_up_to(run.first);
    all.push_back(run);
    at = run.end;
  }
  take_older_up_to(UINT64_MAX);
  return all;
}

std::vector<SumRun> Bucket::runs(std::uint64_t first, std::uint64_t end) const {
  std::vector<SumRun> found;
  unpack(*this, 0, count, {first, end}, kEntries, found);
  return found;
}

std::vector<SumRun> Head::runs(std::uint64_t first, std::uint64_t end, std::size_t most) const {
  std::vector<SumRun> found;
  for (; first < end && found.size() < most; first += kBucketBlocks - first % kBucketBlocks) {
    const std::uint64_t bucket = bucket_of(first);
    unpack(*this, bucket == 0 ? 0 : ends[bucket - 1], ends[bucket], {first, end}, most, found);
  }
  return found;
}

std::uint64_t Head::first_in_cells(std::uint64_t first, std::uint64_t end) const {
  for (std::uint64_t at = first - first % kCellBlocks; at < end;) {
    const std::uint64_t cell = cell_of(at);
    if (const std::uint64_t rest = cells[cell / 64] >> (cell % 64); rest != 0) {
      return std::clamp(at + std::countr_zero(rest) * kCellBlocks, first, end);
    }
    at += (64 - cell % 64) * kCellBlocks;
  }
  return end;
}

std::vector<SumRun> Head::lost_cells(std::uint64_t first, std::uint64_t end) const {
  std::vector<SumRun> lost;
  for (auto at = first_in_cells(first, end); at < end; at = first_in_cells(lost.back().end, end)) {
    lost.push_back({at, std::min(end, at - at % kCellBlocks + kCellBlocks), kSumLost});
  }
  return lost;
}

Sinking::Sinking(const Head& head, std::uint64_t first, std::span<const SumRun> changes)
    : head_{.below = head.below,
            .buckets = head.buckets,
            .cells = head.cells,
            .turn = head.turn + 1},
      first_(first) {
  const std::uint64_t end = first + kRegionBlocks;
  for (const SumRun& run : laid_over(head.runs(first, end), cut_at_leaves(changes, first, end))) {
    arriving_[bucket_of(run.first)].push_back(run);
  }
  std::array<std::uint64_t, kBuckets> waiting{};
  for (std::uint64_t bucket = 0; bucket < kBuckets; ++bucket) {
    Counts counts = count_by_leaf(arriving_[bucket]);
    while (std::ranges::max(counts) >= kDenseLeafBlocks) {
      const std::uint64_t leaf = bucket * kLeavesInBucket + take_fullest(counts);
      sinks_.set(leaf);
      const std::uint64_t leaf_end = first + (leaf + 1) * kSumsInPage;
      if (head.first_in_cells(leaf_end - kSumsInPage, leaf_end) != leaf_end &&
          rule_holds("pass-no-older-checksum-by")) {
        opened_.set(bucket);
      }
    }
    waiting[bucket] = opened_[bucket] ? 0 : total(counts);
  }
  const auto room = BufferRehearsal::is_on() ? BufferRehearsal::head_entries() : Head::kEntries;
  while (total(waiting) > room) opened_.set(take_fullest(waiting));

  std::uint16_t count = 0;
  for (std::uint64_t bucket = 0; bucket < kBuckets; ++bucket) {
    std::vector<SumRun> kept;
    if (!opened_[bucket]) sink_or_keep(arriving_[bucket], kept);
    head_.ends[bucket] = count = pack(kept, count, head_);
  }
}

void Sinking::sink_or_keep(const std::vector<SumRun>& runs, std::vector<SumRun>& kept) {
  for (const SumRun& run : runs) (sinks_[leaf_of(run.first)] ? sunk_ : kept).push_back(run);
}

Bucket Sinking::refill(std::uint64_t bucket, std::span<const SumRun> held) {
  const std::vector<SumRun> all = laid_over(held, arriving_[bucket]);
  Counts counts = count_by_leaf(all);
  const auto sink_fullest = [&] { sinks_.set(bucket * kLeavesInBucket + take_fullest(counts)); };
  while (std::ranges::max(counts) >= kDenseLeafBlocks) sink_fullest();
  if (total(counts) > Bucket::kEntries) {
    // Many at once, since each time costs the page above the leaves too.
    while (total(counts) > Bucket::kEntries * 5 / 8) sink_fullest();
  }
  std::vector<SumRun> kept;
  sink_or_keep(all, kept);
  Bucket refilled;
  refilled.count = pack(kept, 0, refilled);
  clear_cells(bucket);
  for (const SumRun& run : kept) {
    for (const std::uint64_t cell : {cell_of(run.first), cell_of(run.end - 1)}) {
      head_.cells[cell / 64] |= 1ULL << (cell % 64);  // No run that is kept is longer than a cell.
    }
  }
  return refilled;
}

void Sinking::give_up(std::uint64_t bucket, const Bucket& refilled) {
  const std::uint64_t first = first_ + bucket * kBucketBlocks;
  std::ranges::copy(refilled.runs(first, first + kBucketBlocks), std::back_inserter(sunk_));
  clear_cells(bucket);
}

void Sinking::clear_cells(std::uint64_t bucket) {
  static_assert(kDenseLeafBlocks <= Head::kCellBlocks);
  const std::size_t words = head_.cells.size() / kBuckets;
  std::fill_n(&head_.cells[bucket * words], words, 0);
}

std::vector<SumRun> Sinking::take_sunk() {
  std::ranges::sort(sunk_, {}, &SumRun::first);
  return std::move(sunk_);
}

}  // namespace tidemark::store
