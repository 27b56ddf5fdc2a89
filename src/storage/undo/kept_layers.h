// Reading the layers of kept cuts. They are lent, and used up from the end, so they have no index.
// Blocks.
#pragma once

#include <functional>

#include "undo/layer.h"

namespace tidemark::undo {

// Content of kept cuts, and the files that it lies in.
struct OlderContent {
  Patchwork patches;
  std::vector<std::shared_ptr<env::File>> files;
};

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

}  // namespace tidemark::undo
