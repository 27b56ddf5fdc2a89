// One copy of a shard on one node: its disk, and the role that the site record gives it.
//
//   the site is | this copy                              | it becomes
//   ------------|----------------------------------------|---------------------------------------
//   source      | is not the epoch's owner of the shard  | idle, with its data left alone
//   source      | served in this epoch                   | a Primary, once its disk is cleared
//   source      | is new, in epoch 1                     | the same
//   source      | is of a shard that the epoch's cut lacks | a Primary on its last image, withheld
//   source      | holds the cut where the epoch begins   | truncated there, then a Primary
//   source      | anything else                          | stopped: it never serves stale data
//   deposed     |                                        | fenced: read-only, with its writes kept
//   target      | served in an earlier epoch             | rejoined, and then a Replica
//   target      | anything else                          | a Replica
//
// A change of role is durable before the shard acts in it. shard_source.cc and shard_target.cc
// hold the steps into each side's roles, shard_succession.cc a change of owner, shard_volumes.cc
// the changes to its volumes, and shard_reload.cc how it takes a new config.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "admin/succession.h"
#include "config/config.h"
#include "node/copier.h"
#include "node/door.h"
#include "node/primary.h"
#include "node/rebuild.h"
#include "node/replica.h"
#include "node/salvage.h"
#include "node/shard_disk.h"
#include "restore/service.h"
#include "ship/layout.h"
#include "wire/record.h"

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

  const wire::SiteRecord& stored_record() const { return disk_.state().record(); }
  // Stops serving, since `record` is of a later epoch. follow() comes next.
  void leave_epoch(const wire::SiteRecord& record);
  // `is_informed`: the record is the site's, not only what this node's disks say.
  void follow(const wire::SiteRecord& record, bool is_informed);
  // Durably stops taking requests for the rest of the epoch, while shipping goes on; or resumes.
  void quiesce(bool is_quiesced);
  // It has done all that it can for the record and the last order.
  bool is_settled() const;
  // Stops serving, and calls back once all that was acknowledged is durable.
  void shut_down(Callback<> done);

  // The config was `before` until now. False if this copy must be made anew for that, which a
  // shard with clients never is.
  bool follow_config(const config::Config& before);
  bool is_changing_volumes() const { return is_changing_volumes_; }
  // For a few syncs during that change. A shut-down then would leave it unsealed.
  bool is_paused() const { return primary_ && primary_->is_paused(); }

  // Its volumes belong among this node's exports, though they may be refused for now.
  bool is_exported_here() const;
  bool is_serving() const { return primary_ && primary_->frontend() != nullptr; }
  bool is_withheld(const std::string& name) const;
  // A withheld volume opens only with `takes_stale`, and then read-only.
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name, bool takes_stale);
  // Serves those of the volumes that it withholds, as they are.
  void attach(const std::vector<std::string>& names);
  Result<std::shared_ptr<nbd::Export>> open_drill(const std::string& name);
  std::optional<site::proto::Offer> offer() const;
  // None if this copy has no part in the epoch.
  std::optional<admin::proto::ShardStatus> status(const wire::SiteRecord& known) const;

 private:
  wire::Role role() const { return wire::role_of(record_, node_.site); }
  std::uint64_t epoch() const { return record_.epoch().number(); }
  bool is_owner() const;
  bool is_quiesced() const { return disk_.state().quiesced_epoch() == epoch(); }
  void settle();
  void settle_soon();
  // Saves the state, and settles again once that is durable.
  void change_role();
  void leave_role(const Error& reason);
  void open_disk();
  void stop(const Error& reason);
  void retry();
  void on_store_progress();
  Error why_not_serving() const;

  Status become_source();
  void promote();
  void on_rolled_back(const ship::proto::HeldCut& held, const Status& rolled_back);
  void begin_epoch(const ship::proto::HeldCut& held);
  void enter_epoch_at(Lsn begin, const ship::proto::HeldCut& held);
  Status start_primary(bool is_just_promoted);
  Status start_unreplicated();
  void give_up_as_lost(const std::string& evidence);
  void give_up_as_stranded(const std::string& why);
  void on_noted();
  proto::Testimony testify(std::uint64_t asked_epoch) const;

  std::string other_copy() const;  // Its node. Empty if there is none.
  bool may_have_an_heir() const;
  admin::proto::SuccessionReply::Standing standing_in_succession();
  bool holds_the_cut();
  void on_succession(wire::CallerId caller, const admin::proto::SuccessionRequest& request);
  void revoke_and_cede(wire::CallerId caller, const wire::Heir& heir);
  void cede(wire::CallerId caller, const wire::Heir& heir);
  void note_an_heir();
  void outrun_lost_writes(const ship::proto::HeldCut& held);
  void withhold_split_databases();

  restore::Service::Events restore_events();
  void hold_for_restore(const restore::Service::Volumes& volumes, Callback<> done);
  void release_from_restore(const restore::Service::Volumes& volumes, bool withholds,
                            Callback<> done);
  restore::Standing standing() const;
  Status revive(const restore::proto::Finish& order);

  Status become_target();
  Status start_replica();
  void ask_the_other_site();
  Status fence();
  Status open_remains();
  void rejoin();

  ship::proto::Layout layout() const;
  ship::Terms terms() const;
  // True if it changed the state.
  bool follow_configured_volumes();
  void take_volumes_at(Lsn source_lsn);
  Status take_layout(const ship::proto::Layout& theirs);
  void note_whole_volumes(const ship::proto::HeldCut& image);
  void on_serving();
  void start_copier(const ship::proto::Volume& volume);
  void note_copied(const std::string& name, std::uint64_t offset);
  void announce_layout();
  void describe_volumes(Lsn source_lsn, admin::proto::ShardStatus& status) const;

  bool lacks_configured_volumes() const;
  bool has_settled_files() const;
  void change_volumes();
  void zero_growth();
  void store_changed_volumes();
  void end_volume_change();

  env::Env env_;
  const config::Config& config_;
  const config::Node& node_;
  const config::Shard& shard_;
  Events events_;
  ShardDisk disk_;
  wire::SiteRecord record_;
  bool is_informed_ = false;
  bool is_changing_role_ = false;
  std::string stopped_because_;
  bool is_stranded_ = false;  // Its `lost` is not saved, and does not blame the disk.
  std::string logged_stop_;
  std::unique_ptr<env::Timer> retry_timer_;  // After a full disk.
  Callback<> on_stopped_;
  bool is_draining_ = false;
  std::unique_ptr<Primary> primary_;
  std::map<std::string, std::unique_ptr<Copier>> copiers_;
  std::set<std::string> growing_;
  int unannounced_ = 0;  // Changes of the layout that are being stored.
  bool is_changing_volumes_ = false;
  std::optional<ship::proto::Layout> shown_layout_;  // To clients, until the changed one is stored.
  std::unique_ptr<Remains> remains_;
  std::unique_ptr<Salvage> salvage_;
  std::optional<Lsn> rejoin_note_;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<Rebuild> rebuild_;
  restore::Service restore_{env_, shard_, restore_events()};
  std::string rollback_failure_;
  std::uint64_t epoch_without_rollback_ = 0;  // By an operator's order.
  bool has_failed_to_roll_back_ = false;
  std::unique_ptr<env::Timer> heir_timer_;
  wire::Callers<admin::proto::SuccessionRequest> succession_{
      env_.network,
      admin::succession_service_of(shard_.name),
      {[](const env::Peer& peer) { return peer.is_operator; },
       [this](wire::CallerId caller, const auto& request, const Bytes&) {
         on_succession(caller, request);
       }}};
  std::unique_ptr<Hearing> enquiry_;
  std::unique_ptr<env::Timer> enquiry_timer_ = env_.loop.timer([this] { ask_the_other_site(); });
  Door door_;
  WitnessStand stand_{env_, shard_.name, [this](std::uint64_t asked) { return testify(asked); }};
  Lifetime role_lifetime_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
