// A node's part in `failover.rebuild_after`: it keeps a Lookout, runs the Healer while it leads,
// answers that, and tells the site when it stops on purpose. Without that setting it only answers.
// Loop thread only.
#pragma once

#include "node/healer.h"
#include "node/lookout.h"

namespace tidemark::node {

class Healing {
 public:
  // The references outlive it.
  Healing(env::Env env, const config::Config& config, const config::Node& self, const Node& node,
          group::RosterBook& book, std::function<void(const group::Roster&)> on_order);

  void follow_config();
  // As in group::Follower.
  void consult(const group::proto::Request& request, bool is_operator,
               Callback<group::proto::Reply> done);
  void announce_stop(Callback<> done);  // Perhaps at once. `done` may destroy it.
  void describe(admin::proto::NodeStatus& status) const;

 private:
  void tick();
  void mark_itself(bool is_stopped);
  void tell_the_site(Nanos deadline, Callback<> done);
  void measure(bool is_operator, group::proto::Reply reply, Callback<group::proto::Reply> done);

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  const Node& node_;
  group::RosterBook& book_;
  std::function<void(const group::Roster&)> on_order_;
  group::Rosters own_mark_;  // The book follows it only once it is stored.
  Lookout lookout_;
  std::optional<Healer> healer_;
  std::optional<group::Lines> lines_;
  std::size_t measurements_ = 0;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;  // Made when it is first needed.
};

}  // namespace tidemark::node
