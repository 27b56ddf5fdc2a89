// Digests: hashes of a volume's content alone, in the shape of its checksum tree. Two copies that
// hold the same bytes have the same digests, however the bytes got there.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>

#include "store/sum.h"

namespace tidemark::store {

// A digest is the checksum that all blocks below it share, the hash of a page of digests, or this.
inline constexpr Sum kNoDigest = kSumLost;

inline bool is_known(Sum digest) { return digest.has_checksum() || digest.is_page(); }

struct DigestPage {
  VolumeId volume{};
  int level = 1;            // One for a leaf, whose children are blocks.
  std::uint64_t first = 0;  // In blocks, and a multiple of blocks_below(level).
  std::vector<Sum> children = std::vector<Sum>(kSumsInPage, kNoDigest);

  std::uint64_t child_bytes() const { return blocks_below(level - 1) * kBlockBytes; }
  // These two may reach past the volume's end.
  Extent extent() const { return {volume, first * kBlockBytes, kSumsInPage * child_bytes()}; }
  Extent child(std::uint64_t index) const {
    return {volume, extent().offset + index * child_bytes(), child_bytes()};
  }
};

// What newer content, such as the journal's, hides of a page. Find it before the page is filled,
// since content only moves down: from the journal to staging, the volume and the tree.
class Cover {
 public:
  struct Part {
    Extent extent;
    bool is_zeroes = false;
  };
  // Gives the first that overlaps an extent.
  using First = absl::FunctionRef<std::optional<Part>(const Extent&)>;

  Cover(const DigestPage& page, First first);
  void lay_over(DigestPage& page) const;

 private:
  std::bitset<kSumsInPage> unknown_;
  std::bitset<kSumsInPage> zeroes_;
};

}  // namespace tidemark::store
