// Elects the site's leader through one etcd key, which the leader keeps rewriting. A node takes
// the key over when it has stood still for a while. Nothing that is safe depends on there being
// only one leader, so a leader that cannot reach etcd carries on until it hears of another.
#pragma once

#include <string>

#include "env/env.h"

namespace tidemark::site {

class Election {
 public:
  // `on_look`: it has read the key as a follower, at a pace that etcd bears from the whole site.
  Election(env::Env env, std::string node, std::size_t nodes_in_site,
           Callback<const std::string&> on_leader, Callback<> on_look);

  void set_site_size(std::size_t nodes);
  // The leader does not answer: look at the key now, and often.
  void suspect_leader();
  // Lets another node lead, if one can.
  void resign();
  // Before the process ends: frees the key, so that no other node has to wait out its silence.
  void leave(Callback<> done);

 private:
  void look_soon();
  void step();
  void read();
  void write();
  void learn(const std::string& leader);

  env::Env env_;
  std::string node_;
  Nanos calm_interval_{};
  Nanos watchful_interval_{};
  Callback<const std::string&> on_leader_;
  Callback<> on_look_;
  std::string leader_;
  env::Revision revision_{};
  std::optional<Nanos> changed_at_;  // When `revision_` was first seen.
  Nanos abstain_until_ = Nanos::min();
  bool is_suspicious_ = false;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::site
