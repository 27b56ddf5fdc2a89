// Constants that the nodes and the command line share.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "restore/restore.pb.h"

namespace tidemark::restore {

using proto::Standing;

inline constexpr std::uint32_t kVersion = 5;
// Of a disk, which a carry-back leaves to the volumes that serve.
inline constexpr std::uint64_t kSpareBytes = 16 * kMiB;

inline constexpr std::uint64_t kMostWriteBytes = 256 * kKiB;  // Of one Write's body.

inline std::string service_of(const std::string& shard) { return "restore/" + shard; }

// Or else a restore or a carry-back does, or nothing.
inline bool is_held_by_a_rollback(const Standing& standing, const std::string& volume) {
  const auto rollback = standing.rollbacks().find(volume);
  return rollback != standing.rollbacks().end() && !rollback->second.to().empty() &&
         std::ranges::count(standing.half_restored(), volume) > 0 &&
         !standing.committed().contains(volume);
}

inline bool is_held_for_a_backup(const Standing& standing, const std::string& volume) {
  const auto rollback = standing.rollbacks().find(volume);
  return rollback != standing.rollbacks().end() && !rollback->second.backup().empty() &&
         !standing.committed().contains(volume);
}

// Keeps the further of the two. True if that is `other`.
inline bool raise(std::optional<proto::Promoted>& known, const proto::Promoted& other) {
  if (known && known->lsn() >= other.lsn()) return false;
  known = other;
  return true;
}

}  // namespace tidemark::restore
