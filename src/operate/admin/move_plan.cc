// Which shards a move's names stand for, and where each can go.
#include <algorithm>

#include "admin/move.h"
#include "config/quantity.h"
#include "group/companions.h"
#include "status/orders.h"
#include "status/whereabouts.h"
#include "wire/owners.h"

namespace tidemark::admin {
namespace {

using Places = std::map<std::string, status::Whereabouts>;

std::set<std::string> shards_where(const Places& places, const auto& holds) {
  std::set<std::string> shards;
  for (const auto& [shard, place] : places) {
    if (holds(place)) shards.insert(shard);
  }
  return shards;
}

// With --home, a node gets its own shards back. If it has them all, its guests leave.
std::set<std::string> shards_of(const Places& places, const std::string& node, bool is_homeward) {
  std::set<std::string> away = shards_where(places, [&](const status::Whereabouts& place) {
    return place.home == node && place.node != node;
  });
  if (is_homeward && !away.empty()) return away;
  return shards_where(places, [&](const status::Whereabouts& place) { return place.node == node; });
}

Result<std::set<std::string>> shards_named(const std::vector<std::string>& nodes,
                                           const Places& places, const MoveWish& wish) {
  std::set<std::string> shards;
  for (const std::string& name : wish.names) {
    if (places.contains(name)) {
      shards.insert(name);
    } else if (std::ranges::count(nodes, name) > 0) {
      shards.merge(shards_of(places, name, wish.is_homeward));
    } else {
      auto found =
          shards_where(places, [&](auto& place) { return place.databases.contains(name); });
      if (found.empty()) {
        return fail("the site has no shard, node or database {}", config::quote(name));
      }
      shards.merge(found);
    }
  }
  return shards;
}

Status check_site(const config::Config& config, const status::SiteStatus& status) {
  if (status.state == status::State::kUnreachable) {
    return fail("no node of site {} answers{}", status.site, causes_of(status));
  }
  if (status.role != wire::Role::kSource) {
    return fail("site {} is not the source, so it serves nothing", status.site);
  }
  if (!status.local_copies.empty()) return {};
  if (config.source_copies == 1) {
    return fail(
        "a shard moves to its local copy, and this group keeps none: set "
        "replication.source_copies = 2, and run `tidemark reload`");
  }
  return fail("site {} keeps no local copies, as {}", status.site,
              config.replicate ? "it has only one node" : "replication is off");
}

}  // namespace

Result<MovePlan> plan_move(Desk& desk, const std::string& site, const MoveWish& wish) {
  const config::Config& config = desk.config();
  const std::vector<std::string> nodes = config.nodes_of(site);
  if (!wish.to.empty() && std::ranges::count(nodes, wish.to) == 0) {
    return fail("site {} has no node {}", site, config::quote(wish.to));
  }
  const status::Answers answers = desk.ask(site);
  const status::SiteStatus status = summarize(config, site, answers);
  TRY(check_site(config, status));
  const Places places = whereabouts_of(config, status, answers);
  const auto named = shards_named(nodes, places, wish);
  TRY(named);
  std::set<std::string> shards;
  for (const std::string& shard : *named) {
    shards.merge(group::companions_of(config, status.epoch, config.shards.at(shard)));
  }

  MovePlan plan{site, status.epoch.number()};
  for (const std::string& shard : shards) {
    const status::Whereabouts& place = places.at(shard);
    const std::string& to = wish.is_homeward  ? place.home
                            : wish.to.empty() ? place.local_copy
                                              : wish.to;
    if (to != place.node && to != place.local_copy) {
      return fail("{} holds no copy of shard {}, which can move only between {} and {}", to, shard,
                  place.node, place.local_copy);
    }
    const std::uint64_t number = wire::owner_number(status.epoch, shard);
    plan.moves.push_back(
        {shard, place.node, to, to == place.node ? number : number + 1, place.databases});
  }
  return plan;
}

}  // namespace tidemark::admin
