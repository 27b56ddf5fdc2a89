#include "store/sum_tree.h"

#include <xxhash.h>

#include "base/rules.h"
#include "store/page_guess.h"

namespace tidemark::store {
namespace {

constexpr int kReadTries = 3;
constexpr std::ptrdiff_t kRunsAhead = 512;  // Of a merge. Few enough to stay in the cache.
// With one page. A checkpoint that needs it waits this long, so writes do once the journal is full.
constexpr Nanos kPatience = 1min;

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

// `load` gives a node's page, or null for one that is lost.
Result<SumTree::Leaf> descend(Sum root, std::uint64_t block, auto load) {
  using Leaf = SumTree::Leaf;
  SumTree::Node node{root};
  while (node.entry.is_page()) {
    auto page = load(node);
    TRY(page);
    if (!*page) return Leaf{node.first, node.end(), kSumLost};
    if (node.level == 1) return Leaf{node.first, node.end(), {}, std::move(*page)};
    std::uint64_t index = node.index_of(block);
    const SumTree::Node child = node.child(**page, index);
    if (!child.entry.is_page()) {
      while (index + 1 < kSumsInPage && (**page)[index + 1] == child.entry) ++index;
      return Leaf{child.first, node.child(**page, index).end(), child.entry};
    }
    node = child;
  }
  return Leaf{node.first, node.end(), node.entry};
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

Result<SumTree::Slot> SumTree::read_slot(const Node& node, bool slot) const {
  SumPage page;
  TRY(file_->read(node.offset(slot), bytes_of(page)));
  return Slot{page, entry_for(page, slot)};
}

Result<std::optional<SumTree::Leaf>> SumTree::leaf_of(Sum root, std::uint64_t block,
                                                      Wait wait) const {
  bool is_damaged = false;
  auto leaf = descend(root, block, [&](const Node& node) {
    Result<Page> page = load(node, wait);
    is_damaged = page && !*page;
    return page;
  });
  TRY(leaf);
  return is_damaged ? std::nullopt : std::optional(std::move(*leaf));
}

void SumTree::prefetch(Sum root, std::span<const SumRun> runs) const {
  for (const int level : {2, 1}) prefetch_level({root}, level, runs);
}

void SumTree::prefetch_level(const Node& node, int level, std::span<const SumRun> runs) const {
  if (!node.entry.is_page() || runs.empty()) return;
  if (node.level == level) return start_loading(node);
  const auto page = load(node, Wait::kYes).value_or(nullptr);
  if (!page) return;
  std::ignore = node.for_each_reached(runs, [&](std::uint64_t index, auto reaching) {
    prefetch_level(node.child(*page, index), level, reaching);
    return Status{};
  });
}

Result<Sum> SumTree::merge(Sum root, std::span<const SumRun> runs) {
  forget_guesses();
  merged_root_ = root;
  unread_ = runs;
  return runs.empty() ? root : merge_below({root}, runs);
}

// The pages are too many to wait for one by one, and on a large volume few share a parent.
void SumTree::read_ahead(const SumRun& reached) {
  if (unread_.empty() || unread_.data() - &reached >= kRunsAhead) return;
  const auto count = std::min(std::ssize(unread_), &reached - unread_.data() + 2 * kRunsAhead);
  // A leaf that one run replaces is not read.
  std::vector<SumRun> edges;
  for (const SumRun& run : unread_.first(count)) {
    if (run.first % kSumsInPage != 0 || run.end - run.first < kSumsInPage) {
      edges.push_back({run.first, run.first + 1});
    }
  }
  unread_ = unread_.subspan(count);
  prefetch(merged_root_, edges);
}

Result<Sum> SumTree::merge_below(const Node& node, std::span<const SumRun> runs) {
  if (runs.front().first <= node.first && runs.front().end >= node.end()) return runs.front().sum;
  read_ahead(runs.front());
  std::shared_ptr<const SumPage> old;
  if (node.entry.is_page()) {
    auto loaded = load(node, Wait::kYes);
    if (loaded && !*loaded) loaded = restore(node);
    TRY(loaded);
    old = std::move(*loaded);
  }
  const auto page = old ? std::make_shared<SumPage>(*old) : std::make_shared<SumPage>();
  if (!old) page->fill(node.entry.is_page() ? kSumLost : node.entry);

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
  if (!node.entry.is_page()) {
    std::ignore = file_->allocate({node.offset(false), 2 * sizeof(SumPage)});
    // After a write past a file's end, XFS reserves more, and keeps what the next write skips.
    if (spare_) std::ignore = spare_->allocate({node.offset(false), sizeof(SumPage)});
  }
  TRY(file_->write(node.offset(slot), view_of(*page)));
  const Sum entry = entry_for(*page, slot);
  write_spare({entry, node.level, node.first, node.place}, *page);
  cache_->keep(entry, page);
  return entry;
}

Result<SumTree::Leaf> SumTree::heal(Sum root, std::uint64_t block) {
  return descend(root, block, std::bind_front(&SumTree::restore, this));
}

// Null if the page is lost.
Result<SumTree::Page> SumTree::restore(const Node& node) {
  const std::uint64_t offset = node.offset(node.entry.slot());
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
    const auto guesses = node.level == 1 ? healing_.guess(node.first, *page)
                                         : PageGuess(*this, healing_).guess(node, *page);
    for (const SumPage& guess : guesses.value_or(std::vector<SumPage>())) {
      if (is_named_by(guess, node.entry)) *page = guess;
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
  doubts_.erase(node.place);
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
  TRY(spare_->read(node.offset(node.entry.slot()), bytes_of(*page)));
  return is_named_by(*page, node.entry) ? page : nullptr;
}

void SumTree::write_spare(const Node& node, const SumPage& page) {
  if (spare_) std::ignore = spare_->write(node.offset(node.entry.slot()), view_of(page));
}

Status SumTree::check_may_give_up(const Node& node, const Error& read_error) {
  const Nanos now = healing_.clock.steady();
  std::erase_if(doubts_,
                [&](const auto& one) { return now - one.second.last_failure > kPatience; });
  Doubt& doubt = doubts_.try_emplace(node.place, now, now).first->second;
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
