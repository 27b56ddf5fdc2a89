// Where a carry-back's changes wait until all of them have come, so that the volumes keep their
// older image whole meanwhile. Each volume has a undo::Layer, of which the last entry is right.
//
// The files outlast a command and a restart, and the next command goes on from them. One that is
// damaged, or that a write has failed for, is removed. Loop thread only.
#pragma once

#include "ship/original.h"
#include "ship/transfer_receiver.h"

namespace tidemark::restore {

class WaitingRoom {
 public:
  WaitingRoom(env::Env env, std::string folder) : env_(env), folder_(std::move(folder)) {}

  static std::string folder_of(const std::string& shard_folder) {
    return shard_folder + "/carried";
  }

  // Makes the files that are missing. The next two need it.
  void open(const ship::VolumeSizes& volumes, Callback<Status> done);
  // `own`, under what was waiting at open().
  ship::Original over(const ship::Original& own);
  void add(const Extent& extent, ByteView data, Callback<Status> done);  // Not yet durable.

  // Makes all that was added durable. This and replay() fail if a volume has no file.
  void seal(const ship::VolumeSizes& volumes, Callback<Status> done);
  // Gives `write` each change, checked and in order. It may have several under way.
  void replay(const ship::VolumeSizes& volumes, ship::TransferReceiver::Write write,
              Callback<Status> done);
  void remove(const std::vector<VolumeId>& volumes, Callback<> done);
  void close();  // No callback of an earlier call runs after this.

 private:
  class Files;
  struct Replay;

  template <typename Work, typename Done>
  void on_files(Work work, Done done);
  void replay_next(const std::shared_ptr<Replay>& replay);

  env::Env env_;
  std::string folder_;
  std::shared_ptr<Files> files_;  // The worker's.
  // It outlives close(), since the loop would have to wait for its job.
  std::unique_ptr<env::Worker> worker_;
  Lifetime lifetime_;
};

}  // namespace tidemark::restore
