// One shard on one node: its store, and the role that the site record gives it.
//
//   the site is | this disk                              | it becomes
//   ------------|----------------------------------------|---------------------------------------
//   target      |                                        | a Replica
//   source      | served in this epoch                   | a Primary, once etcd says it is current
//   source      | is new, in epoch 1                     | the same
//   source      | holds the cut where the epoch begins   | truncated there, then a Primary
//   source      | anything else                          | stopped: it never serves stale data
//   deposed     |                                        | fenced, with its writes kept
//
// A change of role is durable before the shard acts in it.
#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "node/door.h"
#include "node/primary.h"
#include "node/replica.h"
#include "node/state.pb.h"

namespace tidemark::node {

class Shard {
 public:
  struct Events {
    Callback<wire::Epoch> on_higher_epoch;
    Callback<> on_offer;
    Callback<> on_phase;                            // It may have become settled, or stopped.
    std::move_only_function<SourceSite&()> source;  // Of the record's epoch.
  };

  // A store that cannot be opened leaves the shard stopped, and says why. Blocks.
  Shard(env::Env env, const config::Config& config, const config::Node& node,
        const config::Shard& shard, Events events);
  ~Shard();

  const wire::SiteRecord& stored_record() const { return state_.record(); }
  // Stops serving, since `record` is of a later epoch. follow() comes next.
  void leave_epoch(const wire::SiteRecord& record);
  // `is_informed`: the record is the site's, not only what this node's disks say.
  void follow(const wire::SiteRecord& record, bool is_informed);
  // It has done all that it can in the record's epoch.
  bool is_settled() const;
  // Stops serving, and calls back once all that was acknowledged is durable.
  void shut_down(Callback<> done);

  Result<std::shared_ptr<nbd::Export>> open(VolumeId volume);
  std::optional<site::proto::Offer> offer() const;
  admin::proto::ShardStatus status(const wire::SiteRecord& known) const;

 private:
  Status open_store();
  void settle();
  void settle_soon();
  Status become_source();
  Status start_replica();
  void promote();
  Status start_primary(bool is_known_current);
  Status start_unreplicated();
  void fence();
  void leave_role(const Error& reason);
  void stop(const Error& reason);
  void give_up_as_lost(const std::string& evidence);
  void save(Callback<> done);
  void on_store_progress();
  std::string folder() const;
  Error why_not_serving() const;

  env::Env env_;
  const config::Config& config_;
  const config::Node& node_;
  const config::Shard& shard_;
  Events events_;
  std::unique_ptr<store::Store> store_;
  proto::ShardState state_;
  wire::SiteRecord record_;
  bool is_informed_ = false;
  bool is_changing_role_ = false;
  std::string stopped_because_;
  Callback<> on_stopped_;
  bool is_draining_ = false;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<Replica> replica_;
  Door door_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
