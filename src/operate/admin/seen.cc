#include "admin/seen.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::admin {

proto::Request planned_in(const wire::Epoch& epoch) {
  proto::Request order;
  order.mutable_seen()->set_epoch(epoch.number());
  order.mutable_seen()->set_ballot(epoch.ballot());
  return order;
}

Status check_as_seen(const proto::Request& order, const proto::NodeStatus& now) {
  const proto::Seen& seen = order.seen();
  if (seen.epoch() == 0 || !rule_holds("obey-only-as-planned")) return {};
  const wire::Epoch& epoch = now.record().epoch();
  if (std::pair(epoch.number(), epoch.ballot()) > std::pair(seen.epoch(), seen.ballot())) {
    return fail("{}", kRolesHaveChanged);
  }
  const bool ends_stops = order.has_quiesce() && !order.quiesce();
  auto is_unseen = [&](std::uint64_t stop) { return std::ranges::count(seen.stops(), stop) == 0; };
  for (const proto::ShardStatus& shard : now.shards()) {
    if (shard.is_absent()) continue;
    for (const std::string& volume : shard.withheld_volumes()) {
      const auto life = seen.lives().find(volume);
      if (life == seen.lives().end()) continue;
      if (life->second != (shard.lives().contains(volume) ? shard.lives().at(volume) : "")) {
        return fail("volume {} has changed since this command began: run it again", volume);
      }
    }
    if (ends_stops && std::ranges::any_of(shard.stops(), is_unseen)) {
      return fail(
          "another switchover has stopped the writes of {} since this command began. To cancel "
          "that one, run `tidemark switchover --cancel`",
          shard.name());
    }
  }
  return {};
}

}  // namespace tidemark::admin
