// Which copies a reload may move, by racks or by nodes. Does no I/O.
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

// Until the other site has rejoined, a second copy is all that backs its owner. So it may move only
// while that serves. `is_down` is true if this node knows that it does not.
using IsDown = std::function<bool(const std::string& shard, const std::string& owner)>;
Status check_second_copies(const config::Config& running, const config::Config& next,
                           const std::string& own_site, const wire::SiteRecord& record,
                           const IsDown& is_down);

// Notes each second copy that racks move in the source site.
void add_local_copies_given_up(const config::Config& running, const config::Config& next,
                               const wire::Epoch& epoch, group::proto::Changes& changes);

}  // namespace tidemark::node
