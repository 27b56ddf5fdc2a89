// Sets aside what a rollback is about to overwrite in one volume, where no snapshot keeps that.
// The files are those of rejoin/set_aside.h, so a place is kept only once. Loop thread only.
#pragma once

#include <memory>

#include "rejoin/set_aside.h"

namespace tidemark::rejoin {

class Overwritten {
 public:
  // `volume` is held by that rollback. Its writes stop short of the disk's last `spare_bytes`.
  Overwritten(env::Disk& disk, store::Store& store, const std::string& shard_folder,
              std::uint64_t epoch, const ship::proto::Volume& volume, std::uint64_t spare_bytes);

  // The same for every run of one rollback.
  static std::string folder_of(const std::string& shard_folder, std::uint64_t epoch,
                               const ship::proto::Volume& volume);

  // `done` runs once the extent's present content is durable there, unless this is gone by then.
  void keep(Extent extent, Callback<Status> done);

 private:
  class Steps;

  void add(const Extent& step, Bytes data, const Extent& all, Callback<Status> done);
  void save();

  env::Disk& disk_;
  store::Store& store_;
  std::string shard_folder_;
  std::uint64_t spare_bytes_;
  std::shared_ptr<SetAside> files_;
  std::shared_ptr<Steps> unsaved_;  // They gather during a sync, and share the next.
  std::vector<Callback<Status>> waiting_;
  bool is_saving_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::rejoin
