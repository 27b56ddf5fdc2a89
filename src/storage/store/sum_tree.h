// A volume's checksums on disk: a hash tree whose root the superblock holds, so that no page
// vouches for itself. An entry that is no page stands for all the blocks below it, so holes take no
// space. Scattered changes wait in its buffers (store/sum_buffers.h). Calls block, and may come
// from any thread.
//
// Invariant: each page has two slots, and merge() writes only those that its root does not name.
//
// A second file, the *spare*, has each page again at the same offset. Only a page's hash vouches
// for it there, so the spare may lack any, and no failure of it stops the tree. heal() fills it in.
//
// A page counts as lost only once heal() has failed to find it. While a read error may be the
// cause, the page is *in doubt* instead, and whatever would give it up fails with kPageInDoubt.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>

#include "env/env.h"
#include "store/sum_buffers.h"

namespace tidemark::store {

inline constexpr std::uint64_t kMostBlocks = blocks_below(kSumTreeLevels);

// Pages that were verified, by the entry that names them. One serves a whole store.
class SumPageCache {
 public:
  std::shared_ptr<const SumPage> find(Sum entry);
  void keep(Sum entry, std::shared_ptr<const SumPage> page);

 private:
  static constexpr std::size_t kPages = 2048;

  std::mutex mutex_;
  std::array<std::pair<Sum, std::shared_ptr<const SumPage>>, kPages> pages_;
};

class SumTree {
 public:
  enum class Wait : std::uint8_t { kYes, kNo };
  // A head spares writes, and may cost each cold read of its region one more.
  enum class Buffering : std::uint8_t { kOnlyWhereBegun, kEverywhere };

  // An entry, and the place of the page that it may name. Pages lie in pre-order, so that the file
  // is no longer than the volume needs.
  struct Node {
    Sum entry;
    int level = kSumTreeLevels;  // Zero is one block.
    std::uint64_t first = 0;
    std::uint64_t place = 0;
    bool is_bucket = false;

    std::uint64_t blocks() const { return blocks_below(level); }
    std::uint64_t end() const { return first + blocks(); }
    std::uint64_t index_of(std::uint64_t block) const {
      return (block - first) / (blocks() / kSumsInPage);
    }
    Node child(const SumPage& page, std::uint64_t index) const {
      const std::uint64_t child_blocks = blocks() / kSumsInPage;
      const std::uint64_t child_pages = (child_blocks - 1) / (kSumsInPage - 1);
      return {page[index], level - 1, first + index * child_blocks,
              place + 1 + index * child_pages};
    }

    bool is_within(const SumRun& run) const { return run.first <= first && run.end >= end(); }
    Node with(Sum other) const { return {other, level, first, place, is_bucket}; }
    Node as_head() const { return with({Sum::kPageBit | Sum::kAdoptedBit}); }  // For its place.
    Node bucket(const Head& head, std::uint64_t index) const {
      return {head.buckets[index], level, first + index * kBucketBlocks, place, true};
    }

    // Calls visit(index, its runs) for each child that any of the sorted `runs` reaches.
    Status for_each_reached(std::span<const SumRun> runs, auto visit) const {
      for (std::uint64_t at = first; !runs.empty() && at < end();) {
        const std::uint64_t index = index_of(std::max(at, runs.front().first));
        at = first + (index + 1) * (blocks() / kSumsInPage);
        std::size_t count = 1;
        while (count < runs.size() && runs[count].first < at) ++count;
        TRY(visit(index, runs.first(count)));
        runs = runs.subspan(runs[count - 1].end > at ? count - 1 : count);
      }
      return {};
    }
  };

  // The entries from the block that was asked for up to `end`: of `page`, or else `sum` for each.
  struct Leaf {
    std::uint64_t end = 0;
    Sum sum;
    std::shared_ptr<const SumPage> page;

