// The earliest config under which a shard's cuts may be shipped. It is the last that gave one of
// its databases a volume elsewhere, of which an earlier config's hello would not tell the standby.
//
// Invariant: that volume's shard raises it before it serves the volume. A stand-in reads it after
// the seal.
#pragma once

#include "group/edition.h"

namespace tidemark::group {

void raise_needed_config(env::Etcd& etcd, const std::string& shard, const proto::Version& version,
                         Callback<Status> done);
// Fails if `own` is too early, and if etcd does.
void check_needed_config(env::Etcd& etcd, const std::string& shard, const proto::Version& own,
                         Callback<Status> done);

}  // namespace tidemark::group
