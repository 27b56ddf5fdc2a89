// Keeps what a rejoin would destroy of a deposed shard, as ChangeFiles in a folder of its own.
//
// If the shard can list what it changed since the promoted cut, keep() takes just that, before
// anything arrives. Until finish() says that the list was whole, this watches the applier instead,
// and keeps whatever the rejoin is about to overwrite.
//
// Invariant: a byte is durable here before it is overwritten, and is kept only once, so a replay
// after a crash cannot put the promoted site's content in its place.
// keep() and finish() block, and run on the applier's worker.
#pragma once

#include <atomic>
#include <map>

#include "backlog/extent_set.h"
#include "rejoin/change_files.h"
#include "ship/layout.h"

namespace tidemark::rejoin {

class SetAside final : public store::ApplyObserver {
 public:
  // `former` has the volumes as the shard served them, and `present` as the stream has them.
  SetAside(env::Disk& disk, std::string folder, const store::Store& store,
           const ship::proto::Layout& former, const ship::proto::Layout& present);

  static std::string folder_of(const std::string& shard_folder, std::uint64_t served_epoch) {
    return fmt::format("{}/salvage/epoch-{}", shard_folder, served_epoch);
  }

  Status keep(store::Image& image, std::span<const Extent> extents);
  Status finish();
  // Records from here on belong to cycles after the rejoin's.
  void end_at(Lsn lsn) { end_ = lsn; }

  Status before_apply(store::Image& image, std::span<const store::Record> records) override;
  Status before_checkpoint(Lsn) override { return {}; }

 private:
  struct Volume {
    std::string name;
    std::uint64_t size = 0;
    std::optional<ChangeFiles> files;
    backlog::ExtentSet kept;  // While there are files.
  };

  Status keep_of(store::Image& image, Volume& volume, const std::vector<Extent>& extents);
  Result<bool> is_finished();

  env::Disk& disk_;
  std::string folder_;
  std::map<VolumeId, Volume> volumes_;
  // Volumes and grown parts that the promoted site lacks. It may add them later, over these files.
  std::vector<Extent> unmatched_;
  std::optional<bool> is_finished_;
  std::atomic<Lsn> end_{Lsn{UINT64_MAX}};
};

}  // namespace tidemark::rejoin
