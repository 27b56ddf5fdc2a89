// Where a source site serves each shard, and whether it could be handed over now. No I/O.
#pragma once

#include "status/site_status.h"

namespace tidemark::status {

struct Whereabouts {
  std::string node;  // Its owner.
  std::string home;
  std::string local_copy;  // Empty if it has none.
  std::set<std::string> databases;
  bool is_serving = false;  // All its volumes, as far as a handover goes.
  bool may_serve = false;   // Its node runs, but could not be asked.
  bool is_handing_over = false;
  // Why it could not be handed over now, or what its handover waits for. Empty if nothing.
  std::string obstacle;
  std::string obstacle_after_a_loss;  // Why the loss of its node would bring none all the same.

  const std::string& any_obstacle() const {
    return obstacle.empty() ? obstacle_after_a_loss : obstacle;
  }
  bool can_hand_over() const { return any_obstacle().empty() && !is_handing_over; }
  std::string describe_handover() const;
};

// By shard. Empty unless the site is the source, and answers.
std::map<std::string, Whereabouts> whereabouts_of(const config::Config& config,
                                                  const SiteStatus& status, const Answers& answers);

// What all who speak for a shard say of its local copy on `node`.
admin::proto::LocalCopy merge_local_copy(
    const std::string& node, const std::vector<const admin::proto::ShardStatus*>& voices);

// Those that a shard which takes writes refuses, since they wait for other shards to be renamed.
std::set<std::string> waiting_volumes(const config::Config& config,
                                      const admin::proto::ShardStatus& shard);

// Of the databases that the config has on one host of the first source, but two hosts serve now.
// Neither starts such a database. One that spans hosts from the outset is started by other means.
std::set<std::string> parted_volumes(const config::Config& config, const wire::Epoch& epoch);

// Those that have volumes on that node, all of which take writes.
std::set<std::string> databases_served_by(const config::Config& config,
                                          const admin::proto::NodeStatus& node);

}  // namespace tidemark::status
