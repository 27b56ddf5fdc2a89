// The accepting end of the service that keeps tails: as wire::Callers, but each has a lane.
#pragma once

#include <map>

#include "env/lane.h"
#include "mirror/shard_key.h"
#include "wire/callers.h"

namespace tidemark::mirror {

class KeeperPort {
 public:
  using Events = wire::Callers<proto::ToKeeper>::Events;

  KeeperPort(env::Env env, Events events);
  ~KeeperPort() { env_.network.listen(kKeeperService, {}); }
  KeeperPort(const KeeperPort&) = delete;
  KeeperPort& operator=(const KeeperPort&) = delete;

  void send(wire::CallerId id, env::Message message);  // Does nothing if the caller has gone.
  void stop_answering(wire::CallerId id);              // The same.
  void drop(wire::CallerId id) { lanes_.erase(id); }
  env::Lane& lane(wire::CallerId id) const { return *lanes_.at(id); }

 private:
  void accept(std::unique_ptr<env::Channel> channel);
  void close(wire::CallerId id);

  env::Env env_;
  Events events_;
  std::map<wire::CallerId, std::unique_ptr<env::Lane>> lanes_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tidemark::mirror
