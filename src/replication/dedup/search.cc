#include "dedup/search.h"

#include <algorithm>

#include "dedup/anchors.h"

namespace tidemark::dedup {
namespace {

constexpr std::uint64_t kLeastInWindow = 256;
constexpr std::uint64_t kLeastForARead = 512;

}  // namespace

// What a page keeps in place is found first, and anchors look for the rest.
void Search::add(const Extent& extent, ByteView bytes, std::uint64_t at) {
  extent_ = extent;
  bytes_ = bytes;
  at_ = at;
  cells_.clear();
  anchors_.clear();
  for_each_anchor(bytes, [&](std::size_t position) {
    anchors_.push_back({position, hash_anchor(&bytes[position])});
  });
  sketch_.prefetch(anchors_);
  const std::uint64_t first = to_next_cell(extent.offset);
  for (std::uint64_t cell = first; cell + kCellBytes <= bytes.size(); cell += kCellBytes) {
    cells_.push_back(sketch_.hash_of(&bytes[cell]));
  }

  std::uint64_t done = 0;
  for (std::uint64_t cell = first; cell + kCellBytes <= bytes.size();) {
    const std::uint64_t offset = extent.offset + cell;
    if (sketch_.find(extent.volume, offset / kBlockBytes) == nullptr) {
      cell += kBlockBytes - offset % kBlockBytes;
      continue;
    }
    const Run run = grow({extent.volume, offset}, cell, cell, bytes.size());
    cell = std::max(cell, run.reference.end()) + kCellBytes;
    if (!is_worthwhile(run)) continue;
    search_gap(done, run.reference.at);
    take(run.reference);
    done = run.reference.end();
  }
  search_gap(done, bytes.size());
  sketch_.remember(extent, cells_, anchors_);
}

void Search::search_gap(std::uint64_t begin, std::uint64_t end) {
  if (end - begin < kLeastInWindow) return;
  std::uint64_t tried = begin;
  for (auto anchor = std::ranges::lower_bound(anchors_, begin, {}, &Anchor::at);
       anchor != anchors_.end() && anchor->at < end; ++anchor) {
    if (anchor->at < tried) continue;
    const std::optional<Place> place = sketch_.guess(anchor->hash, bytes_.substr(anchor->at));
    if (!place) continue;
    const std::uint64_t skip = to_next_cell(place->offset);
    if (anchor->at + skip > end) continue;
    const Run run = grow({place->volume, place->offset + skip}, anchor->at + skip, begin, end);
    tried = run.reference.end();
    if (!is_worthwhile(run)) continue;
    take(run.reference);
    begin = tried;
  }
}

// Both ways from the start of a cell at `place`, which faces `at`, and within [begin, end).
Search::Run Search::grow(Place place, std::uint64_t at, std::uint64_t begin,
                         std::uint64_t end) const {
  Run run{{at, {place.volume, place.offset, 0}}};
  const Sketch::Block* block = nullptr;
  const auto takes_in = [&](std::uint64_t offset, std::uint64_t position) {
    if (block == nullptr || block->number != offset / kBlockBytes) {
      block = sketch_.find(place.volume, offset / kBlockBytes);
    }
    if (block == nullptr) return false;
    const CellHash hash = to_next_cell(extent_.offset + position) == 0
                              ? cells_[position / kCellBytes]
                              : sketch_.hash_of(&bytes_[position]);
    if (hash != block->cell(offset / kCellBytes % kCellsInBlock)) return false;
    run.reference.from.length += kCellBytes;
    if (hash != sketch_.hash_of_zeroes()) run.useful_bytes += kCellBytes;
    if (!sketch_.is_in_window(*block)) run.needs_read = true;
    return true;
  };
  Reference& found = run.reference;
  while (found.end() + kCellBytes <= end && takes_in(found.from.end(), found.end())) {
  }
  while (found.at >= begin + kCellBytes && found.from.offset > 0 &&
         takes_in(found.from.offset - kCellBytes, found.at - kCellBytes)) {
    found.at -= kCellBytes;
    found.from.offset -= kCellBytes;
  }
  return run;
}

bool Search::is_worthwhile(const Run& run) const {
  if (!run.needs_read) return run.useful_bytes >= kLeastInWindow;
  return may_read_ && run.useful_bytes >= kLeastForARead;
}

void Search::take(Reference reference) {
  if (reference.from.volume != extent_.volume) sketch_.note_spent(reference.from);
  reference.at += at_;
  references_.push_back(reference);
}

}  // namespace tidemark::dedup
