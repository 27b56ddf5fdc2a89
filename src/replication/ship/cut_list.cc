#include "ship/cut_list.h"

#include <algorithm>

#include "cut/protocol.h"

namespace tidemark::ship {
namespace {
constexpr std::size_t kMaxCuts = 4096;
static_assert(cut::kRoundNumber % kAnchorStride == 0);
}  // namespace

void CutList::add(const cut::CompleteCut& cut) {
  cuts_.push_back(cut);
  last_number_ = cut.cut.number;
  if (cuts_.size() <= kMaxCuts) return;
  for (std::uint64_t stride = 2; cuts_.size() > kMaxCuts * 3 / 4; stride *= 2) {
    std::erase_if(cuts_, [&](const auto& old) { return old.cut.number % stride != 0; });
  }
}

void CutList::drop_below(std::uint64_t number) {
  while (!cuts_.empty() && cuts_.front().cut.number < number) cuts_.pop_front();
}

const cut::CompleteCut* CutList::first_from(Lsn lsn, std::uint64_t number) const {
  const auto found = std::ranges::partition_point(
      cuts_, [&](const auto& cut) { return cut.lsn < lsn || cut.cut.number < number; });
  return found == cuts_.end() ? nullptr : &*found;
}

const cut::CompleteCut* CutList::first_anchor_from(Lsn lsn, std::uint64_t number) const {
  const auto* cut = first_from(lsn, number);
  while (cut != nullptr && cut->cut.number % kAnchorStride != 0) {
    cut = first_from(lsn, (cut->cut.number / kAnchorStride + 1) * kAnchorStride);
  }
  return cut;
}

std::size_t CutList::count_from(Lsn lsn) const {
  return cuts_.end() - std::ranges::lower_bound(cuts_, lsn, {}, &cut::CompleteCut::lsn);
}

std::uint64_t CutList::next_number(Lsn lsn, std::uint64_t number) const {
  const auto* found = first_from(lsn, number);
  return found != nullptr ? found->cut.number : std::max(number, last_number_ + 1);
}

}  // namespace tidemark::ship
