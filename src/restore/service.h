// A source shard's end of a restore: lets one operator's command at a time rewrite some volumes.
//
// Volumes are held from a command's Begin until a Finish, which may be a later command's. So an
// interruption does not hand a half-restored volume back to the clients. Loop thread only.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "config/config.h"
#include "nbd/backend.h"
#include "restore/protocol.h"
#include "wire/callers.h"

namespace tidemark::restore {

class Service {
 public:
  struct Events {
    std::move_only_function<Standing()> standing;
    Callback<Callback<Status>> prepare;  // Of a lost shard: lets take() work, and nothing else.
    // Of a shard that serves or is prepared. Exports that were opened before stop working.
    std::move_only_function<std::shared_ptr<nbd::Export>(VolumeId)> take;
    // Of a lost shard, whose volumes are now whole and durable.
    Callback<const proto::Finish&, Callback<Status>> revive;
  };

  Service(env::Env env, const config::Shard& shard, Events events);

  bool holds(VolumeId volume) const { return held_.contains(volume); }
  // The shard has left its role. Hangs up on the command.
  void leave();

 private:
  struct Asker {
    wire::CallerId caller{};
    std::uint64_t request = 0;
  };

  Status obey(Asker asker, const proto::Request& request, const Bytes& body);
  Status begin(Asker asker, const proto::Begin& order);
  Status change(Asker asker, const proto::Request& request, const Bytes& body);
  Status finish(Asker asker, const proto::Finish& order);
  void end_session();
  void reply(Asker asker, const Status& outcome, proto::Reply message = {});

  env::Env env_;
  const config::Shard& shard_;
  Events events_;
  std::optional<wire::CallerId> command_;
  bool is_lost_ = false;
  std::map<VolumeId, std::shared_ptr<nbd::Export>> exports_;  // Between its Begin and its Finish.
  std::size_t open_changes_ = 0;
  std::set<VolumeId> held_;
  wire::Callers<proto::Request> callers_;
  Lifetime session_;
};

}  // namespace tidemark::restore
