#include "store/digest.h"

#include "base/rules.h"

namespace tidemark::store {

Cover::Cover(const DigestPage& page, First first) {
  const Extent whole = page.extent();
  for (std::uint64_t index = 0; index < kSumsInPage;) {
    const std::uint64_t from = page.child(index).offset;
    const std::optional<Part> part = first({page.volume, from, whole.end() - from});
    if (!part) return;
    index = (std::max(from, part->extent.offset) - whole.offset) / page.child_bytes();
    for (; index < kSumsInPage && page.child(index).offset < part->extent.end(); ++index) {
      const Extent child = page.child(index);
      const bool is_whole =
          part->extent.offset <= child.offset && child.end() <= part->extent.end();
      (part->is_zeroes && is_whole ? zeroes_ : unknown_).set(index);
    }
  }
}

void Cover::lay_over(DigestPage& page) const {
  if ((unknown_ | zeroes_).none() || !rule_holds("compare-what-the-tree-lacks")) return;
  for (std::uint64_t index = 0; index < kSumsInPage; ++index) {
    if (unknown_[index]) page.children[index] = kNoDigest;
    if (zeroes_[index]) page.children[index] = kKnownZeroes;
  }
}

}  // namespace tidemark::store
