#include "simulator/wounds.h"

#include <ranges>

#include "store/block.h"

namespace tidemark::simulator {

using store::kBlockBytes;

void Wounds::note_rot(const std::string& node, const std::string& volume, std::uint64_t offset) {
  wounds_[volume][node].rotten.insert(offset - offset % kBlockBytes);
}

void Wounds::note_swap(const std::string& node, const std::string& volume) {
  wounds_[volume][node].is_swapped = true;
}

void Wounds::note_struck_checksums(const std::string& node, const std::string& volume) {
  wounds_[volume][node].has_struck_checksums = true;
}

Holes Wounds::blocks_where(const std::string& node, const Part& part, auto is_hit) const {
  Holes holes;
  for (const config::Volume& volume : part.volumes) {
    if (!wounds_.contains(volume.name) || !wounds_.at(volume.name).contains(node)) continue;
    const Wound& wound = wounds_.at(volume.name).at(node);
    const std::uint64_t begin = place_of(part, volume_id(volume.name))->offset;
    for (std::uint64_t at = 0; at < volume.size; at += kBlockBytes) {
      if (is_hit(wound) || wound.rotten.contains(at)) holes.insert(begin + at);
    }
  }
  return holes;
}

Holes Wounds::unreliable(const std::string& node, const Part& part) const {
  return blocks_where(node, part, [](const Wound& wound) { return wound.is_swapped; });
}

Holes Wounds::unverifiable(const std::string& node, const Part& part) const {
  return blocks_where(node, part, [](const Wound& wound) {
    return wound.is_swapped || wound.has_struck_checksums;
  });
}

bool Wounds::may_have_cost(const std::string& volume, env::Range range) const {
  if (!wounds_.contains(volume)) return false;
  return std::ranges::any_of(std::views::values(wounds_.at(volume)), [&](const Wound& wound) {
    return wound.is_swapped || wound.has_struck_checksums || touches(wound.rotten, range);
  });
}

bool Wounds::may_have_cost(const Part& part, const Holes& holes) const {
  return std::ranges::all_of(holes, [&](std::uint64_t offset) {
    const auto [volume, at] = volume_at(part, offset);
    return may_have_cost(volume->name, {at, kBlockBytes});
  });
}

}  // namespace tidemark::simulator
