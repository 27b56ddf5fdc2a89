// What a reload says and checks when it gives nodes of the source site local copies, or
// gives those new volumes.
#pragma once

#include "base/result.h"
#include "config/config.h"
#include "env/disk.h"
#include "group/group.pb.h"
#include "wire/common.pb.h"

namespace tidemark::node {

// The disk that new ones may take, or that those which are given up go on taking. And the nodes
// that must answer, as they may have a new volume's data.
void add_local_copies(const config::Config& running, const config::Config& next,
                      const wire::Epoch& epoch, group::proto::Changes& changes);

// Refuses new ones on `node` whose journals would not fit, or that would overwrite data in an
// adopted file. Refuses a new volume whose data is on `node` while another serves its shard.
// Blocks.
Status check_new_local_copies(env::Disk& disk, const config::Config& running,
                              const config::Config& next, const wire::Epoch& epoch,
                              const std::string& node);

}  // namespace tidemark::node
