#include "node/rack_changes.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "group/placement.h"
#include "wire/record.h"

namespace tidemark::node {
namespace {

bool has_racks(const config::Config& config, const std::string& site) {
  return std::ranges::any_of(config.nodes, [&](const auto& entry) {
    return entry.second.site == site && !entry.second.rack.empty();
  });
}

bool changes_a_rack(const config::Config& running, const config::Config& next,
                    const std::string& site) {
  return std::ranges::any_of(running.nodes_of(site), [&](const std::string& node) {
    return next.nodes.contains(node) && next.nodes.at(node).rack != running.nodes.at(node).rack;
  });
}

struct MovedCopy {
  const config::Shard* shard;
  std::string node;  // It stays in the group.
};

std::vector<MovedCopy> copies_moved_in(const std::string& site, const config::Config& running,
                                       const config::Config& next) {
  std::vector<MovedCopy> moved;
  for (const auto& [name, shard] : running.shards) {
    for (const std::string& node : running.copies_of(shard, site)) {
      if (next.shards.contains(name) && next.nodes.contains(node) &&
          !next.has_copy_on(name, next.nodes.at(node))) {
        moved.push_back({&shard, node});
      }
    }
  }
  return moved;
}

}  // namespace

Status check_homes(const config::Config& running, const config::Config& next) {
  for (const auto& [name, shard] : next.shards) {
    for (const auto& [site, home] : shard.home) {
      const auto old = running.shards.find(name);
      if (old == running.shards.end() || old->second.home.at(site) == home ||
          next.has_copy_on(name, next.nodes.at(home))) {
        continue;
      }
      return fail(
          "{0} has no copy of shard {1}, and a reload moves none: keep its home on {2} for now, "
          "and run `tidemark move {1} --site {3} --to {0}` first",
          home, name, fmt::join(next.copies_of(shard, site), " or "), site);
    }
  }
  return {};
}

void add_shared_racks(const config::Config& running, const config::Config& next,
                      group::proto::Changes& changes) {
  for (const auto& [site, unused] : next.sites) {
    if (!changes_a_rack(running, next, site)) continue;
    for (const auto& [name, shard] : next.shards) {
      const std::vector<std::string>& members = config::seats_of(shard, site).members;
      if (members.size() < 2) continue;
      const std::string& rack = next.nodes.at(members.front()).rack;
      if (rack.empty() || rack != next.nodes.at(members.back()).rack) continue;
      changes.add_changes(
          fmt::format("leave both copies of {} in rack {} of {}, until `tidemark move` parts them",
                      name, rack, site));
    }
  }
}

Status check_peers(const config::Config& running, const config::Config& next,
                   const std::string& own_site, const wire::SiteRecord& record,
                   const std::function<bool(const std::string& node)>& is_away) {
  const wire::Epoch& epoch = record.epoch();
  const std::string& source = epoch.source_site();
  if (own_site != source) return {};
  for (const auto& [name, shard] : running.shards) {
    const group::Placement now(running, epoch, shard);
    if (!next.shards.contains(name) || !next.nodes.contains(now.owner()) || !is_away(now.owner()))
      continue;
    const std::vector<std::string> coming =
        group::peers_of(next, next.shards.at(name), now.owner());
    std::vector<std::string> staying = now.peers();
    std::erase_if(staying, [&](const std::string& peer) { return !next.nodes.contains(peer); });
    const bool keeps_none =
        !staying.empty() && std::ranges::find_first_of(coming, staying) == coming.end();
    if (keeps_none || (changes_a_rack(running, next, source) && coming != now.peers())) {
      return fail(
          "{} is away, and this would replace the nodes that know how far its disk had come: "
          "start it first",
          now.owner());
    }
  }
  return {};
}

Status check_second_copies(const config::Config& running, const config::Config& next,
                           const std::string& own_site, const wire::SiteRecord& record,
                           const IsDown& is_down) {
  if (!wire::feeds_second_copies(record, own_site)) return {};
  for (const auto& [shard, node] : copies_moved_in(own_site, running, next)) {
    const std::string owner = group::Placement(running, record.epoch(), *shard).owner();
    if (node == owner || !is_down(shard->name, owner)) continue;
    return fail(
        "this would give up the copy of {} on {}, which may be the only one while {} does not "
        "serve it: start that node, or run `tidemark restore`, first",
        shard->name, node, owner);
  }
  return {};
}

void add_local_copies_given_up(const config::Config& running, const config::Config& next,
                               const wire::Epoch& epoch, group::proto::Changes& changes) {
  const std::string& site = epoch.source_site();
  const bool may_have_left_any =
      epoch.number() > 1 && (has_racks(running, site) || has_racks(next, site));
  if (running.source_copies == 1 && !may_have_left_any) return;
  for (const auto& [shard, node] : copies_moved_in(site, running, next)) {
    changes.add_removals(fmt::format("give up the copy of {} on {}", shard->name, node));
  }
}

}  // namespace tidemark::node
