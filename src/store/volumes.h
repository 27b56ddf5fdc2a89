// A store's raw volume files. Any thread may read; only the applier's worker changes them.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "env/disk.h"
#include "store/image.h"
#include "store/store.h"
#include "store/superblock.pb.h"

namespace tidemark::store {

// New content for an extent.
struct Change {
  Extent extent;
  ByteView data;  // Empty for zeroes.
};

class Volumes final : public Image {
 public:
  struct OpenFile {
    std::shared_ptr<env::File> file;
    bool is_unsynced = false;
    std::uint64_t dirty_bytes = 0;  // Since writeback was last started.
  };
  struct Volume {
    std::uint64_t size = 0;
    std::shared_ptr<OpenFile> open;
  };
  using Table = std::map<VolumeId, Volume>;

  // Opens, creates or grows each file, durably, and replaces the superblock's list. Refuses a
  // file that is not its volume's. Those in `present` are shared, so that a failed sync is latched
  // for both.
  static Result<std::shared_ptr<Volumes>> open(env::Env env, const Options& options,
                                               pb::Superblock& superblock,
                                               const Table& present = {});
  Table all_but(const std::set<VolumeId>& left_out) const;
  // Takes the files and sizes of `other`, which no other thread uses.
  void become(Volumes& other);

  std::optional<std::uint64_t> size(VolumeId volume) const;
  Status check_holds(const Extent& extent) const;

  Status read(VolumeId volume, std::uint64_t offset, std::span<char> out) override;
  bool read_cached(VolumeId volume, std::uint64_t offset, std::span<char> out);
  Result<std::optional<Extent>> next_data(const Extent& extent) override;
  Status sync() override;

  // Neighbours among the sorted, disjoint `changes` share one write.
  Status apply(std::span<const Change> changes);
  // The files changed since the last call.
  std::vector<std::shared_ptr<env::File>> take_unsynced();

 private:
  Result<std::shared_ptr<OpenFile>> file_of(const Extent& extent) const;
  Status write(const Change& change);

  mutable std::mutex mutex_;  // For the table alone.
  Table volumes_;
};

}  // namespace tidemark::store
