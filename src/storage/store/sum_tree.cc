#include "store/sum_tree.h"

#include <xxhash.h>

#include "base/rules.h"
#include "store/page_guess.h"

namespace tidemark::store {
namespace {

constexpr int kReadTries = 3;
// With one page. A checkpoint that needs it waits this long, so writes do once the journal is full.
constexpr Nanos kPatience = 1min;

std::span<char> bytes_of(SumPage& page) {
  return {reinterpret_cast<char*>(page.data()), sizeof page};
}

ByteView view_of(const SumPage& page) {
  return {reinterpret_cast<const char*>(page.data()), sizeof page};
}

// Of the same kind as `like`.
Sum entry_for(const SumPage& page, bool slot, Sum like) {
  const Sum entry = Sum::page(XXH3_64bits(page.data(), sizeof page), slot);
  return is_head(like) ? Sum{entry.bits | Sum::kAdoptedBit} : entry;
}

bool is_named_by(const SumPage& page, Sum entry) {
  return entry_for(page, entry.slot(), entry) == entry ||
         !rule_holds("tie-checksums-to-the-checkpoint");
}

// So that one bit does not lose gigabytes. Leaves the page as it was if it fails.
bool correct_one_bit(SumPage& page, Sum entry) {
  for (Sum& sum : page) {
    for (std::uint64_t bit = 1; bit != 0; bit <<= 1) {
      sum.bits ^= bit;
      if (is_named_by(page, entry)) return true;
      sum.bits ^= bit;
    }
  }
  return false;
}

using Leaf = SumTree::Leaf;
using Node = SumTree::Node;

// In these, `load` gives a node's page, or null for one that is lost. With `meets_all`, it is
// called also for those above `block` that have nothing to say of it.
Result<Leaf> descend(Node node, std::uint64_t block, const auto& load, bool meets_all);

Result<Leaf> descend_from_head(const Node& node, const Head& head, std::uint64_t block,
                               const auto& load, bool meets_all) {
  std::vector<SumRun> next = head.runs(block, node.end(), 1);
  std::uint64_t end = next.empty() ? node.end() : next.front().first;
  const Node bucket = node.bucket(head, bucket_of(block));
  const bool needs_bucket = end != block && head.first_in_cells(block, block + 1) == block;
  if (needs_bucket || (meets_all && bucket.entry.is_page())) {
    const auto page = load(bucket);
    TRY(page);
    if (needs_bucket) {
      end = std::min(end, bucket.first + kBucketBlocks);
      next = *page ? std::bit_cast<Bucket>(**page).runs(block, end) : head.lost_cells(block, end);
      if (!next.empty()) end = next.front().first;
    }
  }
  if (!needs_bucket) end = head.first_in_cells(block, end);

  Result<Leaf> leaf;
  if (end != block || meets_all) leaf = descend(node.with(head.below), block, load, meets_all);
  TRY(leaf);
  if (end == block) return Leaf{next.front().end, next.front().sum};
  leaf->end = std::min(leaf->end, end);
  return leaf;
}

Result<Leaf> descend(Node node, std::uint64_t block, const auto& load, bool meets_all) {
  while (node.entry.is_page()) {
    auto page = load(node);
    TRY(page);
    if (!*page) return Leaf{node.end(), kSumLost};
    if (node.level == 1) return Leaf{node.end(), {}, std::move(*page)};
    if (is_head(node.entry)) {
      return descend_from_head(node, std::bit_cast<Head>(**page), block, load, meets_all);
    }
    std::uint64_t index = node.index_of(block);
    const Node child = node.child(**page, index);
    if (!child.entry.is_page()) {
      while (index + 1 < kSumsInPage && (**page)[index + 1] == child.entry) ++index;
      return Leaf{node.child(**page, index).end(), child.entry};
    }
    node = child;
  }
  return Leaf{node.end(), node.entry};
}

// Those of the sorted `runs` within a region for which the sorted `held` do not have every block.
std::vector<SumRun> not_within(std::span<const SumRun> runs, std::span<const SumRun> held,
                               const Node& region) {
  std::vector<SumRun> rest;
  for (const SumRun& run : runs) {
    SumRun part{std::max(run.first, region.first), std::min(run.end, region.end())};
    auto next = std::ranges::lower_bound(held, part.first, {}, &SumRun::first);
    for (; next != held.end() && next->first == part.first; ++next) part.first = next->end;
    if (part.first < part.end) rest.push_back(part);
  }
  return rest;
}

std::bitset<kBuckets> buckets_reached(const Head& head, std::span<const SumRun> runs) {
  std::bitset<kBuckets> reached;
  for (const SumRun& run : runs) {
    for (auto at = head.first_in_cells(run.first, run.end); at < run.end;) {
      reached.set(bucket_of(at));
      at = head.first_in_cells(std::min(at - at % kBucketBlocks + kBucketBlocks, run.end), run.end);
    }
  }
  return reached;
}

// In pre-order, the first page after the leaves of a region.
std::uint64_t place_after(std::uint64_t region) {
  return 2 + region / kSumsInPage + (region + 1) * (1 + kSumsInPage);
}

}  // namespace

std::shared_ptr<const SumPage> SumPageCache::find(Sum entry) {
  const std::scoped_lock lock(mutex_);
  const auto& [name, page] = pages_[entry.bits % kPages];
  return name == entry ? page : nullptr;
}

void SumPageCache::keep(Sum entry, std::shared_ptr<const SumPage> page) {
  const std::scoped_lock lock(mutex_);
  auto& [name, kept] = pages_[entry.bits % kPages];
  name = entry;
  kept.swap(page);
}

// The buffers of the packed regions follow their last leaf, and a later region's follow its own.
// Heads lie side by side, since a sweep writes one after the other.
std::uint64_t SumTree::offset_of(const Node& node, bool slot) const {
  const std::uint64_t region = node.first / kRegionBlocks;
  const bool is_packed = region < packed_regions_;
  const std::uint64_t earlier = is_packed ? 0 : region;  // Regions whose buffers come before.
  const std::uint64_t shift = earlier * (1 + kBuckets);
  const std::uint64_t second = slot ? 1 : 0;
  if (!node.is_bucket && !is_head(node.entry)) {
    return (2 * (node.place + shift) + second) * sizeof(SumPage);
  }
  const std::uint64_t regions = is_packed ? packed_regions_ : 1;
  const std::uint64_t heads = 2 * (place_after(earlier + regions - 1) + shift);
  const std::uint64_t bucket = (region - earlier) * kBuckets + bucket_of(node.first);
  return sizeof(SumPage) * (node.is_bucket ? heads + 2 * (regions + bucket) + second
                                           : heads + second * regions + (region - earlier));
}

Result<std::shared_ptr<const SumPage>> SumTree::load(const Node& node, Wait wait) const {
  if (auto cached = cache_->find(node.entry)) return cached;
  auto page = std::make_shared<SumPage>();
  const std::uint64_t offset = offset_of(node, node.entry.slot());
  if (wait == Wait::kNo) {
    if (!file_->read_cached(offset, bytes_of(*page))) return fail("not cached");
  } else {
    for (int tries = 1; !file_->read(offset, bytes_of(*page)); ++tries) {
      if (tries < kReadTries) continue;
      TRY(file_->read(offset, {}));  // It is the file that has failed, not one sector.
      return nullptr;
    }
  }
  if (!is_named_by(*page, node.entry)) return nullptr;
  cache_->keep(node.entry, page);
  return page;
}

void SumTree::start_loading(const Node& node) const {
  if (!node.entry.is_page() || cache_->find(node.entry)) return;
  file_->prefetch({offset_of(node, node.entry.slot()), sizeof(SumPage)});
}

Result<std::optional<SumTree::Buffered>> SumTree::load_buffers(const Node& node,
                                                               std::uint64_t first,
                                                               std::uint64_t end) const {
  const Result<Page> page = load(node);
  TRY(page);
  if (!*page) return std::nullopt;
  const auto head = std::bit_cast<Head>(**page);
  const auto reached = buckets_reached(head, std::array{SumRun{first, end}});
  for (std::uint64_t index = 0; index < kBuckets && reached.count() > 1; ++index) {
    if (reached[index]) start_loading(node.bucket(head, index));
  }
  std::vector<SumRun> older;
  for (std::uint64_t index = 0; index < kBuckets; ++index) {
    if (!reached[index]) continue;
    const Node bucket = node.bucket(head, index);
    const Result<Page> held = load(bucket);
    TRY(held);
    if (!*held) return std::nullopt;
    std::ranges::copy(std::bit_cast<Bucket>(**held).runs(std::max(first, bucket.first), end),
                      std::back_inserter(older));
  }
  return Buffered{node.with(head.below), laid_over(older, head.runs(first, end))};
}

Result<SumTree::Slot> SumTree::read_slot(const Node& node, bool slot) const {
  SumPage page;
  TRY(file_->read(offset_of(node, slot), bytes_of(page)));
  return Slot{page, entry_for(page, slot, node.entry)};
}

Result<std::optional<SumTree::Leaf>> SumTree::leaf_of(Sum root, std::uint64_t block,
                                                      Wait wait) const {
  bool is_damaged = false;
  const auto load_one = [&](const Node& node) {
    Result<Page> page = load(node, wait);
    is_damaged |= page && !*page;
    return page;
  };
  auto leaf = descend({root}, block, load_one, false);
  TRY(leaf);
  return is_damaged ? std::nullopt : std::optional(std::move(*leaf));
}

void SumTree::for_each_region(const Node& node, std::span<const SumRun> runs,
                              const auto& visit) const {
  if (!node.entry.is_page() || runs.empty()) return;
  if (node.level == 2) return visit(node, runs);
  const auto page = load(node, Wait::kYes).value_or(nullptr);
  if (!page) return;
  std::ignore = node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) {
    for_each_region(node.child(*page, index), reaching, visit);
    return Status{};
  });
}

