#include "dedup/finder.h"

#include <cstring>

#include "dedup/search.h"

namespace tidemark::dedup {
namespace {

void close_up(Bytes& data, std::span<const Reference> references) {
  if (references.empty()) return;
  std::uint64_t kept = references.front().at;
  for (std::size_t i = 0; i < references.size(); ++i) {
    const std::uint64_t begin = references[i].end();
    const std::uint64_t end = i + 1 < references.size() ? references[i + 1].at : data.size();
    std::memmove(data.data() + kept, data.data() + begin, end - begin);
    kept += end - begin;
  }
  data.resize(kept);
}

}  // namespace

void Finder::begin_channel(std::set<VolumeId> volumes, std::uint64_t seed) {
  volumes_ = std::move(volumes);
  sketch_.emplace(seed, window_bytes_, most_blocks_);
}

std::optional<proto::References> Finder::take_out(std::span<const Piece> pieces, Bytes& data,
                                                  Reach reach) {
  std::optional<Search> search;
  std::uint64_t at = 0;
  for (const Piece& piece : pieces) {
    const Extent& extent = piece.extent;
    const ByteView bytes = ByteView(data).substr(at, piece.is_zero ? 0 : extent.length);
    if (!bytes.empty() && reach != Reach::kNothing && volumes_.contains(extent.volume) &&
        scout_.look_at(extent.volume, bytes)) {
      if (!search) search.emplace(*sketch_, reach == Reach::kVolumes);
      search->add(extent, bytes, at);
    } else {
      sketch_->forget(extent);
    }
    at += bytes.size();
  }
  if (!search) return std::nullopt;
  close_up(data, search->references());
  return to_wire(search->references());
}

}  // namespace tidemark::dedup
