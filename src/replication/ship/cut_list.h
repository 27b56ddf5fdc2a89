// The complete cuts of one source shard that may still be committed, oldest first.
//
// A lost cut merely joins two cycles, so only the spool stores any. When the list grows too long it
// keeps the numbers with the most trailing zero bits, as every other shard does.
#pragma once

#include <deque>

#include "cut/gate.h"

namespace tidemark::ship {

// A backlog keeps the *anchors*: cuts whose number is a multiple of this, on every shard alike.
inline constexpr std::uint64_t kAnchorStride = 32;
// The not_before of a cut from before a reboot, which this machine's clock cannot date.
inline constexpr Nanos kUndated = Nanos::min();

class CutList {
 public:
  void add(const cut::CompleteCut& cut);
  void drop_below(std::uint64_t number);

  // The first cut at or after `lsn` that is numbered at least `number`, or null.
  const cut::CompleteCut* first_from(Lsn lsn, std::uint64_t number) const;
  const cut::CompleteCut* first_anchor_from(Lsn lsn, std::uint64_t number) const;
  // What first_from() would be numbered at least, counting cuts that are still to come.
  std::uint64_t next_number(Lsn lsn, std::uint64_t number) const;
  std::size_t count_from(Lsn lsn) const;
  std::uint64_t last_number() const { return last_number_; }

 private:
  std::deque<cut::CompleteCut> cuts_;
  std::uint64_t last_number_ = 0;
};

}  // namespace tidemark::ship
