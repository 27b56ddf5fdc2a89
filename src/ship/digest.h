// Finding by checksums where two images differ. Holes are skipped, so comparing with an empty
// image reads no data at all: a first copy is only a comparison that finds everything.
#pragma once

#include <vector>

#include "ship/protocol.h"

namespace tidemark::ship {

// The block that holds `offset`, of those that are hashed.
Extent digest_block_at(VolumeId volume, std::uint64_t volume_size, std::uint64_t offset);

// Hashes a bounded stretch of a store's newest content, each block as it is when it is read.
// Destroying it cancels it.
class DigestScan {
 public:
  DigestScan(env::Loop& loop, store::Store& store, const VolumeSizes& volumes,
             const proto::DigestRequest& request, Callback<Result<proto::Digests>> done);

 private:
  void step();
  void hash_block(const Extent& block);
  void step_soon();

  env::Loop& loop_;
  store::Store& store_;
  const VolumeSizes& volumes_;
  VolumeSizes::const_iterator volume_;
  std::uint64_t offset_ = 0;
  std::uint64_t seed_;
  std::size_t blocks_ = 0;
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
