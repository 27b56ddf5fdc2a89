// The role of a copy that cannot go on, and says why. After a full disk it tries again.
//
// If it lacks writes, a restore may rebuild it. It then takes writes from the restore alone, and
// ships nothing: the state says "lost" until the one step that also gives the store its new
// history.
#pragma once

#include "node/role.h"
#include "restore/protocol.h"
#include "source/primary.h"

namespace tidemark::node {

class Stopped : public Role {
 public:
  Stopped(Copy& copy, Stop stop);

  const Stop& stop() const { return stop_; }
  bool is_settled() const override { return true; }
  void on_store_progress() override;
  void leave(const Error& reason) override;

  void rebuild(Callback<Status> on_ready);
  bool is_rebuilding() const { return is_rebuilding_; }
  source::Frontend& frontend() const { return *primary_->frontend(); }  // Once it is ready.
  // Call when all is durable in the journal. The shard then starts as after a restart.
  void revive(const restore::proto::Finish& order, Callback<Status> done);

 private:
  void graft(const restore::proto::Finish& order, Callback<Status> done);

  Stop stop_;
  std::unique_ptr<env::Timer> retry_timer_;
  bool is_rebuilding_ = false;
  std::unique_ptr<source::Primary> primary_;
  Callback<> on_rest_;
};

}  // namespace tidemark::node
