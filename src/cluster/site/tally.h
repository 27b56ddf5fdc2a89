// Decides what a standby site commits next. Does no I/O.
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
// One that was left behind also joins with the committed cut, if that has reached it since.
wire::SiteRecord next_record(
    wire::SiteRecord record, const Offers& offers,
    const std::function<bool()>& may_wait = [] { return true; });

// The same among the second copies of a promoted source, which has no order to leave a shard out.
// A copy that is away, or behind, is not waited for. But the cut is then a few short of the newest:
// if cuts have stopped because that shard's owner is lost, all must stay at the one that it has.
wire::SiteRecord next_record_of_second_copies(wire::SiteRecord record, const Offers& offers);

}  // namespace tidemark::site
