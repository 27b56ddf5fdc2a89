// One layer of records that had to leave the journal before they could be applied, folded by
// extent.
//
// Data is appended to one sparse file and never overwritten, so every extent keeps its checksum
// through a crash. Bytes that were superseded or drained are punched out, but only once a durable
// index no longer names them. All but the constructor block, and run on workers.
//
// Its memory is bounded however much it holds. What is not yet committed is loaded after the store
// has opened, a slice at a time, so that a promotion can drop it unread.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "store/cut_cells.h"
#include "store/digest.h"
#include "store/staging_index.h"
#include "store/volumes.h"

namespace tidemark::store {

inline constexpr std::uint64_t kMostZeroedInStep = 16 * kMiB;  // Of data in a volume.

class Staging;
using Stagings = std::vector<std::shared_ptr<Staging>>;  // Oldest first.

class Staging {
 public:
  // What one checkpoint takes over.
  struct Snapshot {
    pb::IndexFile index;
    std::shared_ptr<env::File> index_file;
    std::vector<env::Range> freed;
  };

  Staging(env::Disk& disk, const std::string& store_folder, std::uint64_t id,
          const pb::IndexFile& saved = {});
  // What the superblock names, loaded if it is draining. Removes all other staging.
  static Result<Stagings> recover(env::Disk& disk, const std::string& store_folder,
                                  const pb::Superblock& superblock);

  // --- On the applier's worker, which alone changes the index. After ENOSPC, call again.
  Status load_some();
  Status stage(std::span<const Change> exact);
  // Finds the cells of staged marks that `changes` cover only in part.
  Status find_cut_cells(std::span<const Change> changes, CutCells& cut);
  // The volumes now hold newer content for `extent`.
  Status forget(const Extent& extent);
  Status drain_some(Volumes& volumes, std::uint64_t max_bytes);
  Result<Snapshot> snapshot();

  // --- On the checkpoint worker, before and after the superblock names the snapshot.
  Status sync(const Snapshot& snapshot);
  Status release(Snapshot snapshot);
  Status remove_files() { return disk_.remove(folder_); }

  // --- On any worker.
  bool is_loaded() const { return is_loaded_; }  // Until then, reads may fail with EAGAIN.
  bool is_empty() { return is_loaded_ && index_.extents().count() == 0; }
  std::uint64_t data_bytes() { return is_loaded_ ? index_.extents().data_bytes() : 0; }
  bool may_hold(VolumeId volume);
  // The next few that end after `from`, in order.
  Result<std::vector<StagedEntry>> list(VolumeOffset from);
  // Fills the staged parts of `out`, and returns the other parts.
  Result<std::vector<Extent>> read(const Extent& extent, std::span<char> out);
  Result<std::optional<Cover::Part>> first_in(const Extent& extent);
  Result<Cover> cover_of(const DigestPage& page);

 private:
  Status load_some_locked();
  Status find_holes();
  Result<std::vector<StagedEntry>> overlapping(const Extent& extent, std::size_t most);
  Status create_files();
  void start_reading(std::span<const StagedEntry> entries) const;
  Result<Bytes> verified_data(const StagedExtent& staged) const;
  Status remove_overlap(const Extent& extent);
  env::Range add_hole(env::Range range);

  env::Disk& disk_;
  std::string folder_;
  std::shared_ptr<env::File> data_;
  std::uint64_t data_end_ = 0;
  std::mutex mutex_;  // Held to change the index, and by other workers to read it.
  StagingIndex index_;
  std::atomic<bool> is_loaded_;
  std::vector<env::Range> freed_;                 // Since the last snapshot.
  std::map<std::uint64_t, std::uint64_t> holes_;  // Begin to end. The checkpoint worker's.
};

}  // namespace tidemark::store
