// What a node checks of a config before it runs on it. Those that take a disk block.
#pragma once

#include <set>

#include "config/config.h"
#include "env/disk.h"
#include "group/group.pb.h"
#include "status/admin.pb.h"

namespace tidemark::node {

// Refuses a config that adds, drops or resizes a volume of the shards that the node's disk holds.
// Gives the shards that are at home on the node and not on its disk.
Result<std::vector<std::string>> check_last_volumes(env::Disk& disk, const config::Config& config,
                                                    const config::Node& self);

// The volumes that the node has had, that belong in their shard's folder, and are not there.
std::set<std::string> find_missing_files(env::Disk& disk, const config::Config& config,
                                         const config::Node& self);

// Refuses a step from `running` that would take a shard from its data, or a volume from its file
// or its clients. A node that was away takes many changes in one step, so little else is refused.
Status check_harmless(const config::Config& running, const config::Config& next,
                      const std::string& node, const admin::proto::NodeStatus& status,
                      bool is_accepted);

// Notes each copy in the standby site that `next` no longer has.
void add_copies_given_up(const config::Config& running, const config::Config& next,
                         const wire::SiteRecord& record, group::proto::Changes& changes);

// Notes each node that is to give a file or device back to the operator.
void add_adopters(const config::Config& running, const config::Config& next,
                  group::proto::Changes& changes);

// Notes each source node that is to serve a new volume under the name of one that `held` has as
// removed. Nothing but its answer shows that it has heard of the removal.
void add_hosts_of_namesakes(const config::Config& running, const config::Config& next,
                            const group::proto::Edition& held, const wire::Epoch& epoch,
                            group::proto::Changes& changes);

// The volumes of `running` whose names `next` has given to later ones, in any shard. All of them if
// `next` lacks the node, which then hears of no later config.
std::set<std::string> superseded_volumes(const config::Config& running, const config::Config& next,
                                         const std::string& node);

// For a node that receives: refuses to adopt a file whose data it would overwrite.
Status check_new_files(env::Disk& disk, const config::Config& running, const config::Config& next,
                       const std::string& node);

// Makes the files of new and grown volumes. One that cannot be had would stop its whole shard.
Status make_room(env::Disk& disk, const config::Config& running, const config::Config& next,
                 const std::string& node, bool is_dry_run);

// Blocks. For the rest of an epoch, both sites hold a removed shard's writes against any other disk
// that would serve under its name.
Status check_returning_shards(env::Disk& disk, const config::Config& running,
                              const config::Config& next, const group::proto::Edition& held,
                              const wire::Epoch& epoch, const std::string& node);

}  // namespace tidemark::node
