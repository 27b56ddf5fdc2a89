// Writes the key of site/continuity.h: for the leader, and for the operator through any node.
#pragma once

#include "env/env.h"
#include "site/continuity.h"
#include "wire/register.h"

namespace tidemark::site {

// The value from which the key's next one is made, unless that notes a break.
proto::Continuity successor_of(const wire::Register<proto::Continuity>& key);

// The leader's. Lists each member that has restarted while most ran on, and notes each break.
class ContinuityKeeper {
 public:
  // A break is noted only once `before_break` has called its second argument. The first says that
  // the key is absent, as in a new etcd. The answer says that an earlier release has kept etcd.
  ContinuityKeeper(env::Env env, Callback<bool, Callback<bool>> before_break);

 private:
  void look();
  void on_roll(const Result<RollCall>& roll);
  void note_break(const RollCall& roll);
  void note_restarts(const RollCall& roll);
  void rest();

  env::Env env_;
  Callback<bool, Callback<bool>> before_break_;
  wire::Register<proto::Continuity> key_{env_.etcd, kContinuityKey, kContinuityFormat};
  bool has_warned_ = false;
  std::unique_ptr<env::Timer> timer_ = env_.loop.timer([this] { look(); });
  Lifetime lifetime_;
};

// Stores the operator's word that the last break hides nothing. That is void after the next one.
// It tries until `deadline`, a steady time, as the leader may have yet to note the break.
class Vouching {
 public:
  Vouching(env::Env env, Nanos deadline);

  bool has_ended() const { return has_ended_; }

 private:
  void look();
  void retry();

  env::Env env_;
  Nanos deadline_;
  bool has_ended_ = false;
  wire::Register<proto::Continuity> key_{env_.etcd, kContinuityKey, kContinuityFormat};
  std::unique_ptr<env::Timer> timer_ = env_.loop.timer([this] { look(); });
  Lifetime lifetime_;
};

}  // namespace tidemark::site
