// A view that is being sent to another node, for as long as the command keeps asking after it.
// Loop thread only. Destroying it cancels it.
#pragma once

#include "history/snapshot.h"
#include "ship/transfer_sender.h"

namespace tidemark::history {

ship::Original original_of(const std::shared_ptr<Snapshot>& snapshot, store::OnBad on_bad);

class Sending {
 public:
  // `twin` is null, or the snapshot that the order names so.
  Sending(env::Env env, const std::string& shard, const std::shared_ptr<Snapshot>& snapshot,
          const std::shared_ptr<Snapshot>& twin, const proto::Send& order, store::OnBad on_bad);

  // Takes the order's rate. `done` runs within a moment, and at once when it ends.
  void ask(const proto::Send& order, Callback<Result<proto::Sent>> done);

 private:
  void answer();

  std::optional<Status> outcome_;
  Callback<Result<proto::Sent>> asker_;
  std::unique_ptr<env::Timer> timer_;
  ship::TransferSender sender_;
};

}  // namespace tidemark::history
