// Finds the references for the pieces of one batch, and then adds each piece to the sketch.
#pragma once

#include "dedup/sketch.h"

namespace tidemark::dedup {

class Search {
 public:
  Search(Sketch& sketch, bool may_read) : sketch_(sketch), may_read_(may_read) {}

  // `at` is where the piece's `bytes` begin in the batch's data.
  void add(const Extent& extent, ByteView bytes, std::uint64_t at);
  const std::vector<Reference>& references() const { return references_; }

 private:
  // Whole cells of a volume that equal bytes of the piece.
  struct Run {
    Reference reference;             // `at` counts from the start of the piece.
    std::uint64_t useful_bytes = 0;  // Zeroes cost nothing to send.
    bool needs_read = false;
  };

  void search_gap(std::uint64_t begin, std::uint64_t end);
  Run grow(Place place, std::uint64_t at, std::uint64_t begin, std::uint64_t end) const;
  bool is_worthwhile(const Run& run) const;
  void take(Reference reference);

  Sketch& sketch_;
  bool may_read_;
  std::vector<Reference> references_;
  // Of the piece in hand.
  Extent extent_;
  ByteView bytes_;
  std::uint64_t at_ = 0;
  std::vector<CellHash> cells_;
  std::vector<Anchor> anchors_;
};

}  // namespace tidemark::dedup
