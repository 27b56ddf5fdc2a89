// A shard's volumes over time, so that a volume's size and content belong to the same cut.
//
// The source stores a change before any client can see it, and its hello carries it to the standby,
// which stores it before it takes the stream.
#pragma once

#include "ship/protocol.h"

namespace tidemark::ship {

inline std::uint64_t size_of(const proto::Volume& volume) {
  return volume.sizes().empty() ? 0 : volume.sizes().rbegin()->bytes();
}
inline bool is_being_restored(const proto::Volume& volume) {
  return !volume.restores().empty() && !volume.restores().rbegin()->has_until();
}
const proto::Volume::Restore* restore_at(const proto::Volume& volume, Lsn lsn);  // Or null.
bool is_half_restored_at(const proto::Volume& volume, Lsn lsn);
// Or else a lost disk's restore has taken it back, and may have left earlier cuts torn.
bool is_whole_between_restores(const proto::Volume& volume);
// Call before a withheld volume is attached or rewritten. A layout overtakes the backlog, so the
// cuts before `until` must go on showing the volume as withheld, and as mixed if it is.
void note_withheld_until(proto::Volume& volume, Lsn until);
// Null if there is none.
const proto::Volume* find_volume(const proto::Layout& layout, const std::string& name);
bool same(const proto::Layout& a, const proto::Layout& b);
// The same volumes at the same present sizes, whatever their pasts.
bool has_same_files(const proto::Layout& a, const proto::Layout& b);
Terms terms_of(std::string shard, wire::Epoch epoch, proto::Layout layout);
// What the standby is told: the volumes that are too large for it count as removed.
Terms without_too_large(Terms terms);

// The volumes as they were at `lsn`, as if they had always been so. A half-restored one is
// not whole.
proto::Layout layout_at(const proto::Layout& layout, Lsn lsn);

}  // namespace tidemark::ship
