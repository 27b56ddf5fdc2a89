#include "undo/kept_layers.h"

#include <ranges>

#include "config/quantity.h"

namespace tidemark::undo {

Result<OlderContent> index_layers(env::Disk& disk, const LayerFiles& layers,
                                  std::uint64_t max_memory_bytes) {
  OlderContent older;
  for (const LayerFile& file : layers) {
    auto add = [&](const std::vector<Patchwork::Part>& parts) -> Status {
      for (const auto& [extent, patch] : parts) {
        if (!file.counts || file.counts(extent.volume)) older.patches.lay_under(extent, *patch);
      }
      if (older.patches.memory_bytes() <= max_memory_bytes) return {};
      return fail("going back so far needs more memory than history.view_memory ({})",
                  config::format_size(max_memory_bytes));
    };
    const auto layer = Layer::open(disk, file.path);
    TRY(layer);
    TRY(layer->list(file.length, add));
    older.files.push_back(layer->file());
  }
  return older;
}

Status replay_backwards(env::Disk& disk, const LayerFiles& layers, PieceVisitor visit) {
  for (const LayerFile& file : std::views::reverse(layers)) {
    const auto layer = Layer::open(disk, file.path);
    TRY(layer);
    const auto entries = layer->list(file.length, [](const auto&) { return Status{}; });
    TRY(entries);
    auto pass = [&](const Extent& extent, ByteView data) {
      return !file.counts || file.counts(extent.volume) ? visit(extent, data) : Status{};
    };
    for (const std::uint64_t at : std::views::reverse(*entries)) TRY(layer->read_entry(at, pass));
  }
  return {};
}

}  // namespace tidemark::undo
