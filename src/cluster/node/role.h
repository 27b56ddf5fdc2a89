// What every role of a shard has around it, and what it must answer. A role owns all that it
// starts, so ending it cancels its work.
#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "nbd/backend.h"
#include "node/last_words.h"
#include "node/next_role.h"
#include "node/shard_disk.h"
#include "ship/layout.h"
#include "status/admin.pb.h"
#include "wire/owners.h"

namespace tidemark::source {
class SourceSite;
}

namespace tidemark::node {

struct Stop {
  StopReason reason = StopReason::kFault;
  std::string message;  // For people only.
};

// One copy of a shard, as its roles see it.
class Copy {
 public:
  struct Events {
    Callback<wire::Epoch> on_higher_epoch;
    Callback<> on_offer;
    Callback<> on_phase;                          // It may have become settled, or stopped.
    std::function<source::SourceSite&()> source;  // Of the record's epoch.
    std::move_only_function<bool()> is_cut_off;   // The node, from the rest of its site.
    Callback<wire::SiteRecord> on_news;           // A later record of the same epoch.
    history::HistoryServices& keepers;
    Callback<Callback<>> make_room;                        // As in Node::Events.
    std::function<bool(const std::string&)> is_too_large;  // See node/unfit_volumes.h.
  };

  wire::Role site() const { return wire::role_of(record, node.site); }
  std::uint64_t epoch() const { return record.epoch().number(); }
  bool is_owner() const;
  const wire::Owner& last_move() const { return wire::last_move(record.epoch(), shard.name); }
  bool is_local_copy() const;  // As in Situation.
  bool is_extra() const;       // As in config::Seats. An owner never is.
  bool is_quiesced() const { return disk.state().quiesced_epoch() == epoch(); }
  std::string other_copy() const;  // Its node. Empty if there is none.
  ship::proto::Layout layout() const;
  ship::Terms terms() const;
  backlog::Wanted backlog_to_ship(std::uint64_t of_epoch, Lsn epoch_begin) const;
  virtual Error why_not_serving() const = 0;
  virtual void hang_up() = 0;  // On whoever ships to it.

  // --- In a later turn.
  virtual void settle_soon() = 0;  // Asks next_role() again.
  void learn_soon(const wire::Epoch& higher);

  // --- These destroy the present role, which must return at once.
  virtual void change_role(const Error& reason) = 0;  // Stores the state, and then settles.
  // Begins anew, as after a restart, but first calls `then`. Until then a stopped copy stays so,
  // and one that is being rebuilt stays so after that too. `meanwhile` is as in ShardDisk::open().
  virtual void reopen(ShardDisk::Job meanwhile, Callback<Status> then) = 0;
  void reopen() { reopen({}, {}); }
  // Gives the role a store that no other has had, or else reopens it and says false.
  bool take_store();
  // The same, with a backlog. If that has yet to be read, the copy settles once it has been.
  std::optional<backlog::Folder> take_store_with(const backlog::Wanted& wanted);
  virtual void serve_promoted() = 0;
  virtual void stop(Stop stop) = 0;
  void fail_with(const Error& error);
  void give_up_as_lost(const std::string& who_knows);
  // Forgets its image, which is not the one that `entered` began with. What the shard's owner may
  // lack of it is set aside before it is overwritten.
  void give_up_image(const wire::Epoch& entered);
  // A copy that its owner fed until a failover may have all that is left of the lost writes, so it
  // sets aside what a rejoin overwrites. Call it before the state takes the epoch `entered`.
  void keep_unclaimed_writes(const wire::Epoch& entered);

  env::Env env;
  const config::Config& config;
  const config::Node& node;
  const config::Shard& shard;
  Events events;
  ShardDisk disk;
  wire::SiteRecord record;
  bool is_informed = false;     // As in Situation.
  std::uint64_t served_in = 0;  // The last epoch in which this process served or promoted it.
  // The epoch that names this node, and in which this process has promoted it but not started it.
  std::uint64_t first_owner_in = 0;
  std::uint64_t epoch_without_rollback = 0;  // By an operator's order.
  std::optional<LastWords> last_words;

 protected:
  Copy(env::Env, const config::Config&, const config::Node&, const config::Shard&, Events);
  ~Copy() = default;
  virtual void await_backlog(const backlog::Wanted& wanted) = 0;
  virtual void on_store_progress() = 0;
  virtual repair::Standing standing_for_mending() const = 0;

  Lifetime lifetime_;
};

class Role {
 public:
  explicit Role(Copy& copy) : copy_(copy) {}
  Role(const Role&) = delete;
  virtual ~Role() = default;

  // Takes the next step, if there is one. Called at first, and whenever the record has changed.
  // An error stops the shard.
  virtual Status follow() { return {}; }
  // It is amid a durable change, so next_role() is not asked.
  virtual bool is_busy() const { return false; }
  // It has done all that it can for the record and the last order.
  virtual bool is_settled() const { return false; }
  virtual void on_store_progress() {}
  // Called just before it is destroyed, which must then call nobody.
  virtual void leave(const Error& /*reason*/) {}
  virtual Result<std::shared_ptr<nbd::Export>> open(const std::string& /*name*/,
                                                    bool /*takes_stale*/) {
    return std::unexpected(copy_.why_not_serving());
  }
  virtual void describe(const wire::SiteRecord& known, admin::proto::ShardStatus& status) const;

 protected:
  proto::ShardState& state() const { return copy_.disk.state(); }
  store::Store& store() const { return copy_.disk.store(); }

  // Ends the journal with a note that the copy can list how it differs from the cut that followed
  // `epoch`. Call it again as the store progresses: it gives the image there once that is durable.
  std::optional<ship::proto::HeldCut> mark_end_of(std::uint64_t epoch);

  Copy& copy_;
  Lifetime lifetime_;

 private:
  std::optional<Lsn> mark_;
};

// It has no part in the epoch, or does not know yet.
class Idle : public Role {
 public:
  using Role::Role;
  bool is_settled() const override;
};

// Between two roles: a change of role is durable before the shard acts in it.
class Switching : public Role {
 public:
  using Role::Role;
  // `done` runs in a turn of its own, once the state is stored.
  void store_state(Callback<> done);
  void read_backlog(const backlog::Wanted& wanted, Callback<Status> done);
  bool is_busy() const override { return true; }
};

}  // namespace tidemark::node
