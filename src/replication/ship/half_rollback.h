// What a layout says of rollbacks that have not ended. It goes wherever the volumes' content does,
// so every copy knows what it must not pass for whole, and which snapshots it must keep.
#pragma once

#include "ship/protocol.h"

namespace tidemark::ship {

using Rollback = proto::Volume::Rollback;
using Rollbacks = google::protobuf::Map<std::string, Rollback>;  // By volume.

// Of the names of the snapshots that a rollback makes.
inline constexpr std::string_view kRollbackPrefix = "rollback-";
inline constexpr std::string_view kUndoSuffix = "-undo";

inline bool is_name_of_an_undo(std::string_view name) {
  return name.starts_with(kRollbackPrefix) && name.ends_with(kUndoSuffix);
}
// Only a promotion by 0.2.0 gave such a life. It withheld half a rollback, but kept no note of it.
inline bool is_life_of_an_older_promotion(std::string_view life) {
  return !life.empty() && !life.contains('.');
}
// 0.2.0 noted only the name of the snapshot that finishes it.
inline bool is_of_an_older_release(const Rollback& rollback) {
  return !rollback.to().empty() && rollback.to_id() == 0;
}
// The one that has the volume half done at `lsn`, or null. That of a restore names no snapshot.
const Rollback* rollback_of(const proto::Volume& volume, Lsn lsn = Lsn{UINT64_MAX});
bool may_undo(const Rollback& rollback, const std::string& name, std::uint64_t id);
// Whether that snapshot would finish or undo one.
bool needs_snapshot(const proto::Layout& layout, std::uint64_t id, const std::string& name);
std::string how_to_end(const Rollback& rollback, const std::string& database);

}  // namespace tidemark::ship
