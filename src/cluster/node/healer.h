// Orders the rebuilds of admin/rebuild_plan.h, while its node leads. The Mover carries them
// through. Each order is a swap in etcd, so two leaders cannot give different ones. Loop thread
// only.
#pragma once

#include "admin/rebuild_plan.h"
#include "group/roster_book.h"
#include "node/node.h"
#include "wire/register.h"

namespace tidemark::node {

class Healer {
 public:
  // The references outlive it.
  Healer(env::Env env, const config::Config& config, std::string site, const Node& node,
         group::RosterBook& book, std::function<void(const group::Roster&)> on_order);

  void look();  // Call it regularly.
  void describe(admin::proto::NodeStatus& status) const;

 private:
  using Rebuilds = std::vector<admin::Rebuild>;

  std::set<std::string> unheard_nodes() const;
  void on_stocks(group::Replies stocks);
  std::string hold_for(const std::set<std::string>& away, Nanos longest);
  std::map<std::string, Nanos> failed_joiners(const std::set<std::string>& away);
  void have_signed(Rebuilds rebuilds);
  void order(Rebuilds rebuilds);
  void end_look(const Rebuilds& rebuilds);

  env::Env env_;
  const config::Config& config_;
  std::string site_;
  const Node& node_;
  group::RosterBook& book_;
  std::function<void(const group::Roster&)> on_order_;
  std::vector<admin::proto::Absence> absences_;
  std::optional<Nanos> outage_since_;
  Nanos held_until_{};
  std::map<std::string, Nanos> failed_at_;  // By joiner.
  std::map<std::string, Bytes> undone_;     // By shard: the warrant of the last that was noted.
  bool is_looking_ = false;
  group::Lines to_all_{env_};
  group::Lines to_signers_{env_};
  wire::Register<group::Rosters> key_{env_.etcd, group::kRostersKey, group::kRostersFormat};
};

}  // namespace tidemark::node
