// What a deposed source shard is left with: its last image, and the extents that changed since the
// last commit that it knew of. Those are what an operator salvages, and what a rejoin must resend.
//
// It applies the whole journal through the shard's chain, so that the chain alone lists them.
#pragma once

#include <memory>
#include <string>

#include "backlog/chain.h"
#include "ship/ship.pb.h"
#include "store/store.h"

namespace tidemark::node {

class Remains {
 public:
  // The store must be freshly opened. With `is_complete`, an earlier run has applied the journal.
  // `on_ready` runs once the chain durably lists all; nothing applied later is tracked.
  static Result<std::unique_ptr<Remains>> open(env::Env env, store::Store& store,
                                               const std::string& chain_folder, Lsn epoch_begin,
                                               bool is_complete, Callback<Status> on_ready);
  Remains(store::Store& store, std::shared_ptr<backlog::Chain> chain);

  bool is_ready() const { return is_ready_; }
  // One page of the extents, but only if they cover all after the request's `since`.
  void changes(const ship::proto::ChangesRequest& request, Callback<ship::proto::Changes> done);

 private:
  store::Store& store_;
  std::shared_ptr<backlog::Chain> chain_;
  bool is_ready_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
