// The file that lists the points which a copy has regained. Its own points are in the headers of
// their layers. The calls block.
#pragma once

#include "undo/span.h"

namespace tidemark::history {

struct RegainedPoint {
  proto::RegainedPoints::One about;
  undo::Spans overlays;
};

// Leaves out what is damaged, since that can be regained once more.
std::vector<RegainedPoint> read_regained_points(const undo::UndoFolder& folder,
                                                const std::string& path, std::uint64_t store_id);
Status store_regained_points(env::Disk& disk, const std::string& path,
                             proto::RegainedPoints points);

}  // namespace tidemark::history
