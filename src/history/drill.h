// A snapshot's volumes as writable NBD exports. A flush promises nothing: a drill is thrown away,
// and ends with its node. Loop thread only.
#pragma once

#include "history/snapshot.h"
#include "nbd/backend.h"

namespace tidemark::history {

class Drill : public std::enable_shared_from_this<Drill> {
 public:
  explicit Drill(std::shared_ptr<Snapshot> snapshot) : snapshot_(std::move(snapshot)) {}

  // The export may outlive the snapshot's end, and then fails every request.
  std::shared_ptr<nbd::Export> open(VolumeId volume, std::uint64_t size);
  Snapshot& snapshot() const { return *snapshot_; }
  std::uint64_t written_bytes() const { return written_bytes_; }

 private:
  class Volume;

  std::shared_ptr<Snapshot> snapshot_;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace tidemark::history
