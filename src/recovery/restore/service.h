// A source shard's end of a restore: lets one operator's command at a time rewrite some volumes.
// Only a restore may begin beside a rollback, on other volumes, as a lost host's mail waits for it.
//
// Volumes are held, durably, from a command's Begin until a Finish or an Abandon, which may be a
// later command's. So neither an interruption nor a restart hands a half-restored volume back to
// the clients. A carry-back changes no volume until its Carry orders. Loop thread only.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "config/config.h"
#include "nbd/backend.h"
#include "restore/protocol.h"
#include "restore/waiting_room.h"
#include "ship/half_rollback.h"
#include "ship/transfer_receiver.h"
#include "wire/callers.h"

namespace tidemark::restore {

class Service {
 public:
  using Volumes = std::set<VolumeId>;
  using Keep = Callback<Extent, Callback<Status>>;
  struct Events {
    std::move_only_function<Standing()> standing;
    std::function<Volumes()> held;
    // Of a shard that serves. Each stores the change, and tells the standby.
    Callback<const Volumes&, const ship::Rollbacks&, Callback<>> hold;
    Callback<const Volumes&, bool /*withholds*/, Callback<>> release;
    Callback<Callback<Status>> prepare;  // Of a lost shard: lets take() work, and nothing else.
    // Of a shard that serves or is prepared. Exports that were opened before stop working.
    std::move_only_function<std::shared_ptr<nbd::Export>(VolumeId)> take;
    std::move_only_function<store::Store&()> store;  // The same.
    // Of a lost shard, whose volumes are now whole and durable.
    Callback<const proto::Finish&, Callback<Status>> revive;
    // Part of the state that `hold`, `release` and `commit` store. As in Standing, for held
    // volumes. Any other that it has is rebuilt.
    std::function<google::protobuf::Map<std::string, bool>&()> committed;
    // Tells the second copy, before any write that follows, that a carry-back replaces these.
    Callback<const std::vector<std::string>&, Callback<>> commit;
    // What it gives sets the present content of extents aside.
    std::function<Callback<std::vector<Extent>, Callback<Status>>()> keeper;
    std::function<const ship::proto::Layout&()> layout;
    std::function<Keep(const std::string&)> rollback_keeper;  // As `keeper`, of a held volume.
  };

  Service(env::Env env, const config::Shard& shard, const std::string& folder, Events events);

  bool holds(VolumeId volume) const { return events_.held().contains(volume); }
  Status check_not_halted(const std::string& volume) const;
  // Appends a sentence for the status, if it holds any volume.
  std::string problem() const;
  // The shard has left its role. Hangs up on the command.
  void leave();

 private:
  struct Session {
    std::optional<wire::CallerId> command;
    Volumes halted;  // By that command, for as long as it lasts.
    bool is_lost = false;
    bool is_carrying = false;
    std::size_t open_writes = 0;
    std::map<VolumeId, std::shared_ptr<nbd::Export>> exports;  // Between its Begin and its Finish.
    std::map<VolumeId, Keep> keepers;  // Of those that a rollback has no undo of.
    std::unique_ptr<ship::TransferReceiver> receiver;
    Lifetime life;

    ship::VolumeSizes sizes() const;
    void write(const Extent& extent, ByteView data, Callback<Status> done);
  };
  struct Asker {
    wire::CallerId caller{};
    std::uint64_t request = 0;
    Session* session = nullptr;  // Its own, or else a free one, if there is any.
  };

  Session& session_for(wire::CallerId caller);
  bool has_command() const { return sessions_[0].command || sessions_[1].command; }
  bool is_halted(VolumeId volume) const;
  std::string why_held(const config::Volume& volume) const;
  Status obey(Asker asker, const proto::Request& request, const Bytes& body);
  Status halt(Asker asker, const proto::Halt& order);
  Status count(Asker asker, const proto::Count& order);
  Status begin(Asker asker, const proto::Begin& order);
  void touch(Asker asker, const proto::Begin& order);
  void receive(Session& session, const proto::Begin& order);
  Status write(Asker asker, const proto::Write& order, const Bytes& data);
  Status finish(Asker asker, const proto::Finish& order);
  Status abandon(Asker asker, const proto::Abandon& order);
  Status carry(Asker asker, const proto::Carry& order);
  void let_wait(const Extent& extent, ByteView data, Callback<Status> done);
  void check(Asker asker, const ship::VolumeSizes& volumes);
  void install(Asker asker, const ship::VolumeSizes& volumes, bool takes_a_mix,
               Callback<Status> done);
  void release(Asker asker, const Volumes& volumes, bool withholds, Callback<> done);
  Status check_may_begin(std::uint64_t epoch, Standing::Phase phase,
                         bool beside_a_rollback = false);
  std::vector<std::string> held_names() const;
  void end_session(Session& session);
  void reply(Asker asker, const Status& outcome, proto::Reply message = {});

  env::Env env_;
  const config::Shard& shard_;
  std::string folder_;
  Events events_;
  WaitingRoom waiting_;
  std::array<Session, 2> sessions_;
  wire::Callers<proto::Request> callers_;
  std::set<wire::CallerId> counting_;  // They would wait for ever on a store that closes.
  Lifetime role_;
};

}  // namespace tidemark::restore
