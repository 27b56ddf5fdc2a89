// Decides what a target site commits next. Does no I/O.
#pragma once

#include <map>
#include <string>

#include "site/site.pb.h"

namespace tidemark::site {

// `record`, advanced to the newest cut that all `members` shards offer. If there is none yet, its
// floor rises past the cuts that some shard can no longer offer, so the others may fold them.
wire::SiteRecord next_record(wire::SiteRecord record, std::size_t members,
                             const std::map<std::string, const proto::Offer*>& offers);

}  // namespace tidemark::site
