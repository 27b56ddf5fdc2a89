#include "admin/rebuild_plan.h"

#include <algorithm>

#include "admin/placer.h"
#include "base/rules.h"
#include "group/marks.h"
#include "group/placement.h"
#include "group/racks.h"
#include "group/rebuilds.h"

namespace tidemark::admin {
namespace {

class Planner {
 public:
  Planner(const config::Config& config, const SiteFacts& facts)
      : config_(config), facts_(facts), placer_(config, facts.site, epoch(), facts.stocks) {
    for (const auto& [node, reply] : facts.stocks) {
      if (reply.stock().has_free_bytes() &&
          !group::is_marked(facts.rosters, node, group::Mark::DRAINED)) {
        takers_.insert(node);
      }
    }
    for (const auto& [name, shard] : config.shards) {
      if (const auto move = group::move_under_way(shard, facts.site)) busy_.insert(move->joiner());
    }
  }

  std::vector<Rebuild> plan() {
    for (const Party& party : placer_.parties()) {
      for (const std::string& member : party.members) {
        if (is_away(member)) plan_copy(party, member);
      }
      if (std::ranges::any_of(party.members, [this](auto& one) { return is_away(one); })) continue;
      for (const std::string& shard : party.shards) plan_voter(party, config_.shards.at(shard));
    }
    return std::move(rebuilds_);
  }

 private:
  const wire::Epoch& epoch() const { return facts_.record.epoch(); }
  Nanos delay() const { return config_.failover.rebuild_after.value_or(Nanos::max()); }
  bool is_away(const std::string& node) const { return facts_.away.contains(node); }
  bool is_moving(const std::string& shard) const {
    return !config::seats_of(config_.shards.at(shard), facts_.site).extra.empty();
  }

  Rebuild& add(const std::string& node, const std::set<std::string>& shards,
               const std::string& witness) {
    Rebuild& rebuild = rebuilds_.emplace_back();
    rebuild.absence.set_node(node);
    rebuild.absence.mutable_shards()->Assign(shards.begin(), shards.end());
    rebuild.witness = witness;
    return rebuild;
  }

  // Otherwise its absence says why not. `obstacle` may be empty.
  bool is_due(Rebuild& rebuild, const std::string& obstacle) const {
    proto::Absence& absence = rebuild.absence;
    const bool was_stopped = group::is_marked(facts_.rosters, absence.node(), group::Mark::STOPPED);
    if (was_stopped && rule_holds("a-planned-stop-heals-nothing")) {
      absence.set_obstacle("it was stopped on purpose");
    } else if (!facts_.hold.empty() || !obstacle.empty()) {
      absence.set_obstacle(facts_.hold.empty() ? obstacle : facts_.hold);
    } else if (!facts_.stocks.contains(rebuild.witness)) {
      absence.set_obstacle(rebuild.witness + " does not answer either");
    } else {
      const auto& missed = facts_.stocks.at(rebuild.witness).stock().missed_for_ns();
      const Nanos so_far{missed.contains(absence.node()) ? missed.at(absence.node()) : 0};
      if (so_far >= delay()) return true;
      absence.set_due_in_ns((delay() - std::max(so_far, 0ns)).count());
    }
    return false;
  }

  void plan_copy(const Party& party, const std::string& absent) {
    if (party.under_way && party.under_way->leaver() == absent &&
        !is_away(party.under_way->joiner())) {
      return;
    }
    const bool is_first = party.members.front() == absent;
    Rebuild& rebuild =
        add(absent, party.shards, is_first ? party.members.back() : party.members.front());
    std::string obstacle;
    if (std::ranges::any_of(party.shards, [this](auto& shard) { return is_moving(shard); })) {
      obstacle = "a move of a copy has yet to end";
    } else if (is_first && epoch().source_site() == facts_.site) {
      obstacle = "no handover has taken them from it";
    }
    if (!is_due(rebuild, obstacle)) return;
    const auto joiner = choose_joiner(party, rebuild.witness);
    if (!joiner) return rebuild.absence.set_obstacle(joiner.error().message);
    busy_.insert(*joiner);
    placer_.note_copy(party, absent, *joiner);
    for (const std::string& shard : party.shards) {
      rebuild.drafts.push_back(
          group::draft_rebuild(config_, epoch(), config_.shards.at(shard), absent, *joiner));
    }
  }

