// A lost shard's disk while a restore fills it. It takes writes from the restore alone, and ships
// nothing: the state says "lost" until the one step that also gives the store its new history.
#pragma once

#include "node/primary.h"
#include "node/shard_disk.h"

namespace tidemark::node {

class Rebuild {
 public:
  // `on_ready` may not destroy this object.
  Rebuild(env::Env env, ShardDisk& disk, Callback<Status> on_ready);

  Frontend& frontend() const { return *primary_->frontend(); }  // Once it is ready.
  void on_store_progress();
  // Call when all is durable in the journal. Calls back, in a turn of its own, once the store is
  // at rest. `done` may destroy this object.
  void settle(Callback<> done);

 private:
  Status open();

  env::Env env_;
  ShardDisk& disk_;
  std::unique_ptr<Primary> primary_;
  Callback<> on_rest_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
