// Reading a run of layers, to see the volumes as they were at the first one's point. Blocks.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "history/view.h"

namespace tidemark::history {

struct LayerFile {
  std::string path;
  std::uint64_t length = 0;
  std::function<bool(VolumeId)> counts;  // Empty: all its volumes do.
};
using LayerFiles = std::vector<LayerFile>;  // Oldest first, with none missing.

Result<OlderContent> index_layers(env::Disk& disk, const LayerFiles& layers,
                                  std::uint64_t max_memory_bytes);

// Visits all content, checked, in such an order that the last for each byte is the oldest.
Status replay_backwards(env::Disk& disk, const LayerFiles& layers, PieceVisitor visit);

}  // namespace tidemark::history