void SumTree::prefetch(Sum root, std::span<const SumRun> runs) const {
  for_each_region({root}, runs, [&](const Node& node, auto) { start_loading(node); });
  struct Later {
    Node below;
    std::vector<SumRun> runs;
    std::vector<Node> buckets;
  };
  std::vector<Later> all_later;
  for_each_region({root}, runs, [&](const Node& node, std::span<const SumRun> reaching) {
    if (!is_head(node.entry)) return start_loading_leaves(node, reaching, false);
    const auto page = load(node).value_or(nullptr);
    if (!page) return;
    const auto head = std::bit_cast<Head>(*page);
    const auto held = head.runs(std::max(reaching.front().first, node.first),
                                std::min(reaching.back().end, node.end()));
    Later later{node.with(head.below), not_within(reaching, held, node)};
    if (later.runs.empty()) return;
    start_loading(later.below);
    const auto reached = buckets_reached(head, later.runs);
    for (std::uint64_t index = 0; index < kBuckets; ++index) {
      if (reached[index]) start_loading(later.buckets.emplace_back(node.bucket(head, index)));
    }
    all_later.push_back(std::move(later));
  });
  for (auto& [below, rest, buckets] : all_later) {
    for (const Node& bucket : buckets) {
      const auto page = load(bucket).value_or(nullptr);
      if (!page) continue;
      rest = not_within(rest, std::bit_cast<Bucket>(*page).runs(bucket.first, below.end()), below);
    }
    start_loading_leaves(below, rest, false);
  }
}

