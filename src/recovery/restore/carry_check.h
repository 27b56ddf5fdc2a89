// Looks at each change of a carry-back before any is written: has what it will replace set aside,
// lists the blocks that come as marks, and counts the holes that it fills. Loop thread only.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/callback.h"
#include "base/result.h"
#include "config/config.h"
#include "restore/protocol.h"

namespace tidemark::restore {

class CarryCheck {
 public:
  using Keep = Callback<std::vector<Extent>, Callback<Status>>;

  explicit CarryCheck(Keep keep) : keep_(std::move(keep)) {}

  void note_marks(const Extent& extent, ByteView data);  // In the order of the changes.
  void note_holes(const Extent& extent, const std::vector<Extent>& data_runs);
  void keep(const Extent& extent, Callback<Status> done);
  void finish(Callback<Status> done);
  void describe(const config::Shard& shard, proto::Reply& reply) const;

 private:
  Keep keep_;
  std::vector<Extent> unkept_;
  std::uint64_t unkept_bytes_ = 0;
  std::map<VolumeId, std::uint64_t> hole_bytes_;
  std::set<std::pair<VolumeId, std::uint64_t>> marked_;  // Blocks.
};

// Where `data` has a mark in place of a block of which `own` has that very version, puts that in.
void fill_in_marks(const Extent& extent, Bytes& data, ByteView own);

}  // namespace tidemark::restore
