// What a source shard's backlog adds to its status.
#pragma once

#include "ship/outbox.h"
#include "status/admin.pb.h"

namespace tidemark::source {

void describe_backlog(const ship::Outbox& outbox, admin::proto::ShardStatus& status);

}  // namespace tidemark::source
