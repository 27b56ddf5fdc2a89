// A node's place in its site: follows the leader, or leads, and keeps the highest site record.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "env/dialer.h"
#include "site/coordinator.h"
#include "site/election.h"

namespace tidemark::site {

class Hearsay;
class StallMeter;

class Membership {
 public:
  struct Events {
    Callback<> on_record;  // record() rose, or is_informed() became true.
    Callback<> on_leader;
    Callback<proto::Report&> fill_report;  // With the offers, and the shards that serve.
    Callback<> on_beat;  // Optional. Several times a second, while this node leads.
    Judge judge = allow_all;
    // Optional. This node leads, and does work for absent shards that a successor would repeat.
    std::move_only_function<bool()> is_standing_in;
  };

  // `record` is the highest that the node's own disk holds.
  Membership(env::Env env, std::string node, Members members, wire::SiteRecord record,
             Events events);
  ~Membership();

  const wire::SiteRecord& record() const { return record_; }
  // It has heard from a leader, so its record is not only its own disk's opinion.
  bool is_informed() const { return is_informed_; }
  bool has_only_its_disk() const { return !is_informed_ && !has_read_etcd_; }
  const std::string& leader() const { return leader_.node(); }
  std::string problem() const;
  // It has neither etcd nor another node's lead, so nothing that it offers can be committed.
  bool is_cut_off() const;
  // It leads, or reports to this node.
  bool knows_to_be_running(const std::string& node) const;

  void set_members(Members members);
  // A record from elsewhere than the leader: from an operator, or from the other site.
  void learn(const wire::SiteRecord& record);
  // Learns etcd's record, if etcd answers, without waiting for a leader.
  void consult_etcd(Callback<> done);
  void offers_changed();
  void suspect_leader() { election_.suspect_leader(); }
  // Passes the lead to the fittest follower. If none is known, it leads until a node takes the key.
  void resign();
  void leave(Callback<> done) { election_.leave(std::move(done)); }
  // Takes a shard out of the site's cuts, if this node leads.
  void dismiss(wire::ShardId shard);
  void note_detach(wire::ShardId shard, std::uint64_t cut);  // As in Coordinator, if it leads.
  // For a few seconds, or until a new epoch, the node offers no cut and takes no commit.
  void freeze_commits();
  // So little is left of that, that a node which froze with this one may be committing again.
  bool may_commit_soon() const;
  // Until it is released, or a new epoch, the node offers no cut and takes no record that `passes`.
  void hold_commits(std::function<bool(const wire::SiteRecord&)> passes);
  void release_commits();
  bool holds_commits() const { return passes_ != nullptr; }
  // Another node wants to release its own. False if this one has only just frozen.
  bool allow_release();
  bool lacks_etcd() const { return election_.lacks_etcd(); }

 private:
  void follow(const std::string& leader);
  void beat();
  bool is_unfit(const Followers& followers);
  void resign_if_unfit();
  void call_ahead(const std::string& node);
  void follow_successor(const std::string& successor);
  void on_beat(const Bytes& body);
  void on_announcement(const env::Message& message);
  bool is_kept_out(const wire::SiteRecord& record) const;
  bool is_surely_frozen() const;
  void thaw_for(const wire::SiteRecord& record);
  void keep_up_without_leader();
  proto::Report make_report();
  void report();
  void report_if_urgent();
  void send(const proto::Report& report);

  env::Env env_;
  std::string node_;
  Members members_;
  std::string elected_;           // Also if it is not one of the members.
  std::string likely_successor_;  // To this node, while it leads.
  Nanos likely_since_{};
  wire::SiteRecord record_;
  Events events_;
  bool is_informed_ = false;
  bool has_read_etcd_ = false;
  bool is_frozen_ = false;
  Nanos frozen_at_{};
  bool has_allowed_release_ = false;  // Since then.
  std::function<bool(const wire::SiteRecord&)> passes_;
  bool is_report_posted_ = false;
  std::optional<std::uint64_t> reported_next_cut_;  // Of the slowest member here.
  std::unique_ptr<env::Timer> report_timer_;
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<Coordinator> retired_;  // Until its last message has left.
  std::unique_ptr<env::Timer> retired_timer_;
  std::unique_ptr<env::Timer> thaw_timer_;
  std::unique_ptr<env::Timer> resign_timer_;
  std::vector<std::unique_ptr<env::Channel>> spares_;  // To a likely successor.
  std::unique_ptr<env::Timer> spares_timer_;
  std::unique_ptr<StallMeter> stalls_;
  env::Dialer leader_;
  Election election_;
  std::unique_ptr<Hearsay> hearsay_;
  Lifetime lifetime_;
};

}  // namespace tidemark::site
