// What follows when a site has lost both disks and its etcd.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

// No disk, node or etcd knows of the last promotion any more.
bool has_forgotten_the_epoch(Cluster& cluster);
// Such a standby cannot say that it was never promoted. The operator does, if that is true.
void confirm_beside_an_emptied_site(Mayhem& m, const wire::Epoch& epoch,
                                    const admin::proto::ShardStatus& shard);

}  // namespace tidemark::simulator