    Sum at(std::uint64_t block) const { return page ? (*page)[block % kSumsInPage] : sum; }
  };
  struct Healing {
    const env::Clock& clock;
    // What a damaged leaf may have been, by the blocks that begin at `first`.
    std::function<Result<std::vector<SumPage>>(std::uint64_t first, const SumPage& found)> guess;
    // Of a block's content. None if it is unreadable, or has changed since the tree was written.
    std::function<std::optional<BlockSum>(std::uint64_t block)> unchanged_sum;
    std::function<void()> on_healed;
    std::function<void()> on_gap_in_spare;
  };
  // What a head and its buckets have for some blocks, and the region without them.
  struct Buffered {
    Node below;
    std::vector<SumRun> runs;
  };
  struct Slot {
    SumPage page;
    Sum entry;  // That would name it.
  };

  // `spare` may be null. `packed_regions` fixes where pages lie, and is at least one.
  SumTree(std::shared_ptr<env::File> file, std::shared_ptr<env::File> spare,
          std::uint64_t packed_regions, std::shared_ptr<SumPageCache> cache, Healing healing)
      : file_(std::move(file)),
        spare_(std::move(spare)),
        packed_regions_(packed_regions),
        cache_(std::move(cache)),
        healing_(std::move(healing)) {}

  // None if a page above `block` needs heal(). With kNo, it fails where it would wait for the
  // device.
  Result<std::optional<Leaf>> leaf_of(Sum root, std::uint64_t block, Wait wait) const;
  // Starts reading the pages of these sorted runs, one level at a time.
  void prefetch(Sum root, std::span<const SumRun> runs) const;

  // --- One of these at a time.
  // Writes a tree that has the sorted `runs` laid over that of `root`. Does not sync.
  Result<Sum> merge(Sum root, std::span<const SumRun> runs, Buffering buffering);
  // Checks the pages above `block` on the disk, and writes a damaged one again if it can be found.
  // All below one that is lost is kSumLost.
  Result<Leaf> heal(Sum root, std::uint64_t block);
  void forget_guesses() { hopeless_ = {}; }  // A guess may be better now.

  // The page that a node names. Null if it is damaged, or its slot has been used again.
  Result<std::shared_ptr<const SumPage>> load(const Node& node, Wait wait = Wait::kYes) const;
  void start_loading(const Node& node) const;
  // `node` names a head. None where load() gives null.
  Result<std::optional<Buffered>> load_buffers(const Node& node, std::uint64_t first,
                                               std::uint64_t end) const;
  Result<Slot> read_slot(const Node& node, bool slot) const;  // Whatever it holds.

 private:
  using Page = std::shared_ptr<const SumPage>;
  struct Doubt {
    Nanos since;
    Nanos last_failure;
  };

  struct Region;

  std::uint64_t offset_of(const Node& node, bool slot) const;
  Result<Page> restore(const Node& node);
  Result<std::vector<SumPage>> guess(const Node& node, const SumPage& found);
  Result<Page> load_spare(const Node& node) const;  // Null if it has another page there.
  void write_spare(const Node& node, const SumPage& page);
  Status check_may_give_up(const Node& node, const Error& read_error);
  bool fails_everywhere() const;
  void for_each_region(const Node& node, std::span<const SumRun> runs, const auto& visit) const;
  void start_loading_leaves(const Node& node, std::span<const SumRun> runs,
                            bool spares_replaced) const;

  Result<Page> load_to_change(const Node& node);  // Null if it is lost.
  Result<Sum> merge_below(const Node& node, std::span<const SumRun> runs);
  Status merge_regions(const Node& node, std::span<const SumRun> runs, SumPage& page);
  Status fill_head(Region& region);
  Status fill_buckets(Region& region);
  Result<Sum> finish(Region& region);
  bool reserve(const Node& node);
  Result<Sum> write_page(const Node& node, const SumPage& page, bool slot);

  std::shared_ptr<env::File> file_;
  std::shared_ptr<env::File> spare_;
  const std::uint64_t packed_regions_;
  std::shared_ptr<SumPageCache> cache_;
  Healing healing_;
  Sum root_;  // Of the merge() or heal() that is under way.
  Buffering buffering_ = Buffering::kOnlyWhereBegun;
  std::map<std::uint64_t, Doubt> doubts_;  // By offset.
  Sum hopeless_;  // The last page that heal() could not find, which it does not try again.
};

}  // namespace tidemark::store
