// A snapshot's volumes as NBD exports. A flush promises nothing: what is written is thrown away,
// at the latest with its node. Loop thread only.
#pragma once

#include "history/partner_view.h"
#include "history/snapshot.h"
#include "nbd/backend.h"

namespace tidemark::history {

class Drill : public std::enable_shared_from_this<Drill> {
 public:
  enum class Access { kWritable, kReadOnly };

  // `partner` is null if the shard has no other copy in this site.
  Drill(std::shared_ptr<Snapshot> snapshot, std::unique_ptr<PartnerView> partner, Access access)
      : snapshot_(std::move(snapshot)), partner_(std::move(partner)), access_(access) {}

  // The export may outlive the snapshot's end, and then fails every request.
  std::shared_ptr<nbd::Export> open(VolumeId volume, std::uint64_t size,
                                    std::shared_ptr<nbd::Bitmap> bitmap = nullptr);
  Snapshot& snapshot() const { return *snapshot_; }
  std::uint64_t written_bytes() const { return written_bytes_; }
  void set_made_by(std::string key) { made_by_ = std::move(key); }  // Its exports say so.

 private:
  class Volume;

  void read(const Extent& extent, Callback<Result<Bytes>> done);

  std::shared_ptr<Snapshot> snapshot_;
  std::unique_ptr<PartnerView> partner_;
  Access access_;
  std::uint64_t written_bytes_ = 0;
  std::string made_by_;
};

}  // namespace tidemark::history
