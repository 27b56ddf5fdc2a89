// The rule for a shard's past, and the record of what has ended by it.
//
// A copy is deleted, or a snapshot or point ends, only if another copy is shown to hold every block
// of it, or if it was due or ordered to end and no lock covers it. offers.h has the first half, and
// this file the second.
//
// Copies merge their records whenever they meet, so an order reaches one that missed it, however
// often the others have moved since. Does no I/O.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "undo/history.pb.h"

namespace tidemark::history {

// Whether that promotion took the volume, or else every volume, back past the point.
bool undoes(const proto::Undone& undone, const proto::Point& point,
            std::optional<VolumeId> volume = {});

// Fails if going back to the point would end that snapshot, which `is_locked` or is about to be.
Status check_spares_lock(const proto::Point& point, const proto::NamedSnapshot& snapshot);
bool is_refusal_for_a_lock(const Error& error);  // No other copy's consent makes up for it.

class Endings {
 public:
  // Each gives whether the record has changed.
  bool merge(const proto::Endings& other);
  bool note(const proto::NamedSnapshot& snapshot);  // If it was deleted, or has expired.
  bool note(const proto::Undone& undone);
  bool note_holder(const std::string& node);

  // Empty if nothing is known of it.
  const proto::Endings::Snapshot& of(std::uint64_t id) const;
  bool undoes(const proto::Point& point, std::optional<VolumeId> volume = {}) const;
  bool undoes(const proto::NamedSnapshot& snapshot) const;  // Any of its volumes.
  // No copy is to regain it, unless it is locked.
  bool covers(const proto::NamedSnapshot& snapshot) const;
  bool has_held(const std::string& node) const;

  const proto::Endings& all() const { return all_; }
  std::uint64_t hash() const { return hash_; }  // Zero if it is empty.

 private:
  proto::Endings all_;  // Each list is sorted, so equal records have equal hashes.
  std::uint64_t hash_ = 0;
};

}  // namespace tidemark::history
