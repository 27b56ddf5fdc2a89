// What a reload that changes racks may move. Does no I/O.
#pragma once

#include <functional>

#include "base/result.h"
#include "config/config.h"
#include "group/group.pb.h"
#include "wire/common.pb.h"

namespace tidemark::node {

// Refuses racks that would take a shard from its owner, move a copy that the group cannot make
// again, or change the peers of a source node that is away, which cannot tell the new ones
// anything.
// `record` and `is_away` speak of `own_site`.
Status check_racks(const config::Config& running, const config::Config& next,
                   const std::string& own_site, const wire::SiteRecord& record,
                   const std::function<bool(const std::string& node)>& is_away);

// Notes each second copy that racks move in the source site.
void add_local_copies_given_up(const config::Config& running, const config::Config& next,
                               const wire::Epoch& epoch, group::proto::Changes& changes);

}  // namespace tidemark::node
