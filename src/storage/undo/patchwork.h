// Says, for disjoint byte ranges of volumes, in which file their content lies.
#pragma once

#include <vector>

#include "env/disk.h"
#include "store/digest.h"
#include "store/extent_map.h"

namespace tidemark::undo {

// Part of a piece of content that was stored whole.
struct Patch {
  std::uint64_t length = 0;
  env::File* file = nullptr;      // Null for zeroes, and in the undo log.
  std::uint64_t at = 0;           // Of the piece, in the file.
  std::uint64_t hash = 0;         // Of the piece.
  std::uint32_t piece_bytes = 0;  // Zero if it has no hash.
  std::uint32_t skip = 0;         // Where in the piece this part begins.
  std::uint64_t layer = 0;        // In the undo log, which has too many files to keep them open.

  bool is_zeroes() const { return file == nullptr && piece_bytes == 0; }
  // What lies at `part` of it, if it lies at `whole`.
  Patch narrowed(const Extent& whole, const Extent& part) const;
  Status read(std::span<char> out) const;  // `out` has its length. Blocks.
};

class Patchwork {
 public:
  struct Part {
    Extent extent;
    std::optional<Patch> patch;  // None in a gap.
  };

  // Tiles `extent` in order, or its beginning if that takes more than `most` parts.
  std::vector<Part> cover(const Extent& extent, std::size_t most = SIZE_MAX) const;
  std::vector<Part> list(const Extent& extent, std::size_t most) const;  // The same without gaps.
  void hide_in(store::DigestPage& page) const;  // Of what lies below the patches.
  void lay_over(const Extent& extent, Patch patch);
  void lay_under(const Extent& extent, Patch patch);  // Fills only the gaps.
  std::uint64_t memory_bytes() const;

 private:
  void split_at(VolumeId volume, std::uint64_t offset);

  absl::btree_map<store::VolumeOffset, Patch> patches_;
};

}  // namespace tidemark::undo
