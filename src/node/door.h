// Where a shard is called by the other site's source, or by its partner copy, whatever the shard's
// role. This is the fence: a caller from an older epoch is told of the newer one, and nothing of
// its is taken.
#pragma once

#include <string>

#include "config/config.h"
#include "node/replica.h"
#include "wire/callers.h"

namespace tidemark::node {

class Door {
 public:
  struct Events {
    std::move_only_function<const wire::Epoch&()> epoch;
    std::move_only_function<Result<Replica*>()> replica;  // Or why there is none.
    Callback<wire::Epoch> on_higher_epoch;
    // Fails unless the replica stays, and has this layout.
    std::move_only_function<Status(const ship::proto::Layout&)> take_layout;
  };

  Door(env::Env env, const config::Config& config, const config::Node& node,
       const config::Shard& shard, Events events);
  // Call before the replica goes.
  void hang_up();

 private:
  bool may_call(const env::Peer& peer) const;
  bool is_partner(wire::CallerId caller) const;
  void on_request(wire::CallerId caller, ship::proto::ToTarget message, Bytes body);
  Result<Replica*> admit(wire::CallerId caller, const ship::proto::Hello& hello);
  void refuse(wire::CallerId caller, const Error& reason);

  env::Env env_;
  const config::Config& config_;
  const config::Node& node_;
  const config::Shard& shard_;
  Events events_;
  std::optional<wire::CallerId> sender_;
  Replica* replica_ = nullptr;                         // While there is a sender.
  std::optional<ship::proto::Layout> partner_layout_;  // Until its first message.
  std::string last_refusal_;
  wire::Callers<ship::proto::ToTarget> callers_;
};

}  // namespace tidemark::node
