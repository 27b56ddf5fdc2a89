// Where the shards and copies of some nodes go, so that those can be removed.
#include <algorithm>
#include <ranges>

#include "admin/drain_marks.h"
#include "admin/move.h"
#include "admin/placer.h"
#include "config/quantity.h"
#include "status/whereabouts.h"
#include "wire/owners.h"

namespace tidemark::admin {
namespace {

constexpr group::Lines::Patience kPatienceForStocks{.in_all = 2s};

class Planner {
 public:
  Planner(const config::Config& config, const std::set<std::string>& drained,
          const status::SiteStatus& status, const status::Answers& answers,
          const group::Replies& stocks)
      : config_(config),
        drained_(drained),
        status_(status),
        answers_(answers),
        plan_{status.site, status.epoch.number()},
        placer_(config, status.site, status.epoch, stocks) {
    const std::set<std::string> marked = drained_nodes_in(answers);
    for (const auto& [node, answer] : answers.nodes) {
      if (!drained.contains(node) && !marked.contains(node)) takers_.insert(node);
    }
  }

  Result<MovePlan> plan() {
    for (Party party : placer_.parties()) {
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

  Result<std::string> choose(const Party& party, const std::string& stayer, bool is_to_serve) {
    return placer_.choose(
        party, takers_, drained_.contains(stayer) ? "" : stayer,
        [&](const std::string& node) { return is_to_serve ? placer_.served_by(node) : 0; });
  }

  void replace(Party& party, std::size_t member, const std::string& to,
               std::vector<CopyMove>& moves) {
    const std::string from = std::exchange(party.members.at(member), to);
    placer_.note_copy(party, from, to);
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
                             placer_.served_by(*idlest) < placer_.served_by(party.members.back()) &&
                             status_.serving_shards.contains(*party.shards.begin());
    if (must_copy_first || is_worth_it) replace(party, 1, *idlest, plan_.copies);
    const std::string heir = party.members.back();
    placer_.note_handover(party, heir);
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
  Placer placer_;
  std::set<std::string> takers_;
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
  group::proto::Request request;
  request.mutable_known()->set_epoch(UINT64_MAX);
  request.set_wants_stock(true);
  const auto names = std::views::keys(answers.nodes);
  const std::vector<std::string> present(names.begin(), names.end());
  group::Lines lines(desk.env());
  const auto stocks = desk.await<group::Replies>(
      [&](auto done) { lines.ask(present, request, kPatienceForStocks, std::move(done)); });
  return Planner(config, nodes, status, answers, stocks).plan();
}

}  // namespace tidemark::admin
