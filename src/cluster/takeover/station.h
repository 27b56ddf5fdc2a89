// One source node's part in surviving the loss of another: keeps its neighbours' tails,
// tells the leader what it sees, and is the takeover leader while it leads. Loop thread only, like
// all of mirror/.
#pragma once

#include "mirror/tail_keeper.h"
#include "site/continuity_keeper.h"
#include "takeover/succession.h"
#include "takeover/takeover_leader.h"

namespace tidemark::takeover {

class Station {
 public:
  // Fenced tails are kept in `data_dir`. `cuts` outlives this. `on_move` gets the epoch with an
  // owner that has been decided, in a turn of its own.
  Station(env::Env env, cut::Cuts& cuts, bandwidth::Client& pacing, std::string node,
          const std::string& data_dir, Group group, Callback<wire::Epoch> on_move);

  void set_leader(const std::string& leader);
  // Tells of a leader whose own shard is due to be sealed, which only its successor can do.
  void watch_leader(Callback<> on_silent) { on_silent_leader_ = std::move(on_silent); }
  // Whether this node answers for `shard`. Set it before the shard joins the cuts, and clear it
  // only after the shard has left them.
  void set_present(const std::string& shard, bool is_present);
  // Whether `shard` has found this node's disk to be old or empty.
  void set_lost(const std::string& shard, bool is_lost);
  void note_keeping_up() { keeper_.note_keeping_up(); }
  void note_key(const std::string& shard, const mirror::ShardKey& shard_key);
  void note_own_key(const std::string& shard, const mirror::ShardKey& shard_key);  // As its owner.
  void trust_etcd();  // The operator says that it has forgotten nothing of a node that is away.
  void take_operators_word();  // That no other node or site serves in its place.
  bool has_operators_word() const { return env_.clock.steady() < trusted_until_; }  // Of late.
  bool has_word_for_etcd() const { return env_.clock.steady() < etcd_trusted_until_; }
  void set_group(Group group);  // Of the same epoch.
  TakeoverLeader* takeover_leader() const {
    return takeover_leader_.get();
  }  // Null, except at the leader.
  const mirror::TailKeeper& keeper() const { return keeper_; }
  // Empty, except at the leader.
  std::vector<AbsentShard> absent_shards() const;

 private:
  void on_change();
  void send_report();
  void note_silences();
  void answer_probe();
  void check_leader();
  void note_owner(const std::string& shard, const mirror::ShardKey& shard_key);
  void spread(const wire::Epoch& later);
  void end_successions();

  env::Env env_;
  cut::Cuts& cuts_;
  bandwidth::Client& pacing_;
  std::string node_;
  Group group_;
  Callback<wire::Epoch> on_move_;
  Callback<> on_silent_leader_;
  std::unique_ptr<env::Timer> leader_timer_ = env_.loop.timer([this] { check_leader(); });
  Nanos trusted_until_ = Nanos::min();
  Nanos etcd_trusted_until_ = Nanos::min();
  std::map<std::string, Succession> successions_;  // By shard.
  std::set<std::string> present_;
  std::set<std::string> lost_;
  mirror::proto::Report report_;
  std::optional<site::Vouching> vouching_;
  mirror::TailKeeper keeper_;
  std::unique_ptr<TakeoverLeader> takeover_leader_;
  env::Dialer leader_;
  Lifetime news_;
};

}  // namespace tidemark::takeover
