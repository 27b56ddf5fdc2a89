// A volume's checksums on disk: a hash tree whose root the superblock holds, so that no page
// vouches for itself. An entry that is no page stands for all the blocks below it, so holes take no
// space. Calls block, and may come from any thread.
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
#include "store/sum.h"

namespace tidemark::store {

inline constexpr std::uint64_t kMostBlocks = blocks_below(kSumTreeLevels);

using SumPage = std::array<Sum, kSumsInPage>;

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

  // An entry, and the place of the page that it may name. Pages lie in pre-order, so that the file
  // is no longer than the volume needs.
  struct Node {
    Sum entry;
    int level = kSumTreeLevels;  // Zero is one block.
    std::uint64_t first = 0;
    std::uint64_t place = 0;

    std::uint64_t blocks() const { return blocks_below(level); }
    std::uint64_t end() const { return first + blocks(); }
    std::uint64_t offset(bool slot) const { return (2 * place + (slot ? 1 : 0)) * sizeof(SumPage); }
    std::uint64_t index_of(std::uint64_t block) const {
      return (block - first) / (blocks() / kSumsInPage);
    }
    Node child(const SumPage& page, std::uint64_t index) const {
      const std::uint64_t child_blocks = blocks() / kSumsInPage;
      const std::uint64_t child_pages = (child_blocks - 1) / (kSumsInPage - 1);
      return {page[index], level - 1, first + index * child_blocks,
              place + 1 + index * child_pages};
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

  // The entries of blocks [first, end): those of `page`, or else `sum` for each.
  struct Leaf {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
    Sum sum;
    std::shared_ptr<const SumPage> page;

    Sum at(std::uint64_t block) const { return page ? (*page)[block - first] : sum; }
  };
  struct Healing {
    const env::Clock& clock;
    // What a damaged leaf may have been, by the blocks that begin at `first`.
    std::function<Result<std::vector<SumPage>>(std::uint64_t first, const SumPage& found)> guess;
    // Of a block's content. None if it is unreadable, or has changed since the tree was written.
    std::function<std::optional<BlockSum>(std::uint64_t block)> unchanged_sum;
    std::function<void()> on_healed;
  };
  struct Slot {
    SumPage page;
    Sum entry;  // That would name it.
  };

  // `spare` may be null.
  SumTree(std::shared_ptr<env::File> file, std::shared_ptr<env::File> spare,
          std::shared_ptr<SumPageCache> cache, Healing healing)
      : file_(std::move(file)),
        spare_(std::move(spare)),
        cache_(std::move(cache)),
        healing_(std::move(healing)) {}

  // None if a page above `block` needs heal(). With kNo, it fails where it would wait for the
  // device.
  Result<std::optional<Leaf>> leaf_of(Sum root, std::uint64_t block, Wait wait) const;
  // Starts reading the pages of these sorted runs, one level at a time.
  void prefetch(Sum root, std::span<const SumRun> runs) const;

  // --- One of these at a time.
  // Writes a tree that has the sorted `runs` laid over that of `root`. Does not sync.
  Result<Sum> merge(Sum root, std::span<const SumRun> runs);
  // Checks the pages above `block` on the disk, and writes a damaged one again if it can be found.
  // All below one that is lost is kSumLost.
  Result<Leaf> heal(Sum root, std::uint64_t block);
  void forget_guesses() { hopeless_ = {}; }  // A guess may be better now.

  // The page that a node names. Null if it is damaged, or its slot has been used again.
  Result<std::shared_ptr<const SumPage>> load(const Node& node, Wait wait = Wait::kYes) const;
  void start_loading(const Node& node) const;
  Result<Slot> read_slot(const Node& node, bool slot) const;  // Whatever it holds.

 private:
  using Page = std::shared_ptr<const SumPage>;
  struct Doubt {
    Nanos since;
    Nanos last_failure;
  };

  Result<Page> restore(const Node& node);
  Result<Page> load_spare(const Node& node) const;  // Null if it has another page there.
  void write_spare(const Node& node, const SumPage& page);
  Status check_may_give_up(const Node& node, const Error& read_error);
  bool fails_everywhere() const;
  void prefetch_level(const Node& node, int level, std::span<const SumRun> runs) const;
  void read_ahead(const SumRun& reached);
  Result<Sum> merge_below(const Node& node, std::span<const SumRun> runs);

  std::shared_ptr<env::File> file_;
  std::shared_ptr<env::File> spare_;
  std::shared_ptr<SumPageCache> cache_;
  Healing healing_;
  Sum merged_root_;                        // These two are of the merge that is under way.
  std::span<const SumRun> unread_;         // Runs whose pages have not been asked for.
  std::map<std::uint64_t, Doubt> doubts_;  // By place.
  Sum hopeless_;  // The last page that heal() could not find, which it does not try again.
};

}  // namespace tidemark::store
