// The part of SumTree that writes a new tree beside the old one.
#include <deque>

#include "store/sum_tree.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kRunsAhead = 1024;  // Few enough that their leaves stay in the cache.

}  // namespace

// A region that a merge reaches.
struct SumTree::Region {
  Node node;
  std::span<const SumRun> runs;  // At last, those for the pages below.
  Node below = node;
  std::unique_ptr<Sinking> sinking;  // If it has a head, or may get one.
  std::vector<SumRun> sunk;
};

Result<Sum> SumTree::merge(Sum root, std::span<const SumRun> runs, Buffering buffering) {
  forget_guesses();
  root_ = root;
  buffering_ = buffering;
  return merge_below({root}, runs);
}

Result<SumTree::Page> SumTree::load_to_change(const Node& node) {
  auto loaded = load(node, Wait::kYes);
  return loaded && !*loaded ? restore(node) : loaded;
}

Result<Sum> SumTree::merge_below(const Node& node, std::span<const SumRun> runs) {
  if (runs.empty()) return node.entry;
  if (node.is_within(runs.front())) return runs.front().sum;
  const Result<Page> old = node.entry.is_page() ? load_to_change(node) : nullptr;
  TRY(old);
  SumPage page;
  if (*old) {
    page = **old;
  } else {
    page.fill(node.entry.is_page() ? kSumLost : node.entry);
  }

  if (node.level == 3) {
    TRY(merge_regions(node, runs, page));
  } else {
    TRY(node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) -> Status {
      const auto merged = merge_below(node.child(page, index), reaching);
      TRY(merged);
      page[index] = *merged;
      return {};
    }));
  }

  const Sum front = page.front();
  if (!front.is_page() && std::ranges::count(page, front) == kSumsInPage) return front;
  if (*old && **old == page) return node.entry;
  if (!node.entry.is_page()) reserve(node);
  return write_page(node, page, node.entry.is_page() && !node.entry.slot());
}

// The pages are too many to wait for one by one, so each step starts the reads of the next.
Status SumTree::merge_regions(const Node& node, std::span<const SumRun> runs, SumPage& page) {
  std::deque<Region> regions;
  std::ignore = node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) {
    const Node child = node.child(page, index);
    if (child.is_within(reaching.front())) {
      page[index] = reaching.front().sum;
    } else {
      start_loading(regions.emplace_back(child, reaching).node);
    }
    return Status{};
  });
  for (Region& region : regions) TRY(fill_head(region));
  for (Region& region : regions) TRY(fill_buckets(region));

  auto unread = regions.begin();
  for (std::size_t runs_ahead = 0; Region & region : regions) {
    for (; unread != regions.end() && runs_ahead < kRunsAhead; ++unread) {
      start_loading_leaves(unread->below, unread->runs, true);
      runs_ahead += unread->runs.size();
    }
    runs_ahead -= region.runs.size();
    const auto merged = finish(region);
    TRY(merged);
    page[node.index_of(region.node.first)] = *merged;
  }
  return {};
}

Status SumTree::fill_head(Region& region) {
  const Node& node = region.node;
  Head head{.below = node.entry};
  if (is_head(node.entry)) {
    const Result<Page> old = load_to_change(node);
    TRY(old);
    head = *old ? std::bit_cast<Head>(**old) : Head{.below = kSumLost};
  } else if (buffering_ == Buffering::kOnlyWhereBegun) {
    return {};
  }
  auto sinking = std::make_unique<Sinking>(head, node.first, region.runs);
  bool keeps_any = sinking->head().ends.back() != 0;
  for (std::uint64_t bucket = 0; bucket < kBuckets; ++bucket) {
    if (!sinking->opens(bucket)) continue;
    keeps_any = true;
    start_loading(node.bucket(head, bucket));
  }
  // On a full disk the leaves may still have their slots.
  if (!is_head(node.entry) && !(keeps_any && reserve(node.as_head()))) {
    return {};
  }
  region.below.entry = head.below;
  region.sinking = std::move(sinking);
  return {};
}

Status SumTree::fill_buckets(Region& region) {
  if (!region.sinking) return {};
  Head& head = region.sinking->head();
  for (std::uint64_t index = 0; index < kBuckets; ++index) {
    if (!region.sinking->opens(index)) continue;
    const Node node = region.node.bucket(head, index);
    const Result<Page> old = node.entry.is_page() ? load_to_change(node) : nullptr;
    TRY(old);
    const std::uint64_t end = node.first + kBucketBlocks;
    const Bucket bucket =
        region.sinking->refill(index, *old ? std::bit_cast<Bucket>(**old).runs(node.first, end)
                                           : head.lost_cells(node.first, end));
    if (bucket.count == 0 || (!node.entry.is_page() && !reserve(node))) {
      region.sinking->give_up(index, bucket);
      head.buckets[index] = {};
      continue;
    }
    const auto written = write_page(node, std::bit_cast<SumPage>(bucket),
                                    node.entry.is_page() && !node.entry.slot());
    TRY(written);
    head.buckets[index] = *written;
  }
  region.runs = region.sunk = region.sinking->take_sunk();
  if (!region.runs.empty()) start_loading(region.below);
  return {};
}

Result<Sum> SumTree::finish(Region& region) {
  auto below = merge_below(region.below, region.runs);
  if (!below || !region.sinking) return below;
  Head& head = region.sinking->head();
  head.below = *below;
  const Sum old = region.node.entry;
  return write_page(region.node.as_head(), std::bit_cast<SumPage>(head),
                    is_head(old) && !old.slot());
}

// Both slots at once, so that later changes need no more space.
bool SumTree::reserve(const Node& node) {
  const std::uint64_t first = offset_of(node, false);
  const std::uint64_t second = offset_of(node, true);
  // After a write past a file's end, XFS reserves more, and keeps what the next write skips.
  if (spare_) std::ignore = spare_->allocate({first, sizeof(SumPage)});
  if (second == first + sizeof(SumPage)) {
    return file_->allocate({first, 2 * sizeof(SumPage)}).has_value();
  }
  return file_->allocate({first, sizeof(SumPage)}) && file_->allocate({second, sizeof(SumPage)});
}

}  // namespace tidemark::store
