// What a reload may do to homes, racks and the number of copies. Does no I/O.
#pragma once

#include <functional>

#include "base/result.h"
#include "config/config.h"
#include "group/group.pb.h"
#include "wire/common.pb.h"

namespace tidemark::node {

// These three take `next` with the seats that it is to have.
// Refuses a new home that has no copy of its shard.
Status check_homes(const config::Config& running, const config::Config& next);
// Notes each shard whose copies new racks leave in one.
void add_shared_racks(const config::Config& running, const config::Config& next,
                      group::proto::Changes& changes);
// Refuses to change the peers of a source node that is away, which cannot tell the new ones
// anything. `record` and `is_away` speak of `own_site`.
Status check_peers(const config::Config& running, const config::Config& next,
                   const std::string& own_site, const wire::SiteRecord& record,
                   const std::function<bool(const std::string& node)>& is_away);

// Until the other site has rejoined, a second copy is all that backs its owner. So it may be given
// up only while that serves. `is_down` is true if this node knows that it does not.
using IsDown = std::function<bool(const std::string& shard, const std::string& owner)>;
Status check_second_copies(const config::Config& running, const config::Config& next,
                           const std::string& own_site, const wire::SiteRecord& record,
                           const IsDown& is_down);

// Notes each second copy that the source site gives up.
void add_local_copies_given_up(const config::Config& running, const config::Config& next,
                               const wire::Epoch& epoch, group::proto::Changes& changes);

}  // namespace tidemark::node
