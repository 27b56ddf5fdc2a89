#include "node/rebuild.h"

namespace tidemark::node {

Rebuild::Rebuild(env::Env env, ShardDisk& disk, Callback<Status> on_ready)
    : env_(env), disk_(disk) {
  disk_.save_state(lifetime_.guard([this, on_ready = std::move(on_ready)]() mutable {
    // In a turn of its own, since it reopens the store.
    env_.loop.post(
        lifetime_.guard([this, on_ready = std::move(on_ready)]() mutable { on_ready(open()); }));
  }));
}

Status Rebuild::open() {
  TRY(disk_.open_for_new_role());
  // What changes from now on is not tracked, so the chain must vouch for nothing.
  TRY(disk_.remove_backlogs());
  primary_ = Primary::start_unreplicated(env_, disk_.store());
  return {};
}

void Rebuild::on_store_progress() {
  if (primary_) primary_->on_store_progress();
  if (on_rest_ && disk_.store().is_at_rest()) {
    env_.loop.post(lifetime_.guard(std::exchange(on_rest_, {})));
  }
}

void Rebuild::settle(Callback<> done) {
  on_rest_ = std::move(done);
  disk_.store().set_apply_limit(disk_.store().durable());
  on_store_progress();
}

}  // namespace tidemark::node
