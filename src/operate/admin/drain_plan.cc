// Where the shards and copies of some nodes go, so that those can be removed.
#include <algorithm>

#include "admin/move.h"
#include "config/quantity.h"
#include "group/placement.h"
#include "group/rosters.h"
#include "status/whereabouts.h"
#include "wire/owners.h"

namespace tidemark::admin {
namespace {

// Shards that go everywhere together.
struct Party {
  std::set<std::string> shards;
  std::vector<std::string> members;  // At a source, the owner is the first.
  std::uint64_t bytes = 0;
  std::optional<group::Roster> under_way;
};

class Planner {
 public:
  Planner(const config::Config& config, const std::set<std::string>& drained,
          const status::SiteStatus& status, const status::Answers& answers)
      : config_(config),
        drained_(drained),
        status_(status),
        answers_(answers),
        plan_{status.site, status.epoch.number()} {}

  Result<MovePlan> plan() {
    std::vector<Party> parties = find_parties();
    std::ranges::stable_sort(parties, std::greater{}, &Party::bytes);
    for (Party& party : parties) {
      const bool is_touched = std::ranges::any_of(party.members, is_drained());
      if (party.under_way && drained_.contains(party.under_way->joiner())) {
        return fail("shard {} is moving to {}: let that end, or `tidemark move --cancel` it",
                    *party.shards.begin(), party.under_way->joiner());
      }
      if (is_touched) TRY(is_source() ? plan_at_source(party) : plan_at_standby(party));
    }
    return plan_;
  }

 private:
  bool is_source() const { return status_.role == wire::Role::kSource; }
  std::function<bool(const std::string&)> is_drained() const {
    return [this](const std::string& node) { return drained_.contains(node); };
  }

  std::vector<Party> find_parties() {
    std::vector<Party> parties;
    std::set<std::string> seen;
    for (const auto& [name, shard] : config_.shards) {
      if (seen.contains(name)) continue;
      Party& party = parties.emplace_back(neighbouring_kin(config_, shard, plan_.site));
      party.under_way = group::move_under_way(shard, plan_.site);
      party.members = config_.copies_of(shard, plan_.site);
      if (party.under_way) {
        party.members.assign(party.under_way->members().begin(), party.under_way->members().end());
      }
      if (is_source()) {
        const std::string& owner = owner_of(name);
        std::erase_if(party.shards, [&](const auto& other) { return owner_of(other) != owner; });
        std::ranges::stable_partition(party.members, [&](auto& node) { return node == owner; });
      }
      for (const std::string& one : party.shards) {
        seen.insert(one);
        for (const config::Volume& volume : config_.shards.at(one).volumes) {
          party.bytes += volume.size;
        }
      }
      for (const std::string& node : party.members) held_[node] += party.bytes;
      served_[party.members.front()] += party.bytes;
    }
    return parties;
  }

  const std::string& owner_of(const std::string& shard) const {
    return group::Placement(config_, status_.epoch, config_.shards.at(shard)).owner();
  }

  // Another rack than the copy that stays comes first, and then the least load.
  Result<std::string> choose(const Party& party, const std::string& stayer, bool is_to_serve) {
    std::vector<std::string> nodes;
    for (const auto& [node, answer] : answers_.nodes) {
      if (!drained_.contains(node) && std::ranges::count(party.members, node) == 0) {
        nodes.push_back(node);
      }
    }
    if (nodes.empty()) {
      return fail("no other node that answers could take a copy of shard {}: add one",
                  *party.shards.begin());
    }
    return std::ranges::min(nodes, {}, [&](const std::string& node) {
      const std::string& rack = config_.nodes.at(node).rack;
      const bool shares_a_rack =
          !rack.empty() && !drained_.contains(stayer) && rack == config_.nodes.at(stayer).rack;
      return std::tuple(shares_a_rack, is_to_serve ? served_[node] : 0, held_[node]);
    });
  }

  void replace(Party& party, std::size_t member, const std::string& to,
               std::vector<CopyMove>& moves) {
    const std::string from = std::exchange(party.members.at(member), to);
    held_[from] -= party.bytes;
    held_[to] += party.bytes;
    for (const std::string& shard : party.shards) moves.push_back({shard, from, to});
  }

  Status replace_by_any(Party& party, std::size_t member, std::vector<CopyMove>& moves) {
    const auto to = choose(party, party.members.at(1 - member), false);
    TRY(to);
    replace(party, member, *to, moves);
    return {};
  }

  // False if there is none.
  bool finish_the_last_move(Party& party) {
    if (!party.under_way) return false;
    replace(party, party.members.front() == party.under_way->leaver() ? 0 : 1,
            party.under_way->joiner(), plan_.copies);
    return true;
  }

  Status plan_at_standby(Party& party) {
    bool has_moved = finish_the_last_move(party);
    // The copy that answers must be there to fill the first new one.
    if (answers_.nodes.contains(party.members.front())) std::ranges::reverse(party.members);
    for (std::size_t member = 0; member < party.members.size(); ++member) {
      if (!drained_.contains(party.members[member])) continue;
      TRY(replace_by_any(party, member,
                         std::exchange(has_moved, true) ? plan_.later_copies : plan_.copies));
    }
    return {};
  }

  Status plan_at_source(Party& party) {
    const bool has_moved = finish_the_last_move(party);
    const std::string owner = party.members.front();
    if (!drained_.contains(owner)) {
      if (!drained_.contains(party.members.back())) return {};
      return replace_by_any(party, 1, plan_.copies);
    }
    const bool must_copy_first = drained_.contains(party.members.back());
    const auto idlest = choose(party, owner, true);
    if (must_copy_first) TRY(idlest);
    // That costs a second copy, so it must spare the partner a load that another node can take.
    const bool is_worth_it = idlest && !has_moved &&
                             served_[*idlest] < served_[party.members.back()] &&
                             status_.serving_shards.contains(*party.shards.begin());
    if (must_copy_first || is_worth_it) replace(party, 1, *idlest, plan_.copies);
    const std::string heir = party.members.back();
    served_[heir] += party.bytes;
    for (const std::string& shard : party.shards) {
      plan_.moves.push_back({shard, owner, heir, wire::owner_number(status_.epoch, shard) + 1,
                             databases_of(config_.shards.at(shard))});
    }
    return replace_by_any(party, 0, plan_.later_copies);
  }

  const config::Config& config_;
  const std::set<std::string>& drained_;
  const status::SiteStatus& status_;
  const status::Answers& answers_;
  MovePlan plan_;
  std::map<std::string, std::uint64_t> held_;  // Bytes, by node.
  std::map<std::string, std::uint64_t> served_;
};

}  // namespace

Result<MovePlan> plan_drain(Desk& desk, const std::string& site,
                            const std::set<std::string>& nodes) {
  const config::Config& config = desk.config();
  for (const std::string& node : nodes) {
    if (std::ranges::count(config.nodes_of(site), node) > 0) continue;
    return fail("site {} has no node {}", site, config::quote(node));
  }
  const status::Answers answers = desk.ask(site);
  const status::SiteStatus status = summarize(config, site, answers);
  TRY(check_site_can_move(config, status));
  TRY(check_copies_can_move(config, site, answers));
  if (config.nodes_of(site).size() < nodes.size() + 2) {
    return fail("a shard's two copies need two nodes that stay: add some to site {} first", site);
  }
  return Planner(config, nodes, status, answers).plan();
}

}  // namespace tidemark::admin
