// What the source knows of the standby's volumes: a hash of 40 bits for each cell that this channel
// has lately written. It holds no data, so finding a reference reads no disk, and works as well
// when a backlog is sent long after the source's own log was recycled.
//
// Invariant: a cell with a hash was last written whole, on this channel, with bytes of that hash.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <random>

#include "dedup/reference.h"

namespace tidemark::dedup {

inline constexpr std::uint64_t kBlockBytes = 4 * kKiB;
inline constexpr std::uint64_t kCellsInBlock = kBlockBytes / kCellBytes;

enum class CellHash : std::uint64_t { kUnknown = 0 };

constexpr std::uint64_t to_next_cell(std::uint64_t offset) { return -offset % kCellBytes; }

struct Place {
  VolumeId volume{};
  std::uint64_t offset = 0;
};

struct Anchor {
  std::uint64_t at = 0;  // In its piece.
  std::uint64_t hash = 0;
};

class Sketch {
 public:
  static constexpr std::size_t kMostBlocks = 1000 * kKiB;  // 3.9 GiB of volumes, in 238 MiB.

  struct Block {
    CellHash cell(std::uint64_t index) const {
      return CellHash{std::uint64_t{high[index]} << 32 | low[index]};
    }

    std::array<std::uint32_t, kCellsInBlock> low{};
    std::array<std::uint8_t, kCellsInBlock> high{};
    std::uint64_t number : 63 = 0;  // In its volume.
    bool is_spent : 1 = false;
    VolumeId volume{};
    std::uint32_t written_at = 0;  // Blocks that had been remembered by then. It wraps.
  };

  static_assert(kMostBlocks * kBlockBytes < UINT32_MAX);

  // `seed` keeps whoever writes the data from choosing cells with equal hashes.
  Sketch(std::uint64_t seed, std::uint64_t window_bytes, std::size_t most_blocks);

  CellHash hash_of(const char* cell) const;
  CellHash hash_of_zeroes() const { return zeroes_; }
  const Block* find(VolumeId volume, std::uint64_t number) const;
  bool is_in_window(const Block& block) const;
  // Where that anchor was last seen, unless the next cell there differs from `bytes`, which begin
  // at the anchor. Only a guess: the cells must confirm it.
  std::optional<Place> guess(std::uint64_t anchor_hash, ByteView bytes) const;
  void prefetch(std::span<const Anchor> anchors) const;  // Most guesses miss the cache twice.
  // Another volume has repeated these known cells. A log is seldom wanted twice, so they go first.
  void note_spent(const Extent& extent);

  // `cells` are the hashes of those that `extent` covers whole.
  void remember(const Extent& extent, std::span<const CellHash> cells,
                std::span<const Anchor> anchors);
  void forget(const Extent& extent);

 private:
  using Slot = std::uint32_t;
  using Key = std::array<std::uint32_t, 3>;  // A volume and a block number, without padding.
  static constexpr Slot kSlotsInSlab = 256;

  Block& block_in(Slot slot) const { return (*slabs_[slot / kSlotsInSlab])[slot % kSlotsInSlab]; }
  std::size_t bucket_of(std::uint64_t anchor_hash) const {
    return anchor_hash & (anchors_.size() - 1);
  }
  Slot slot_for(VolumeId volume, std::uint64_t number);
  Slot free_slot();
  void drop(Slot slot);

  std::uint64_t seed_;
  std::uint64_t window_bytes_;
  std::size_t most_blocks_;
  CellHash zeroes_;
  std::vector<std::unique_ptr<std::array<Block, kSlotsInSlab>>> slabs_;
  Slot used_slots_ = 0;
  std::vector<Slot> free_;
  absl::flat_hash_map<Key, Slot> slots_;
  std::vector<std::uint32_t> anchors_;  // By hash: 1 + a slot's number * 4096 + a byte in it.
  std::uint32_t clock_ = 0;
  std::minstd_rand random_;
};

}  // namespace tidemark::dedup
