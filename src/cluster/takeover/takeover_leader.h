// The source leader's care of shards whose nodes are away: takes over those that were mirrored,
// stands in for those that are sealed, and hands them over as takeover/handover.h says. All that it
// knows is in etcd and at the neighbours, so a new leader carries on, and two leaders at once cost
// only time.
#pragma once

#include <map>
#include <set>

#include "group/group.pb.h"
#include "takeover/stand_in.h"
#include "wire/callers.h"

namespace tidemark::takeover {

struct Group {
  std::uint64_t epoch = 0;
  std::set<std::string> site_nodes;
  std::map<std::string, StandIn::Shard> shards;
  std::uint64_t journal_bytes = 0;
  std::optional<Nanos> move_after;
  group::proto::Version config;  // That all this is from.
};

// As in admin.proto's LocalCopy.
struct Prospect {
  std::string obstacle;
  bool is_handing_over = false;
  std::string why_not_unasked;
  std::optional<Nanos> due_in;
};

struct AbsentShard {
  std::string name;
  std::optional<ship::SenderStatus> shipping;  // If it has a stand-in.
  std::string obstacle;                        // Why it stalls the recovery point, if it does.
  std::string why_local_copy_is_not_current;
  Prospect handover;
  bool awaits_confirm = false;
};

class TakeoverLeader {
 public:
  // The references outlive it. `own` is this node's report. `on_key` gets each new value.
  TakeoverLeader(env::Env env, cut::Cuts& cuts, bandwidth::Client& pacing, const Group& group,
                 const mirror::proto::Report& own,
                 Callback<const std::string&, const mirror::ShardKey&> on_key);

  // Call when `own` has changed. No shard that it names has a stand-in when this returns.
  void on_reports();
  // Call when the group has changed. What it has waited for, and stood in for, still counts.
  void on_group();
  std::vector<AbsentShard> absent_shards() const;
  std::optional<Prospect> prospect_of(const std::string& shard) const;  // If it is absent.
  void order_handover(const std::string& shard);  // At its present seal, or not at all.

 private:
  struct Case {
    mirror::KeyState key;
    std::string key_problem;  // It cannot be read, and counts as absent.
    std::optional<Nanos> absent_since;
    Nanos reported_at = Nanos::min();  // When a node last began or ceased to answer for it.
    Nanos key_since{};
    Nanos ordered_until = Nanos::min();
    std::uint64_t highest_serial = 0;
    bool is_writing = false;
    bool is_undecided = false;  // Its stand-in began before the voters had decided its key's heir.
    bool is_checking_config = false;
    env::Revision config_suits{};  // The seal since which this node's was found late enough.
    std::string config_problem;
    std::unique_ptr<mirror::Collector> collector;
    std::unique_ptr<StandIn> stand_in;
    Lifetime lifetime;  // A reload may remove the shard.
  };

  struct Heard {
    mirror::proto::Report report;
    Nanos at{};
    std::optional<Nanos> probed_at;  // And it has not answered.
  };

  void on_report(wire::CallerId caller, mirror::proto::Report report);
  void gather_reports(bool is_said);  // Or else a node has gone without a word.
  void look_soon();
  void look();
  void on_keys(std::map<std::string, env::Entry> entries);
  void act(const std::string& shard, Case& absent);
  void check_config(const std::string& shard, Case& absent);
  void seal_if_fenced(const std::string& shard, Case& absent);
  void write(const std::string& shard, Case& absent, mirror::ShardKey next);
  std::string obstacle_of(const std::string& shard, const Case& absent) const;
  const wire::Owner& owner_of(const std::string& shard) const;

  // --- In takeover_leader_silence.cc
  void note_silences(const mirror::proto::Report& report, Nanos heard_at);
  std::optional<Nanos> silent_since(const Case& state) const;  // To all of its neighbours.
  bool is_silent_for_too_long(const Case& state) const;
  Nanos last_sign_of(const Case& absent) const;
  void probe_the_silent();

  // --- In takeover_leader_handovers.cc
  void hand_over();
  bool is_asked_for(const Case& absent) const;
  bool is_due(const Case& absent) const;
  std::optional<Nanos> due_in(const Case& absent) const;
  std::string own_obstacle_of(const std::string& shard) const;
  std::string companion_that_stays(const std::string& shard) const;  // Or the empty text.
  std::string obstacle_to_moving(const std::string& shard) const;

  env::Env env_;
  cut::Cuts& cuts_;
  bandwidth::Client& pacing_;
  const Group& group_;
  const mirror::proto::Report& own_;
  Callback<const std::string&, const mirror::ShardKey&> on_key_;
  std::map<wire::CallerId, Heard> reports_;
  Nanos own_at_{};
  std::set<std::uint64_t> orphans_;
  std::map<std::uint64_t, Nanos> silent_since_;  // By tail.
  Nanos probes_seen_at_{};
  std::map<std::string, Case> cases_;  // One for each shard.
  bool is_looking_ = false;
  bool has_news_ = false;
  Nanos eager_until_ = Nanos::min();
  Nanos handovers_seen_at_{};
  Nanos handovers_held_until_{};
  std::string etcd_problem_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Timer> handover_timer_ = env_.loop.timer([this] { hand_over(); });
  std::unique_ptr<env::Timer> probe_timer_ = env_.loop.timer([this] { probe_the_silent(); });
  wire::Callers<mirror::proto::Report> callers_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
