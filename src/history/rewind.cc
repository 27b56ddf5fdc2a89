#include "history/rewind.h"

#include <ranges>

#include "config/quantity.h"
#include "history/layer.h"

namespace tidemark::history {

Result<OlderContent> index_layers(env::Disk& disk, const LayerFiles& layers,
                                  std::uint64_t max_memory_bytes) {
  OlderContent older;
  auto add = [&](const std::vector<Patchwork::Part>& parts) -> Status {
    for (const auto& [extent, patch] : parts) older.patches.lay_under(extent, *patch);
    if (older.patches.memory_bytes() <= max_memory_bytes) return {};
    return fail("going back so far needs more memory than history.view_memory ({})",
                config::format_size(max_memory_bytes));
  };
  for (const auto& [path, length] : layers) {
    const auto layer = Layer::open(disk, path);
    TRY(layer);
    TRY(layer->list(length, add));
    older.files.push_back(layer->file());
  }
  return older;
}

Status replay_backwards(env::Disk& disk, const LayerFiles& layers, PieceVisitor visit) {
  for (const auto& [path, length] : std::views::reverse(layers)) {
    const auto layer = Layer::open(disk, path);
    TRY(layer);
    const auto entries = layer->list(length, [](const auto&) { return Status{}; });
    TRY(entries);
    for (const std::uint64_t at : std::views::reverse(*entries)) TRY(layer->read_entry(at, visit));
  }
  return {};
}

}  // namespace tidemark::history