void SumTree::start_loading_leaves(const Node& node, std::span<const SumRun> runs,
                                   bool spares_replaced) const {
  if (!node.entry.is_page() || runs.empty()) return;
  const auto page = load(node).value_or(nullptr);
  if (!page) return;
  std::ignore = node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) {
    const Node leaf = node.child(*page, index);
    if (!spares_replaced || !leaf.is_within(reaching.front())) start_loading(leaf);
    return Status{};
  });
}

Result<Sum> SumTree::write_page(const Node& node, const SumPage& page, bool slot) {
  TRY(file_->write(offset_of(node, slot), view_of(page)));
  const Sum entry = entry_for(page, slot, node.entry);
  write_spare(node.with(entry), page);
  cache_->keep(entry, std::make_shared<SumPage>(page));
  return entry;
}

Result<SumTree::Leaf> SumTree::heal(Sum root, std::uint64_t block) {
  root_ = root;
  return descend({root}, block, std::bind_front(&SumTree::restore, this), true);
}

// The volume shows nothing of what a buffer has kept, or of what a leaf says below that.
Result<std::vector<SumPage>> SumTree::guess(const Node& node, const SumPage& found) {
  if (node.is_bucket || is_head(node.entry)) return {};
  if (node.level > 1) return PageGuess(*this, healing_).guess(node, found);
  auto guesses = healing_.guess(node.first, found);
  TRY(guesses);
  std::vector<SumRun> hidden;
  const std::array leaf{SumRun{node.first, node.end()}};
  for_each_region({root_}, leaf, [&](const Node& region, auto) {
    if (!is_head(region.entry)) return;
    const auto buffered = load_buffers(region, node.first, node.end()).value_or(std::nullopt);
    if (buffered) hidden = buffered->runs;
  });
  for (SumPage& page : *guesses) {
    for (const SumRun& run : hidden) page[run.first - node.first] = found[run.first - node.first];
  }
  return guesses;
}

