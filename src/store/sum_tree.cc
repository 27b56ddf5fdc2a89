#include "store/sum_tree.h"

#include <xxhash.h>

#include "base/rules.h"

namespace tidemark::store {
namespace {

constexpr int kReadTries = 3;

std::span<char> bytes_of(SumPage& page) {
  return {reinterpret_cast<char*>(page.data()), sizeof page};
}

ByteView view_of(const SumPage& page) {
  return {reinterpret_cast<const char*>(page.data()), sizeof page};
}

Sum entry_for(const SumPage& page, bool slot) {
  return Sum::page(XXH3_64bits(page.data(), sizeof page), slot);
}

bool is_named_by(const SumPage& page, Sum entry) {
  return entry_for(page, entry.slot()) == entry || !rule_holds("tie-checksums-to-the-checkpoint");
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

Result<std::shared_ptr<const SumPage>> SumTree::load(const Node& node, Wait wait) const {
  if (auto cached = cache_->find(node.entry)) return cached;
  auto page = std::make_shared<SumPage>();
  const std::uint64_t offset = node.offset(node.entry.slot());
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
  if (!cache_->find(node.entry)) file_->prefetch({node.offset(node.entry.slot()), sizeof(SumPage)});
}

Result<SumTree::Leaf> SumTree::leaf_of(Sum root, std::uint64_t block, Wait wait) const {
  Node node{root};
  while (node.entry.is_page()) {
    auto page = load(node, wait);
    TRY(page);
    if (!*page) return Leaf{node.first, node.end(), kSumLost};
    if (node.level == 1) return Leaf{node.first, node.end(), {}, std::move(*page)};
    std::uint64_t index = node.index_of(block);
    const Node child = node.child(**page, index);
    if (!child.entry.is_page()) {
      while (index + 1 < kSumsInPage && (**page)[index + 1] == child.entry) ++index;
      return Leaf{child.first, node.child(**page, index).end(), child.entry};
    }
    node = child;
  }
  return Leaf{node.first, node.end(), node.entry};
}

void SumTree::prefetch(Sum root, std::span<const SumRun> runs) const {
  for (const int level : {2, 1}) prefetch_level({root}, level, runs);
}

void SumTree::prefetch_level(const Node& node, int level, std::span<const SumRun> runs) const {
  if (!node.entry.is_page()) return;
  if (node.level == level) return start_loading(node);
  const auto page = load(node, Wait::kYes).value_or(nullptr);
  if (!page) return;
  std::ignore = node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) {
    prefetch_level(node.child(*page, index), level, reaching);
    return Status{};
  });
}

Result<Sum> SumTree::merge(Sum root, std::span<const SumRun> runs) {
  return runs.empty() ? root : merge_below({root}, runs);
}

Result<Sum> SumTree::merge_below(const Node& node, std::span<const SumRun> runs) {
  if (runs.front().first <= node.first && runs.front().end >= node.end()) return runs.front().sum;
  std::shared_ptr<const SumPage> old;
  if (node.entry.is_page()) {
    auto loaded = load(node, Wait::kYes);
    TRY(loaded);
    old = std::move(*loaded);
  }
  const auto page = old ? std::make_shared<SumPage>(*old) : std::make_shared<SumPage>();
  if (!old) page->fill(node.entry.is_page() ? kSumLost : node.entry);

  if (node.level == 2) {
    // The leaves are too many to wait for one by one. One that is replaced whole is not read.
    std::ignore = node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) {
      const Node leaf = node.child(*page, index);
      const bool is_whole = reaching[0].first <= leaf.first && reaching[0].end >= leaf.end();
      if (!is_whole) prefetch_level(leaf, 1, reaching);
      return Status{};
    });
  }
  TRY(node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) -> Status {
    const auto merged = merge_below(node.child(*page, index), reaching);
    TRY(merged);
    (*page)[index] = *merged;
    return {};
  }));

  const Sum front = page->front();
  if (!front.is_page() && std::ranges::count(*page, front) == kSumsInPage) return front;
  if (old && *old == *page) return node.entry;
  const bool slot = node.entry.is_page() && !node.entry.slot();
  // Both slots at once, so that later changes need no more space.
  if (!node.entry.is_page())
    std::ignore = file_->allocate({node.offset(false), 2 * sizeof(SumPage)});
  TRY(file_->write(node.offset(slot), view_of(*page)));
  const Sum entry = entry_for(*page, slot);
  cache_->keep(entry, page);
  return entry;
}

Result<bool> SumTree::heal(Sum root, std::uint64_t block, const Guess& guess) {
  bool has_healed = false;
  SumPage page;
  for (Node node{root}; node.entry.is_page(); node = node.child(page, node.index_of(block))) {
    const std::uint64_t offset = node.offset(node.entry.slot());
    if (file_->read(offset, bytes_of(page)) && is_named_by(page, node.entry)) continue;
    if (const auto cached = cache_->find(node.entry)) {
      page = *cached;
    } else if (node.entry == hopeless_) {
      break;
    } else if (!correct_one_bit(page, node.entry) &&
               (node.level > 1 || !guess(node.first, page) || !is_named_by(page, node.entry))) {
      hopeless_ = node.entry;
      break;
    }
    TRY(file_->write(offset, view_of(page)));
    TRY(file_->sync());
    has_healed = true;
  }
  return has_healed;
}

}  // namespace tidemark::store
