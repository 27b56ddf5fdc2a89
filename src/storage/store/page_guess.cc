#include "store/page_guess.h"

namespace tidemark::store {
namespace {

constexpr int kMostVainLooks = 4096;  // At blocks that tell nothing.

// A checksum follows upon none, and a write's upon an adopted one.
int fit_of(Sum entry, BlockSum content) {
  if (!entry.has_checksum()) return 1;
  if (entry.checksum() != content) return 0;
  return entry.is_adopted() ? 2 : 3;
}

}  // namespace

Result<std::vector<SumPage>> PageGuess::guess(const SumTree::Node& node, const SumPage& found) {
  const auto earlier = tree_.read_slot(node, !node.entry.slot());
  TRY(earlier);
  // An entry that names no page is as it was found, as it was before, or as the volume began.
  std::vector<SumPage> guesses{found, earlier->page, {}, {}};
  guesses.back().fill(kNoSumYet);
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    const SumTree::Node rival = node.child(found, index).with({});
    for (const bool slot : {false, true}) {
      const auto held = tree_.read_slot(rival, slot);
      TRY(held);
      std::vector<Sum> entries;
      // A trim may have ended the page.
      if (held->page != SumPage{}) entries = {held->entry, kKnownZeroes};
      if (rival.level == 2) {
        const auto head = tree_.read_slot(rival.as_head(), slot);
        TRY(head);
        if (head->page != SumPage{}) entries.push_back(head->entry);
      }
      for (const Sum entry : entries) {
        for (SumPage& page : guesses) {
          if (compare(rival.with(entry), node.child(page, index)) > 0) page[index] = entry;
        }
      }
    }
  }
  return guesses;
}

std::strong_ordering PageGuess::compare(const SumTree::Node& one, const SumTree::Node& other) {
  if (one.entry == other.entry || vain_looks_ > kMostVainLooks) return std::strong_ordering::equal;
  if (one.level == 2 && (is_head(one.entry) || is_head(other.entry))) {
    return turn_of(one) <=> turn_of(other);
  }
  if (one.level == 0 || (!one.entry.is_page() && !other.entry.is_page())) {
    const std::optional<BlockSum> content = healing_.unchanged_sum(one.first);
    const auto order = content ? fit_of(one.entry, *content) <=> fit_of(other.entry, *content)
                               : std::strong_ordering::equal;
    if (order == 0) ++vain_looks_;
    return order;
  }
  const auto page = page_of(one);
  const auto other_page = page_of(other);
  if (!page || !other_page) return (page != nullptr) <=> (other_page != nullptr);
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    const auto order = compare(one.child(*page, index), other.child(*other_page, index));
    if (order != 0) return order;
  }
  return std::strong_ordering::equal;
}

// A region keeps its head once it has one.
std::int64_t PageGuess::turn_of(const SumTree::Node& node) const {
  if (!is_head(node.entry)) return 0;
  const auto page = page_of(node);
  return page ? std::int64_t{std::bit_cast<Head>(*page).turn} : -1;
}

std::shared_ptr<const SumPage> PageGuess::page_of(const SumTree::Node& node) const {
  if (node.entry.is_page()) return tree_.load(node).value_or(nullptr);
  auto page = std::make_shared<SumPage>();
  page->fill(node.entry);
  return page;
}

}  // namespace tidemark::store
