#include "dedup/sketch.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace tidemark::dedup {
namespace {

constexpr std::size_t kFirstAnchors = 1024;
constexpr std::size_t kAnchorsForBlock = 8;
constexpr int kVictimsToChooseFrom = 8;
constexpr std::uint64_t kAgeingWhenSpent = 8;

std::array<std::uint32_t, 3> key_of(VolumeId volume, std::uint64_t number) {
  return {std::to_underlying(volume), static_cast<std::uint32_t>(number),
          static_cast<std::uint32_t>(number >> 32)};
}

void set_cell(Sketch::Block& block, std::uint64_t index, CellHash hash) {
  block.low[index] = static_cast<std::uint32_t>(hash);
  block.high[index] = static_cast<std::uint8_t>(std::to_underlying(hash) >> 32);
}

// The cells of a block that `extent` touches become unknown.
void clear_cells(Sketch::Block& block, const Extent& extent) {
  const std::uint64_t start = block.number * kBlockBytes;
  const std::uint64_t first = (std::max(extent.offset, start) - start) / kCellBytes;
  const std::uint64_t last = (std::min(extent.end() - start, kBlockBytes) - 1) / kCellBytes;
  for (std::uint64_t index = first; index <= last; ++index) {
    set_cell(block, index, CellHash::kUnknown);
  }
}

}  // namespace

Sketch::Sketch(std::uint64_t seed, std::uint64_t window_bytes, std::size_t most_blocks)
    : seed_(seed),
      window_bytes_(window_bytes),
      most_blocks_(most_blocks),
      zeroes_(hash_of(Bytes(kCellBytes, '\0').data())),
      anchors_(kFirstAnchors),
      random_(seed) {}

CellHash Sketch::hash_of(const char* cell) const {
  return CellHash{std::max<std::uint64_t>(XXH3_64bits_withSeed(cell, kCellBytes, seed_) >> 24, 1)};
}

const Sketch::Block* Sketch::find(VolumeId volume, std::uint64_t number) const {
  const auto found = slots_.find(key_of(volume, number));
  return found == slots_.end() ? nullptr : &block_in(found->second);
}

bool Sketch::is_in_window(const Block& block) const {
  return clock_ - block.written_at < window_bytes_ / kBlockBytes;
}

void Sketch::prefetch(std::span<const Anchor> anchors) const {
  for (const Anchor& anchor : anchors) __builtin_prefetch(&anchors_[bucket_of(anchor.hash)]);
  for (const Anchor& anchor : anchors) {
    if (std::uint32_t entry = anchors_[bucket_of(anchor.hash)]; entry-- != 0) {
      __builtin_prefetch(&block_in(entry / kBlockBytes).low[entry % kBlockBytes / kCellBytes]);
    }
  }
}

std::optional<Place> Sketch::guess(std::uint64_t anchor_hash, ByteView bytes) const {
  std::uint32_t entry = anchors_[bucket_of(anchor_hash)];
  if (entry-- == 0) return std::nullopt;
  const Block& block = block_in(entry / kBlockBytes);
  const std::uint64_t skip = to_next_cell(entry);
  const std::uint64_t cell = (entry % kBlockBytes + skip) / kCellBytes;
  if (cell < kCellsInBlock && skip + kCellBytes <= bytes.size() &&
      block.low[cell] != static_cast<std::uint32_t>(hash_of(&bytes[skip]))) {
    return std::nullopt;
  }
  return Place{block.volume, block.number * kBlockBytes + entry % kBlockBytes};
}

void Sketch::note_spent(const Extent& extent) {
  for (std::uint64_t number = extent.offset / kBlockBytes; number * kBlockBytes < extent.end();
       ++number) {
    block_in(slots_.at(key_of(extent.volume, number))).is_spent = true;
  }
}

