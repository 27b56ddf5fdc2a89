// The health of a store's volumes at rest, and the means to mend them. Loop thread only.
//
// "At rest" is the volume files, without what the journal or staging holds over them. Extents are
// whole blocks, but may end with their volume. No callback runs inside the call that gave it.
#pragma once

#include <vector>

#include "base/callback.h"
#include "store/block.h"

namespace tidemark::store {

struct DigestPage;

enum class BlockState : std::uint8_t {
  kKnown,    // It matches a checksum that came from writes.
  kAdopted,  // It matches a checksum of what was found there, which no write vouches for.
  kUnknown,  // It has no checksum yet.
  kBad,      // It cannot be read or does not match. put_back() takes content with its `sum`.
  kLost,     // It holds a mark, or its checksum is gone. Only a write mends it.
};

struct BlockFacts {
  BlockState state = BlockState::kUnknown;
  BlockSum sum{};  // The expected one. Means nothing if it is unknown or lost.
  friend bool operator==(const BlockFacts&, const BlockFacts&) = default;
};

// A block as it was found, which no write vouches for.
struct FoundBlock {
  VolumeId volume{};
  std::uint64_t offset = 0;
  BlockSum sum{};
};

// The scrub paces itself to read every volume within this time.
inline constexpr Nanos kScrubPeriod = 30 * 24h;

struct BlockCounts {
  std::uint64_t bad = 0;             // Blocks that are listed as bad or lost now.
  std::uint64_t found = 0;           // Blocks that joined that list, since the store opened.
  std::uint64_t mended = 0;          // Blocks that left it: put back or overwritten.
  std::uint64_t scrubbed_bytes = 0;  // Since the store opened.
  std::uint64_t unknown_bytes = 0;   // At most this much has yet to gain checksums.
  // Wall time by which every volume had been scrubbed. None until each has been.
  std::optional<Nanos> last_scrub;
};

class Blocks {
 public:
  virtual ~Blocks() = default;

  // Runs after blocks have joined the list: after a failed read's `done`, or else within a second.
  virtual void set_on_bad(Callback<> on_bad) = 0;
  // Sorted runs of bad and lost blocks that end after `from`. The list is bounded and not stored:
  // the scrub finds again what it lacks.
  virtual std::vector<Extent> bad(VolumeId from_volume, std::uint64_t from_offset,
                                  std::size_t max_runs) const = 0;
  virtual BlockCounts counts() const = 0;

  // Reads and checks each block at rest, and brings the list up to date.
  virtual void inspect(const Extent& extent, Callback<Result<std::vector<BlockFacts>>> done) = 0;
  // For a peer. Gives content for each block of `extent` that has the `wanted` checksum, at rest,
  // with the journal over it, or kept from a mark, and an empty string for each other.
  virtual void find(const Extent& extent, std::vector<BlockSum> wanted,
                    Callback<Result<std::vector<Bytes>>> done) = 0;
  // Takes each of `blocks`, which lie in a row from `offset`, if it has the checksum that is
  // expected there now. Skips empty strings. Gives how many it took. Safe with any content.
  virtual void put_back(VolumeId volume, std::uint64_t offset, std::vector<Bytes> blocks,
                        Callback<Result<std::size_t>> done) = 0;
  // As Image::fill_digests(), for the newest content.
  virtual void digests(std::vector<DigestPage> pages,
                       Callback<Result<std::vector<DigestPage>>> done) = 0;
  // Those of the extents' blocks that are adopted, or have no checksum yet.
  virtual void list_unvouched(std::vector<Extent> extents,
                              Callback<Result<std::vector<FoundBlock>>> done) = 0;
  // Before another copy's blocks replace these: durably keeps each that no write vouches for here
  // either, and that differs.
  virtual void keep_rivals_of(std::vector<FoundBlock> theirs, Callback<Status> done) = 0;
  // Scrubs every volume once more, without the usual pauses.
  virtual void scrub_now() = 0;
};

}  // namespace tidemark::store
