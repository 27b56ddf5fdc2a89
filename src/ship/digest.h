// Finding by checksums where two images differ. Holes are skipped, so comparing with an empty
// image reads no data at all: a first copy is only a comparison that finds everything.
#pragma once

#include <vector>

#include "ship/original.h"
#include "ship/protocol.h"

namespace tidemark::ship {

// The block that holds `offset`, of those that are hashed.
Extent digest_block_at(VolumeId volume, std::uint64_t volume_size, std::uint64_t offset);

// Hashes a bounded stretch of an original, each block as it is when it is read.
// Destroying it cancels it.
class DigestScan {
 public:
  DigestScan(env::Loop& loop, Original original, const VolumeSizes& volumes,
             const proto::DigestRequest& request, Callback<Result<proto::Digests>> done);

 private:
  void step();
  void step_soon();
  void find_data(const Extent& extent, std::size_t max_runs,
                 void (DigestScan::*then)(const std::vector<Extent>&));
  void open_window(const std::vector<Extent>& first);
  void list_blocks(const std::vector<Extent>& runs);
  void read_more();
  void hash(const Extent& blocks, int first, ByteView content);
  void end_with(Result<proto::Digests> digests);
  proto::DigestRange& range() { return *digests_.mutable_ranges()->rbegin(); }

  env::Loop& loop_;
  Original original_;
  const VolumeSizes& volumes_;
  VolumeSizes::const_iterator volume_;
  std::uint64_t offset_ = 0;
  std::uint64_t seed_;
  std::uint64_t window_end_ = 0;
  std::size_t blocks_ = 0;
  int next_read_ = 0;  // Of the range's blocks.
  std::uint64_t reading_bytes_ = 0;
  proto::Digests digests_;
  Callback<Result<proto::Digests>> done_;
  Lifetime lifetime_;
};

struct Differences {
  std::vector<Extent> extents;
  std::optional<backlog::Cursor> next;  // Where to ask for digests next. None: all is compared.
};

// `digests` answer `request`, and come from a peer. Blocks, for a bounded time.
Result<Differences> find_differences(store::Image& image, const VolumeSizes& volumes,
                                     const proto::DigestRequest& request,
                                     const proto::Digests& digests);

}  // namespace tidemark::ship
