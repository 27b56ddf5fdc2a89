// Which shards a move's names stand for, and where each can go.
#include <algorithm>

#include "admin/drain_marks.h"
#include "admin/move.h"
#include "config/quantity.h"
#include "group/companions.h"
#include "group/rosters.h"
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

// At a standby: a copy that is not in step, or else one in the rack that it goes to, or the home's.
std::string choose_leaver(const config::Config& config, const config::Shard& shard,
                          const std::string& to, const status::Answers& answers) {
  return std::ranges::max(config.copies_of(shard, config.nodes.at(to).site), {}, [&](auto& node) {
    auto holds_a_cut = [&](const proto::ShardStatus& copy) {
      return copy.name() == shard.name && copy.image_cut() != 0 &&
             copy.phase() == proto::ShardStatus::RECEIVING;
    };
    const auto answer = answers.nodes.find(node);
    const std::string& rack = config.nodes.at(node).rack;
    return std::pair(
        answer == answers.nodes.end() || std::ranges::none_of(answer->second.shards(), holds_a_cut),
        !rack.empty() && rack == config.nodes.at(to).rack);
  });
}

// Adds the move of the shard's copy on `from` to `to`, unless it has one there.
Status add_copy(const config::Config& config, const config::Shard& shard, const std::string& from,
                const std::string& to, const status::Answers& answers, MovePlan& plan) {
  if (const auto under_way = group::move_under_way(shard, plan.site)) {
    if (under_way->joiner() == to) {
      plan.copies.push_back({shard.name, under_way->leaver(), to});
      return {};
    }
    return fail("the copy of shard {} on {} is moving to {}: let that end, or --cancel it",
                shard.name, under_way->leaver(), under_way->joiner());
  }
  const std::vector<std::string> members = config.copies_of(shard, plan.site);
  if (std::ranges::count(members, to) > 0) {
    if (std::ranges::count(members, from) == 0 || from == to) return {};
    return fail("{} has the other copy of shard {}", to, shard.name);
  }
  if (std::ranges::count(members, from) == 0) {
    return fail("{} holds no copy of shard {}", from, shard.name);
  }
  if (drained_nodes_in(answers).contains(to)) {
    return fail("{0} is drained: run `tidemark drain {0} --undo` first", to);
  }
  TRY(check_copies_can_move(config, plan.site, answers));
  plan.copies.push_back({shard.name, from, to});
  return {};
}

// There a node stands for all its copies.
Result<MovePlan> plan_at_standby(const config::Config& config, const MoveWish& wish,
                                 const status::Answers& answers, MovePlan plan) {
  if (wish.to.empty()) {
    return fail("site {} is not the source, so it serves nothing: say where a copy goes, with --to",
                plan.site);
  }
  std::map<std::string, std::string> leavers;  // By shard.
  for (const std::string& name : wish.names) {
    const bool is_node =
        !config.shards.contains(name) && std::ranges::count(config.nodes_of(plan.site), name) > 0;
    bool is_known = is_node;
    for (const auto& [shard_name, shard] : config.shards) {
      const std::vector<std::string> members = config.copies_of(shard, plan.site);
      const bool is_named = is_node                        ? std::ranges::count(members, name) > 0
                            : config.shards.contains(name) ? name == shard_name
                                                           : databases_of(shard).contains(name);
      if (!is_named) continue;
      is_known = true;
      const bool is_there = std::ranges::count(members, wish.to) > 0;
      const std::string from = is_node              ? name
                               : !wish.from.empty() ? wish.from
                               : is_there           ? ""
                                          : choose_leaver(config, shard, wish.to, answers);
      for (const std::string& kin : neighbouring_kin(config, shard, plan.site)) {
        leavers.emplace(kin, from);
      }
    }
    if (!is_known) return fail("the site has no shard, node or database {}", config::quote(name));
  }
  for (const auto& [shard, from] : leavers) {
    TRY(add_copy(config, config.shards.at(shard), from, wish.to, answers, plan));
  }
  return plan;
}

MovePlan plan_cancellation(const config::Config& config, const MoveWish& wish, MovePlan plan) {
  plan.cancels = true;
  std::set<std::string> shards;
  for (const auto& [name, shard] : config.shards) {
    const auto move = group::move_under_way(shard, plan.site);
    auto is_named = [&](const std::string& word) {
      return word == name || word == move->leaver() || word == move->joiner() ||
             databases_of(shard).contains(word);
    };
    if (move && std::ranges::any_of(wish.names, is_named)) {
      shards.merge(neighbouring_kin(config, shard, plan.site));
    }
  }
  for (const std::string& shard : shards) {
    const auto move = group::move_under_way(config.shards.at(shard), plan.site);
    if (move) plan.copies.push_back({shard, move->leaver(), move->joiner()});
  }
  return plan;
}

}  // namespace

std::set<std::string> databases_of(const config::Shard& shard) {
  std::set<std::string> databases;
  for (const config::Volume& volume : shard.volumes) databases.insert(volume.database);
  return databases;
}

Status check_site_can_move(const config::Config& config, const status::SiteStatus& status) {
  if (status.state == status::State::kUnreachable) {
    return fail("no node of site {} answers{}", status.site, causes_of(status));
  }
  if (status.role == wire::Role::kDeposed) {
    return fail("site {} is not the source, so it serves nothing, and has not rejoined",
                status.site);
  }
  if (status.role == wire::Role::kStandby || !status.local_copies.empty()) return {};
  if (config.source_copies == 1) {
    return fail(
        "a shard moves to its local copy, and this group keeps none: set "
        "replication.source_copies = 2, and run `tidemark reload`");
  }
  return fail("site {} keeps no local copies, as {}", status.site,
              config.replicate ? "it has only one node" : "replication is off");
}

Result<MovePlan> plan_move(Desk& desk, const std::string& site, const MoveWish& wish) {
  const config::Config& config = desk.config();
  const std::vector<std::string> nodes = config.nodes_of(site);
  for (const std::string& node : {wish.to, wish.from}) {
    if (node.empty() || std::ranges::count(nodes, node) > 0) continue;
    return fail("site {} has no node {}", site, config::quote(node));
  }
  const status::Answers answers = desk.ask(site);
  const status::SiteStatus status = summarize(config, site, answers);
  MovePlan plan{site, status.epoch.number()};
  if (wish.cancels && !answers.nodes.empty()) return plan_cancellation(config, wish, plan);
  TRY(check_site_can_move(config, status));
  if (status.role == wire::Role::kStandby) return plan_at_standby(config, wish, answers, plan);
  const Places places = whereabouts_of(config, status, answers);
  const auto named = shards_named(nodes, places, wish);
  TRY(named);
  std::set<std::string> shards;
  for (const std::string& shard : *named) {
    shards.merge(group::companions_of(config, status.epoch, config.shards.at(shard)));
  }

  for (const std::string& shard : shards) {
    const status::Whereabouts& place = places.at(shard);
    const std::string& to = wish.is_homeward  ? place.home
                            : wish.to.empty() ? place.local_copy
                                              : wish.to;
    const bool is_of_the_copy = !wish.from.empty() && wish.from != place.node;
    if (is_of_the_copy || (to != place.node && to != place.local_copy)) {
      TRY(add_copy(config, config.shards.at(shard), is_of_the_copy ? wish.from : place.local_copy,
                   to, answers, plan));
    }
    if (is_of_the_copy) continue;
    const std::uint64_t number = wire::owner_number(status.epoch, shard);
    plan.moves.push_back(
        {shard, place.node, to, to == place.node ? number : number + 1, place.databases});
  }
  return plan;
}

}  // namespace tidemark::admin