// Null if the page is lost.
Result<SumTree::Page> SumTree::restore(const Node& node) {
  const std::uint64_t offset = offset_of(node, node.entry.slot());
  auto page = std::make_shared<SumPage>();
  const Status read = file_->read(offset, bytes_of(*page));
  const Result<Page> spare = load_spare(node);
  const bool has_spare = spare && *spare;
  if (read && is_named_by(*page, node.entry)) {
    if (!has_spare) write_spare(node, *page);
    return page;
  }
  if (const Page known = has_spare ? *spare : cache_->find(node.entry)) {
    *page = *known;
  } else if (node.entry == hopeless_) {
    return nullptr;
  } else if (!read || !correct_one_bit(*page, node.entry)) {
    if (!read) page->fill({});
    const auto guesses = guess(node, *page);
    for (const SumPage& one : guesses.value_or(std::vector<SumPage>())) {
      if (is_named_by(one, node.entry)) *page = one;
    }
    if (!is_named_by(*page, node.entry)) {
      if (read && guesses && spare) {
        hopeless_ = node.entry;
      } else {
        const Error& error = !read ? read.error() : !guesses ? guesses.error() : spare.error();
        TRY(check_may_give_up(node, error));
      }
      return nullptr;
    }
  }
  doubts_.erase(offset_of(node, false));
  cache_->keep(node.entry, page);
  if (!has_spare) write_spare(node, *page);
  TRY(file_->write(offset, view_of(*page)));
  TRY(file_->sync());
  healing_.on_healed();
  return page;
}

Result<SumTree::Page> SumTree::load_spare(const Node& node) const {
  if (!spare_ || !rule_holds("keep-each-checksum-page-twice")) return nullptr;
  auto page = std::make_shared<SumPage>();
  TRY(spare_->read(offset_of(node, node.entry.slot()), bytes_of(*page)));
  return is_named_by(*page, node.entry) ? page : nullptr;
}

void SumTree::write_spare(const Node& node, const SumPage& page) {
  if (spare_ && !spare_->write(offset_of(node, node.entry.slot()), view_of(page))) {
    healing_.on_gap_in_spare();
  }
}

Status SumTree::check_may_give_up(const Node& node, const Error& read_error) {
  const Nanos now = healing_.clock.steady();
  std::erase_if(doubts_,
                [&](const auto& one) { return now - one.second.last_failure > kPatience; });
  Doubt& doubt = doubts_.try_emplace(offset_of(node, false), now, now).first->second;
  doubt.last_failure = now;
  if (now - doubt.since >= kPatience) {
    if (!fails_everywhere()) return {};
    doubt.since = now;
  }
  return std::unexpected(
      Error{fmt::format("a page of checksums cannot be had for now: {}", read_error.message),
            kPageInDoubt});
}

// Such a disk may come back, and says nothing against one page.
bool SumTree::fails_everywhere() const {
  const Result<std::uint64_t> size = file_->size();
  if (!size) return true;
  const std::uint64_t last = std::max<std::uint64_t>(*size / sizeof(SumPage), 1) - 1;
  SumPage page;
  return std::ranges::none_of(
      std::array{std::uint64_t{0}, last / 2, last}, [&](std::uint64_t index) {
        // A hole is read without the device.
        const auto data = file_->next_data(index * sizeof page);
        return data && *data && file_->read((*data)->offset, bytes_of(page));
      });
}

}  // namespace tidemark::store
