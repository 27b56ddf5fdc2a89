// A view that is being sent to another node, for as long as the command keeps asking after it.
// Loop thread only. Destroying it cancels it.
#pragma once

#include "history/partner_view.h"
#include "history/snapshot.h"
#include "ship/transfer_sender.h"

namespace tidemark::history {

// `partner`, if there is one, is asked before a bad block fails a read.
ship::Original original_of(const std::shared_ptr<Snapshot>& snapshot, store::OnBad on_bad,
                           const std::shared_ptr<PartnerView>& partner = {});

class Sending {
 public:
  Sending(env::Env env, const std::string& shard, const std::shared_ptr<Snapshot>& snapshot,
          const proto::Send& order, store::OnBad on_bad,
          const std::shared_ptr<PartnerView>& partner);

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
