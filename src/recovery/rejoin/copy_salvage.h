// The service "salvage/SHARD" of a deposed site's copy that was not the owner. It has no list of
// what changed, so it only brings its volumes up to its journal's end, for a comparison.
#pragma once

#include "rejoin/salvage.pb.h"
#include "store/store.h"
#include "wire/callers.h"

namespace tidemark::rejoin {

class CopySalvage {
 public:
  // Destroy it before the store, which it leaves alone until an operator calls.
  CopySalvage(env::Env env, store::Store& store, const std::string& shard);

 private:
  void on_request(wire::CallerId caller, const proto::SalvageRequest& request);

  store::Store& store_;
  wire::Callers<proto::SalvageRequest> callers_;
  Lifetime lifetime_;
};

}  // namespace tidemark::rejoin
