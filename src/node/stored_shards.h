// What the superblocks in a data folder say, read without opening or changing any store.
#pragma once

#include <map>

#include "config/config.h"
#include "env/disk.h"
#include "node/state.pb.h"
#include "store/superblock.pb.h"

namespace tidemark::node {

struct StoredShard {
  store::pb::Superblock superblock;
  proto::ShardState state;
};
using StoredShards = std::map<std::string, StoredShard>;

// Blocks. Leaves out a store that has never had a role, and one that cannot be read: that says so
// when it is opened.
StoredShards read_stored_shards(env::Disk& disk, const config::Node& self);

}  // namespace tidemark::node