void Sketch::remember(const Extent& extent, std::span<const CellHash> cells,
                      std::span<const Anchor> anchors) {
  std::uint64_t cell = (extent.offset + kCellBytes - 1) / kCellBytes;
  for (std::uint64_t number = extent.offset / kBlockBytes; number * kBlockBytes < extent.end();
       ++number) {
    const auto own = cells.first(std::min(cells.size(), (number + 1) * kCellsInBlock - cell));
    cells = cells.subspan(own.size());
    ++clock_;
    if (std::ranges::count(own, zeroes_) == kCellsInBlock) {
      forget({extent.volume, number * kBlockBytes, kBlockBytes});
      cell += kCellsInBlock;
      continue;
    }
    const Slot slot = slot_for(extent.volume, number);
    Block& block = block_in(slot);
    block.written_at = clock_;
    block.is_spent = false;
    if (own.size() < kCellsInBlock) clear_cells(block, extent);
    for (const CellHash hash : own) set_cell(block, cell++ % kCellsInBlock, hash);
    for (; !anchors.empty() && (extent.offset + anchors[0].at) / kBlockBytes == number;
         anchors = anchors.subspan(1)) {
      anchors_[bucket_of(anchors[0].hash)] = static_cast<std::uint32_t>(
          1 + slot * kBlockBytes + (extent.offset + anchors[0].at) % kBlockBytes);
    }
  }
}

void Sketch::forget(const Extent& extent) {
  const std::uint64_t first = extent.offset / kBlockBytes;
  const std::uint64_t last = (extent.end() - 1) / kBlockBytes;
  const auto forget_in = [&](Slot slot) {
    Block& block = block_in(slot);
    const std::uint64_t start = block.number * kBlockBytes;
    const bool is_covered = extent.offset <= start && start + kBlockBytes <= extent.end();
    is_covered ? drop(slot) : clear_cells(block, extent);
  };
  if (last - first < used_slots_) {
    for (std::uint64_t number = first; number <= last; ++number) {
      const auto found = slots_.find(key_of(extent.volume, number));
      if (found != slots_.end()) forget_in(found->second);
    }
    return;
  }
  for (Slot slot = 0; slot < used_slots_; ++slot) {  // Zeroing can span terabytes.
    const Block& block = block_in(slot);
    if (block.volume == extent.volume && first <= block.number && block.number <= last &&
        find(block.volume, block.number) == &block) {
      forget_in(slot);
    }
  }
}

Sketch::Slot Sketch::slot_for(VolumeId volume, std::uint64_t number) {
  const Key key = key_of(volume, number);
  if (const auto found = slots_.find(key); found != slots_.end()) return found->second;
  const Slot slot = free_slot();
  block_in(slot) = {.number = number, .volume = volume};
  slots_.emplace(key, slot);
  return slot;
}

// Giving up the oldest of a few, not the oldest of all, keeps part of a log that is too long.
Sketch::Slot Sketch::free_slot() {
  if (free_.empty() && used_slots_ == most_blocks_) {
    std::array<Slot, kVictimsToChooseFrom> victims{};
    for (Slot& victim : victims) victim = random_() % used_slots_;
    drop(std::ranges::max(victims, {}, [&](Slot slot) {
      const Block& block = block_in(slot);
      return (clock_ - block.written_at) * (block.is_spent ? kAgeingWhenSpent : 1);
    }));
  }
  if (!free_.empty()) {
    const Slot slot = free_.back();
    free_.pop_back();
    return slot;
  }
  if (used_slots_ % kSlotsInSlab == 0) {
    slabs_.push_back(std::make_unique<std::array<Block, kSlotsInSlab>>());
  }
  // A hash gains a bit, so its entry must be in both halves.
  if (const std::size_t size = anchors_.size(); used_slots_ * kAnchorsForBlock > size) {
    anchors_.resize(2 * size);
    std::copy_n(anchors_.begin(), size, anchors_.begin() + static_cast<std::ptrdiff_t>(size));
  }
  return used_slots_++;
}

void Sketch::drop(Slot slot) {
  slots_.erase(key_of(block_in(slot).volume, block_in(slot).number));
  free_.push_back(slot);
}

}  // namespace tidemark::dedup
