// A set of byte ranges over many volumes, at 4 to 8 bytes a scattered extent: a tree of small
// leaves, each a run of (gap, length) varints. Touching extents are joined. Operations on whole
// sets free their input as they go, so none needs a second copy.
#pragma once

#include <compare>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"

namespace tidemark::backlog {

struct Place {
  VolumeId volume{};
  std::uint64_t offset = 0;
  friend auto operator<=>(const Place&, const Place&) = default;
};

inline constexpr Place kPastTheEnd{VolumeId{UINT32_MAX}, UINT64_MAX};
inline Place begin_of(const Extent& extent) { return {extent.volume, extent.offset}; }
inline Place end_of(const Extent& extent) { return {extent.volume, extent.end()}; }

// How coarse a set is made.
struct Grain {
  std::uint64_t granule = 1;  // A power of two, to which extents are rounded out.
  std::uint64_t max_gap = 0;  // Gaps up to this are then bridged.
};

class ExtentSet {
  // Edits keep the order of leaves, so they may change the key in place.
  struct Leaf {
    mutable Place end;  // Of its last extent. All are in this volume.
    mutable std::vector<char> code;
  };
  struct ByEnd {
    using is_transparent = void;
    bool operator()(const Leaf& a, const Leaf& b) const { return a.end < b.end; }
    bool operator()(const Leaf& a, const Place& b) const { return a.end < b; }
    bool operator()(const Place& a, const Leaf& b) const { return a < b.end; }
  };
  using Leaves = std::set<Leaf, ByEnd>;

 public:
  // Yields extents in order, the first one cut to begin at `from`. The set must not change.
  class Reader {
   public:
    explicit Reader(const ExtentSet& set, Place from = {});
    std::optional<Extent> next();

   private:
    Leaves::const_iterator leaf_, last_;
    Place from_;
    std::size_t at_ = 0;
    std::uint64_t previous_end_ = 0;
  };

  void add(Extent extent);  // It ends at or before kMaxOffset.
  void absorb(ExtentSet other);
  ExtentSet take_before(Place place);
  ExtentSet take_all() { return std::exchange(*this, {}); }
  // Covers more until memory_bytes() is at most `limit`, or one extent a volume is left: rounds to
  // 512 bytes, then to 4 KiB, then bridges the smallest gaps. Never passes a volume's last byte.
  Grain coarsen(std::uint64_t limit);
  // About the grain that coarsen() would reach, judged quickly by a sample.
  Grain grain_for(std::uint64_t limit) const;
  void widen(Grain grain);

  bool empty() const { return leaves_.empty(); }
  std::uint64_t count() const { return count_; }
  std::uint64_t bytes() const { return bytes_; }
  std::uint64_t memory_bytes() const;

 private:
  class Drain;

  void append(const Extent& extent);
  void splice(Leaves::iterator leaf, Extent extent);
  void cut_tail(Leaves::iterator leaf, Extent& extent);
  void split(Leaves::iterator leaf);
  void replace_code(const Leaf& leaf, std::size_t from, std::size_t to, ByteView code);
  void erase(Leaves::iterator leaf);
  std::vector<Extent> pop_leaf();
  std::uint64_t gap_that_joins(std::uint64_t extents) const;

  Leaves leaves_;
  std::uint64_t count_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t capacity_ = 0;  // Of all leaves' code.
};

// Unites many sets, smallest first, so that no extent is copied more than a few times.
ExtentSet unite(std::vector<ExtentSet> sets);

// Up to `max_extents` of the union, in order.
std::vector<Extent> list_union(const std::vector<const ExtentSet*>& sets, Place from,
                               std::size_t max_extents);

}  // namespace tidemark::backlog
