// What a shard's folder holds for its keeper, which then needs no disk to take it up on the loop.
#pragma once

#include <set>

#include "history/kept_cuts.h"
#include "history/origins.h"
#include "history/regained_points.h"
#include "history/shelf.h"
#include "store/superblock.h"
#include "undo/recovery.h"

namespace tidemark::history {

struct Findings {
  Origins origins;
  undo::Recovered log;
  std::set<std::uint64_t> layers_of_format_1;  // Their headers lack their volumes and shares.
  Shelf::Found shelf;
  std::vector<RegainedPoint> regained_points;
  KeptCuts::Found kept;
  bool has_drill_on_partner = false;
  std::uint64_t free_bytes = 0;
};

inline constexpr const char* kLogFolder = "/history";
inline constexpr const char* kShelfFile = "/snapshots";
inline constexpr const char* kRegainedPointsFile = "/regained-points";
inline constexpr const char* kKeptFolder = "/kept";
inline constexpr const char* kBorrowedFolder = "/borrowed";

// Of the store that has just been recovered in `folder`, and whose state lists `kept`. Blocks, on
// any thread. An error is as in recover().
Result<Findings> read_folder(env::Disk& disk, const std::string& folder,
                             const store::pb::Superblock& superblock, const ship::KeptCuts& kept);

}  // namespace tidemark::history
