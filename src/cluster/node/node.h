// One node: its shards, its place in the site, and its answers to the command line. It does no I/O
// of its own, so the program and the simulator run the same code. Loop thread only.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "admin/voter.h"
#include "config/config.h"
#include "group/config_keeper.h"
#include "nbd/backend.h"
#include "node/epoch_gate.h"
#include "node/etcd_watch.h"
#include "node/forgotten_detaches.h"
#include "node/lost_time.h"
#include "node/promotion_hold.h"
#include "node/room_to_keep.h"
#include "node/shard.h"
#include "node/witness.h"
#include "notes/ballot_box.h"
#include "notes/notebook.h"
#include "ship/carrier.h"
#include "site/membership.h"
#include "status/admin.pb.h"

namespace tidemark::node {

class Node : public nbd::Catalog {
 public:
  struct Events {
    std::function<void(admin::proto::NodeStatus&)> describe;  // Adds what only the host knows.
    // Its site is about to be promoted, or is. Calls back once the disk has room, perhaps at once.
    std::function<void(Callback<>)> make_room;
    std::function<bool(const std::string&)> is_too_large;  // So the config lacks that volume.
  };

  // Opens the stores, which blocks. `config` and `keeper` outlive it. Destroying it is like a kill.
  Node(env::Env env, const config::Config& config, const std::string& name,
       const group::ConfigKeeper& keeper, Events events);
  ~Node() override;

  // Stops serving, and calls back once all that was acknowledged is durable.
  void shut_down(Callback<> done);
  // Call these before and after the config is overwritten, in one turn.
  void drop_shards_not_in(const config::Config& next);
  void follow_config(const config::Config& before);
  void follow_rosters(const config::Config& before);  // Instead, if only seats have changed.
  // Ends their clients, and takes no more until the next config: their names are others' by now.
  void withdraw(const std::set<std::string>& volumes);
  bool is_reloading() const;
  std::optional<std::uint64_t> drill_ended_by(const config::Config& next,
                                              const std::string& shard) const {
    return shards_.contains(shard) ? shards_.at(shard)->drill_ended_by(next) : std::nullopt;
  }
  void dismiss(wire::ShardId shard) { membership_->dismiss(shard); }
  bool is_stopping() const { return is_stopping_; }

  std::vector<std::string> names() const override;
  Result<std::shared_ptr<nbd::Export>> open(const std::string& name) override;
  // Its ages are in doubt unless another machine's clock has been read since `asked_at`.
  admin::proto::NodeStatus status(const wire::SiteRecord& known,
                                  std::optional<Nanos> asked_at = {}) const;
  // Reads other machines' clocks, and gives the least age that is then in doubt.
  void check_clock(Callback<std::optional<Nanos>> done);
  const wire::SiteRecord& record() const;
  std::optional<Stop> why_stopped(const std::string& shard) const {
    return shards_.contains(shard) ? shards_.at(shard)->why_stopped() : std::nullopt;
  }
  const site::Membership* membership() const { return membership_.get(); }

 private:
  struct WaitingOrder {
    wire::CallerId caller{};
    std::uint64_t id = 0;
    std::set<std::string> passed_over;  // Shards that need not settle first.
  };

  void make_shards(bool may_block);
  mirror::proto::Testimony testify(const mirror::proto::ToNotebook& question) const;
  void give_word(bool is_for_this_site, Callback<mirror::proto::Testimony> done);
  void note_promotion(const wire::Epoch& epoch);
  Result<std::shared_ptr<nbd::Export>> open_in_shard(const std::string& name);
  bool is_worth_keeping(const std::string& name) const;  // The client of that export.
  site::Members members() const;
  std::vector<RoomToKeep::Unsaved> unsaved() const;
  bool knows_epoch(const wire::Epoch& epoch) const;
  bool has_no_image() const;
  void learn_epoch(const wire::Epoch& epoch);
  void on_record();
  void on_leader();
  void check_leading();
  void wait_for_members();
  source::SourceSite& source();
  void on_request(wire::CallerId caller, const admin::proto::Request& request);
  void take_early_requests();
  // With its status, and the fields that `more` has.
  void answer(wire::CallerId caller, std::uint64_t id, const wire::SiteRecord& known,
              const admin::proto::NodeStatus& more, std::optional<Nanos> asked_at = {});
  void vote(wire::CallerId caller, const admin::proto::Request& request);
  void try_etcd(wire::CallerId caller, const admin::proto::Request& request);
  void obey(const admin::proto::Request& order, const std::string& from);
  Status hand_over(const admin::proto::Moves& order, const std::string& from);
  void answer_settled_orders();

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  const group::ConfigKeeper& keeper_;
  Events events_;
  bool is_stopping_ = false;
  bool began_empty_ = true;  // No shard had a role before this start.
  // The last that an operator has told this process of, with its site as the source.
  std::uint64_t ordered_epoch_ = 0;
  wire::SiteRecord stored_record_;
  EpochGate gate_;
  std::optional<RoomToKeep> room_;
  std::unique_ptr<site::Membership> membership_;   // Null without replication.
  std::optional<admin::Voter> voter_;              // With replication.
  std::optional<PromotionHold> promotion_hold_;    // With replication.
  std::optional<ForgottenDetaches> detaches_;      // With replication.
  std::optional<EtcdWatch> etcd_watch_;            // With replication.
  std::optional<Witness> witness_;                 // With replication.
  std::pair<std::uint64_t, std::uint64_t> epoch_;  // Its number and ballot.
  env::LooseWorkers loose_{env_.loop};
  std::optional<source::SourceSite> source_;  // Of that epoch.
  history::HistoryServices keepers_;
  std::map<std::string, std::unique_ptr<Shard>> shards_;
  std::map<std::string, Shard*> shard_of_volume_;
  std::set<std::string> withdrawn_;
  std::multimap<std::string, std::weak_ptr<nbd::Export>> opened_;  // By export.
  std::optional<notes::Notebook> notebook_;                        // With replication.
  std::optional<notes::BallotBox> ballot_box_;                     // With replication.
  std::optional<LostTime> lost_time_;                              // With replication.
  std::optional<ship::Carrier> carrier_;                           // With replication.
  std::unique_ptr<env::Timer> stop_timer_;
  std::vector<WaitingOrder> waiting_orders_;
  // Runs while a standby waits for etcd at its start: an old disk would pass as current until then.
  std::unique_ptr<env::Timer> early_timer_;
  std::vector<std::pair<wire::CallerId, admin::proto::Request>> early_requests_;
  wire::Callers<admin::proto::Request> admin_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
