// Says, for disjoint byte ranges of volumes, where in the journal their newest content lies.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <utility>

#include "store/record.h"

namespace tidemark::store {

using VolumeOffset = std::pair<VolumeId, std::uint64_t>;

// These work on any ordered map from VolumeOffset to disjoint values that have a `length`.
template <typename Entry>
Extent extent_of(const Entry& entry) {
  return {entry.first.first, entry.first.second, entry.second.length};
}

// The first entry that overlaps `extent` or follows it.
template <typename Map>
auto first_reaching(Map& map, const Extent& extent) {
  const auto next = map.lower_bound(VolumeOffset{extent.volume, extent.offset});
  if (next == map.begin()) return next;
  const auto previous = std::prev(next);
  const Extent before = extent_of(*previous);
  return before.volume == extent.volume && before.end() > extent.offset ? previous : next;
}

template <typename Map, typename Iterator>
bool starts_before_end(const Map& map, Iterator entry, const Extent& extent) {
  return entry != map.end() && entry->first < VolumeOffset{extent.volume, extent.end()};
}

// The two must overlap.
inline Extent intersection(const Extent& a, const Extent& b) {
  const std::uint64_t offset = std::max(a.offset, b.offset);
  return {a.volume, offset, std::min(a.end(), b.end()) - offset};
}

struct Piece {
  enum class Source : std::uint8_t { kJournal, kZero, kBelow };
  Extent extent;
  Source source = Source::kBelow;
  Lsn at{};  // Of the first byte, for kJournal.
};

class ExtentMap {
 public:
  // Lays the record over all that was added before.
  void add(const Record& record);
  // Removes what is left of the record, which must be the oldest.
  void remove(const Record& record);

  // Tiles `extent` with pieces, in order, until `visit` returns false.
  void cover(const Extent& extent, absl::FunctionRef<bool(const Piece&)> visit) const;
  std::vector<Piece> pieces() const;

 private:
  struct Span {
    std::uint64_t length = 0;
    std::uint64_t at : 63 = 0;  // Always within the record.
    std::uint64_t is_zero : 1 = 0;
    Span without_first(std::uint64_t bytes) const;
    Piece piece(const Extent& extent) const;
  };

  absl::btree_map<VolumeOffset, Span> spans_;
};

}  // namespace tidemark::store
