// What has changed in one volume between two snapshots, as an NBD bitmap. Loop thread only.
//
// Invariant: it misses no change. Whatever the undo log cannot vouch for counts as changed.
#pragma once

#include "history/snapshot.h"
#include "nbd/backend.h"

namespace tidemark::history {

class ChangedBlocks final : public nbd::Bitmap {
 public:
  struct Earlier {
    std::string name;
    undo::Held hold;
    std::uint64_t size = 0;  // Of the volume then. Zero, and no hold, if this copy lacks that.
  };

  ChangedBlocks(Earlier earlier, std::shared_ptr<Snapshot> later, VolumeId volume)
      : earlier_(std::move(earlier)), later_(std::move(later)), volume_(volume) {}

  std::string name() const override { return earlier_.name; }
  void status(std::uint64_t offset, std::uint64_t length,
              Callback<Result<std::vector<nbd::Run>>> done) override;

 private:
  Earlier earlier_;
  std::shared_ptr<Snapshot> later_;
  VolumeId volume_;
};

}  // namespace tidemark::history
