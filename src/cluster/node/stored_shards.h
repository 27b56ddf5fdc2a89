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

// Both block, and leave out a store that has never had a role or is damaged: that says so when it
// is opened. This one also leaves out what a disk's error hides.
StoredShards read_stored_shards(env::Disk& disk, const config::Node& self);
// This one fails instead. For a decision that a store could overturn once it can be read.
Result<StoredShards> read_every_stored_shard(env::Disk& disk, const config::Node& self);

}  // namespace tidemark::node