  // A node is filled from one place at a time. The third voter, and its rack, are best left out.
  Result<std::string> choose_joiner(const Party& party, const std::string& stayer) const {
    const std::string third = group::third_voter_in(
        config_, epoch(), config_.shards.at(*party.shards.begin()), facts_.site);
    auto rank = [&](const std::string& node) -> std::int64_t {
      const auto failed = facts_.failed_joiners.find(node);
      if (failed != facts_.failed_joiners.end()) return (Nanos::max() - failed->second).count();
      const bool costs_a_voter = node == third || group::share_a_rack(config_, node, third);
      return (costs_a_voter ? 2 : 0) + (busy_.contains(node) ? 1 : 0);
    };
    auto joiner = placer_.choose(party, takers_, stayer, rank);
    TRY(joiner);
    if (busy_.contains(*joiner)) return fail("{} is taking another copy first", *joiner);
    const auto failed = facts_.failed_joiners.find(*joiner);
    if (failed == facts_.failed_joiners.end() || failed->second >= delay()) return joiner;
    return fail("a rebuild on {} was undone a short while ago: see the leader's log", *joiner);
  }

  void plan_voter(const Party& party, const config::Shard& shard) {
    const std::string third = group::third_voter_in(config_, epoch(), shard, facts_.site);
    if (!is_away(third)) return plan_better_voter(party, shard, third);
    Rebuild& rebuild = add(third, {shard.name}, party.members.front());
    rebuild.absence.set_is_only_a_voter(true);
    if (!is_due(rebuild, is_moving(shard.name) ? "a move of a copy has yet to end" : "")) return;
    const auto successor = choose_voter(party, shard);
    if (!successor) return rebuild.absence.set_obstacle("no other node could vote: add one");
    rebuild.drafts.push_back(group::draft_rebuild(config_, epoch(), shard, third, *successor));
  }

  void plan_better_voter(const Party& party, const config::Shard& shard, const std::string& third) {
    if (!group::has_misplaced_voter(config_, epoch(), shard, facts_.site)) return;
    const auto successor = choose_voter(party, shard);
    if (!successor || group::copies_beside(config_, shard, *successor) >=
                          group::copies_beside(config_, shard, third)) {
      return;
    }
    Rebuild& rebuild = add(third, {shard.name}, party.members.front());
    rebuild.absence.set_is_only_a_voter(true);
    rebuild.drafts.push_back(group::draft_rebuild(config_, epoch(), shard, third, *successor));
  }

  std::optional<std::string> choose_voter(const Party& party, const config::Shard& shard) const {
    std::vector<std::string> nodes = config_.neighbours_of(party.members.front());
    std::erase_if(nodes, [&](const std::string& node) {
      return !takers_.contains(node) || std::ranges::count(party.members, node) > 0;
    });
    if (nodes.empty()) return std::nullopt;
    return std::ranges::min(nodes, {}, [&](const std::string& node) {
      return group::copies_beside(config_, shard, node);
    });
  }

  const config::Config& config_;
  const SiteFacts& facts_;
  Placer placer_;
  std::set<std::string> takers_;
  std::set<std::string> busy_;
  std::vector<Rebuild> rebuilds_;
};

}  // namespace

// One that is away and holds nothing, as after its rebuild, is no part of the site.
std::string why_too_many_are_away(const config::Config& config, const std::string& site,
                                  const std::set<std::string>& away) {
  const std::size_t holders = std::ranges::count_if(
      away, [&](const auto& node) { return group::holds_a_copy(config, node); });
  const std::size_t in_all = config.nodes_of(site).size() - away.size() + holders;
  if (holders < 2 || 4 * holders < in_all || !rule_holds("no-healing-in-a-wide-outage")) return "";
  return fmt::format("{} of {} nodes are away, which is a quarter or more", holders, in_all);
}

std::vector<Rebuild> plan_rebuilds(const config::Config& config, const SiteFacts& facts) {
  if (!group::keeps_two_copies(config, facts.record, facts.site)) return {};
  return Planner(config, facts).plan();
}

}  // namespace tidemark::admin
