// Records that had to leave the journal before they could be applied, folded by extent.
//
// Data is appended to one sparse file and never overwritten, so every extent keeps its checksum
// through a crash. Bytes that were superseded or drained are punched out, but only once a durable
// index no longer names them. All but the constructor block, and run on workers.
#pragma once

#include <map>
#include <mutex>

#include "store/staging_index.h"
#include "store/volumes.h"

namespace tidemark::store {

class Staging {
 public:
  // What one checkpoint takes over.
  struct Snapshot {
    pb::IndexFile index;
    std::shared_ptr<env::File> index_file;
    std::vector<env::Range> freed;
  };

  Staging(env::Disk& disk, const std::string& store_folder, std::uint64_t id);
  // Loads what the superblock names, if anything, and removes all other staging.
  static Result<std::shared_ptr<Staging>> recover(env::Disk& disk, const std::string& store_folder,
                                                  const pb::Superblock& superblock);

  // --- On the applier's worker, which alone changes the index. After ENOSPC, call again.
  Status stage(std::span<const Change> changes);
  // The volumes now hold newer content for `extent`.
  Status forget(const Extent& extent);
  Status drain_some(Volumes& volumes, std::uint64_t max_bytes);
  Result<Snapshot> snapshot();
  const StagingIndex& index() const { return index_; }

  // --- On the checkpoint worker, before and after the superblock names the snapshot.
  Status sync(const Snapshot& snapshot);
  Status release(Snapshot snapshot);
  Status remove_files() { return disk_.remove(folder_); }

  // --- On any worker.
  // Fills the staged parts of `out`, and returns the other parts.
  Result<std::vector<Extent>> read(const Extent& extent, std::span<char> out);
  std::optional<Extent> next_data(const Extent& extent);

 private:
  Status load(const pb::IndexFile& saved);
  Status create_files();
  Result<Bytes> verified_data(const StagedExtent& staged) const;
  Status remove_overlap(const Extent& extent);
  env::Range add_hole(env::Range range);

  env::Disk& disk_;
  std::string folder_;
  std::shared_ptr<env::File> data_;
  std::uint64_t data_end_ = 0;
  std::mutex mutex_;  // Held to change the index, and by other workers to read it.
  StagingIndex index_;
  std::vector<env::Range> freed_;                 // Since the last snapshot.
  std::map<std::uint64_t, std::uint64_t> holes_;  // Begin to end. The checkpoint worker's.
};

// The volumes as they will be once `staging`, which may be null, has drained into them.
class StagedImage final : public Image {
 public:
  StagedImage(std::shared_ptr<Volumes> volumes, std::shared_ptr<Staging> staging)
      : volumes_(std::move(volumes)), staging_(std::move(staging)) {}

  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override;
  Result<std::optional<Extent>> next_data(const Extent& extent) override;
  Status mend(const Extent& extent, ByteView data) override;
  Status sync() override { return volumes_->sync(); }

 private:
  std::shared_ptr<Volumes> volumes_;
  std::shared_ptr<Staging> staging_;
};

}  // namespace tidemark::store
