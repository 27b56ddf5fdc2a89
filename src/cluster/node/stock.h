// How much room a node has, and how much its copies take, for a plan of new copies.
#pragma once

#include "config/config.h"
#include "env/disk.h"
#include "group/group.pb.h"

namespace tidemark::node {

// Blocks. What cannot be measured is left out.
group::proto::Stock take_stock(env::Disk& disk, const config::Node& self,
                               const std::vector<config::Shard>& shards);

}  // namespace tidemark::node
