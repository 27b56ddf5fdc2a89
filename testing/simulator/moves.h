// Changes of owner in random runs: ordered moves, lost hosts, and faults at each step of both.
#pragma once

#include "admin/move.h"
#include "simulator/mayhem.h"

namespace tidemark::simulator {

inline constexpr std::string_view kMoves = "moves";  // As a kind that a run is made to use.
inline constexpr std::string_view kFailoverFirst = "failover-first";

Nanos draw_move_after(fake::Random& random);  // Mostly the default, and never longer.
void fit_for_moves(Shape& shape, fake::Random& random);
std::span<const Strike> all_moves();
// A host of a healthy group is lost, nobody acts, and its shards must be served again in time.
Status survive_a_lost_host(Mayhem& m, Callback<> once_healthy = [] {});
// The standby is promoted, and nobody rejoins the other site.
Status fail_over(Mayhem& m);
// One handover at the promoted site. Without `with_faults` the group is healthy again after it.
void move_before_the_rejoin(Mayhem& m, bool with_faults);

// As `tidemark move`. `stopping` is what comes of stopping the engines.
Status run_move(Mayhem& m, admin::Desk& desk, const admin::MoveWish& wish,
                const Status& stopping = {});
Status carry_out(Mayhem& m, admin::Desk& desk, admin::MovePlan& plan, const Status& stopping = {});
Status move_all_home(Mayhem& m, Chore& chore);
// A handover that it forgets half way may be undone, which renames the databases once more.
void roll_etcd_back_to(Mayhem& m, const std::string& site, const fake::Etcd::Snapshot& old);
// Some handovers in a row, each once the last has settled.
void move_back_and_forth(Mayhem& m);

// A strike: an owner loses its site but not the standby, and is sent more than its journal holds.
void cut_an_owner_off(Mayhem& m);
// It dies, hangs or is cut off, for a while.
void ambush(Mayhem& m, const std::string& node);

// Watches the shards' keys, and keeps etcd's content from around each change for rolling it back.
class Ambush {
 public:
  explicit Ambush(Mayhem& m);

  // Until the faults heal, a step of a handover is often followed at once by a fault that is aimed
  // at it, or by one of these.
  void arm(std::vector<const Strike*> strikes);

 private:
  void on_key(const std::string& site, const std::string& shard, const mirror::ShardKey& key);
  void spring(const std::string& shard);
  void roll_back_etcd();

  Mayhem& m_;
  std::vector<const Strike*> strikes_;
  double chance_ = 0;
  std::map<std::string, mirror::ShardKey::State> states_;                // By shard.
  std::map<std::uint64_t, std::deque<fake::Etcd::Snapshot>> snapshots_;  // By epoch.
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
