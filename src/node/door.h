// Where the other site's source calls a shard, whatever the shard's role: this is the fence.
// A caller from an older epoch is told of the newer one, and nothing of its is taken.
#pragma once

#include <set>
#include <string>

#include "node/replica.h"
#include "wire/callers.h"

namespace tidemark::node {

class Door {
 public:
  struct Events {
    std::move_only_function<const wire::Epoch&()> epoch;
    std::move_only_function<Result<Replica*>()> replica;  // Or why there is none.
    Callback<wire::Epoch> on_higher_epoch;
  };

  Door(env::Env env, std::string shard, std::set<std::string> other_site_nodes, Events events);
  // Call before the replica goes.
  void hang_up();

 private:
  void on_request(wire::CallerId caller, ship::proto::ToTarget message, Bytes body);
  Result<Replica*> admit(const ship::proto::Hello& hello);
  void refuse(wire::CallerId caller, const Error& reason);

  env::Env env_;
  std::string shard_;
  std::set<std::string> other_site_nodes_;
  Events events_;
  std::optional<wire::CallerId> source_;
  Replica* replica_ = nullptr;  // While there is a source.
  std::string last_refusal_;
  wire::Callers<ship::proto::ToTarget> callers_;
};

}  // namespace tidemark::node
