// Decides what a target site commits next. Does no I/O.
#pragma once

#include <functional>
#include <map>

#include "site/site.pb.h"
#include "wire/members.h"

namespace tidemark::site {

using Offers = std::map<wire::ShardId, const proto::Offer*>;

// `record`, advanced to the newest cut that all its members offer. If there is none yet, its floor
// rises past the cuts that some member can no longer offer, so the others may fold them.
//
// Other shards that offer that cut become members. One that has nearly caught up is waited for,
// but only for a few cuts: else it might always be a moment late. `may_wait` is asked only then.
wire::SiteRecord next_record(
    wire::SiteRecord record, const Offers& offers,
    const std::function<bool()>& may_wait = [] { return true; });

}  // namespace tidemark::site
