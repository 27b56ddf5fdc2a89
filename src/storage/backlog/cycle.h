// One cycle by reference, and the reading and saving of its content.
#pragma once

#include "backlog/chain.h"
#include "backlog/extent_filter.h"
#include "backlog/saves.h"

namespace tidemark::backlog {

// How much of a cycle has been handed to a reader. Only from kStarted on does its id name a fixed
// set of extents, so only then is a cursor believed.
enum class Stage : std::uint8_t { kUnread, kStarted, kReadOut };

struct Cycle {
  CycleId id{};
  Lsn end{};
  std::uint64_t cut_number = 0;
  bool marked = false;  // Holds extents that no journal record stands for.
  Stage stage = Stage::kUnread;
  ExtentSet extents;

  // These two do not survive a restart.
  ExtentFilter filter;
  Saves saves;

  std::uint64_t memory_bytes() const {
    return extents.memory_bytes() + filter.memory_bytes() + saves.memory_bytes();
  }
};

inline constexpr std::size_t kMaxChunkPieces = 4096;

// Keeps what `image` now holds in `extent`. Holes and zeroes take no space.
// It fails rather than read more than `budget_bytes`, which it lowers.
Status save_content(store::Image& image, Extent extent, SaveFile& file, Saves& saves,
                    std::uint64_t& budget_bytes);

// Fills all of the chunk but `cycle`. A piece with data is at most store::kMaxRecordPayload.
Result<Chunk> read_chunk(store::Image& image, const SaveFile& file, const Cycle& cycle, Place from,
                         std::uint64_t max_bytes);

}  // namespace tidemark::backlog
