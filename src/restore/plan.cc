#include "restore/plan.h"

#include <algorithm>

#include "base/rules.h"
#include "ship/protocol.h"

namespace tidemark::restore {
namespace {

using mirror::Custody;

// A copy that is not in step will do only if no other can be better.
Result<ShardPlan> plan_pull(const config::Shard& configured, const ShardFacts& facts) {
  const std::string& shard = configured.name;
  ShardPlan plan{.shard = shard, .node = facts.node, .epoch = facts.standing.epoch()};
  plan.key = facts.key;
  const history::proto::State* best = nullptr;
  Status have_all_answered;
  auto rank = [](const auto& state) {
    return std::pair(state.is_in_step(), state.image_cut().number());
  };
  for (const auto& [node, state] : facts.copies) {
    if (!state) have_all_answered = std::unexpected(state.error());
    if (state) plan.received = std::max(plan.received, Lsn{state->received_lsn()});
    if (!state || !state->has_image_cut() || (best != nullptr && rank(*state) <= rank(*best))) {
      continue;
    }
    best = &*state;
    plan.copy = node;
  }
  if (best == nullptr || !best->is_in_step()) TRY(have_all_answered);
  plan.volumes = configured.volumes;
  if (best == nullptr) {
    // A deposed site's disks may have all that is left of the shard.
    auto is_standby = [](const auto& copy) { return copy.second->is_target(); };
    if (!std::ranges::all_of(facts.copies, is_standby)) {
      return fail("the other site holds no standby's image of {}", shard);
    }
    for (const config::Volume& volume : plan.volumes) plan.unsound.insert(volume.name);
    return plan;
  }
  for (config::Volume& volume : plan.volumes) {
    const auto size = best->whole_sizes().find(volume.name);
    if (size == best->whole_sizes().end() ||
        std::ranges::count(best->withheld(), volume.name) > 0) {
      plan.unsound.insert(volume.name);
    } else {
      volume.size = std::min(volume.size, size->second);
    }
  }
  plan.described_cut = best->image_cut().number();
  plan.is_in_step = best->is_in_step();
  *plan.point.mutable_cut() = plan.is_in_step ? best->newest() : best->image_cut();
  plan.cut_position = best->image_source();
  return plan;
}

void judge_loss(ShardPlan& plan) {
  const Custody& custody = plan.key.custody;
  const wire::Position& held = plan.cut_position;
  if (custody.epoch() != plan.epoch || custody.is_void() || custody.state() == Custody::ALONE) {
    plan.loses_because = "no takeover saved its last writes";
  } else if (custody.state() != Custody::SEALED) {
    plan.loses_because = "its neighbours have not handed over its last writes";
    plan.may_get_better = true;
  } else if (!plan.has_image() || held.incarnation() != custody.durable().incarnation() ||
             held.lsn() != custody.end()) {
    plan.loses_because = "it was sealed, but no committed cut holds its last writes so far";
    plan.may_get_better = true;
  } else if (plan.received > Lsn{custody.end()} && rule_holds("go-on-past-what-was-shipped")) {
    plan.loses_because = "the standby has unanswered writes of it, which must be taken back";
  }
  if (plan.loses_because.empty()) {
    plan.goes_on_at = Lsn{custody.end()};
    return;
  }
  const Lsn known{std::max(
      {held.lsn(), custody.durable().lsn(), custody.end(), std::to_underlying(plan.received)})};
  plan.goes_on_at = ship::beyond_lost_writes(known);
}

using Pulls = std::map<std::string, Result<ShardPlan>>;  // By shard.

// Whether the standby holds all of the database at one cut.
Result<bool> has_matching_images(const config::Config& config, const Pulls& pulls,
                                 const std::string& database) {
  std::set<std::uint64_t> cuts;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (volume.database != database) continue;
      const Result<ShardPlan>& pull = pulls.at(name);
      TRY(pull);
      if (pull->unsound.contains(volume.name)) return false;
      cuts.insert(pull->is_in_step ? 0 : pull->point.cut().number());
    }
  }
  return cuts.size() == 1;
}

Status add_lost(const config::Config& config, const Pulls& pulls, ShardPlan lost, Plan& plan) {
  lost.is_lost = true;
  lost.withheld = lost.unsound;
  judge_loss(lost);
  for (const config::Volume& volume : lost.volumes) {
    if (lost.loses_because.empty()) break;
    const auto matches = has_matching_images(config, pulls, volume.database);
    TRY(matches);
    *matches ? plan.databases.insert(volume.database) : lost.withheld.insert(volume.name);
  }
  plan.shards.push_back(std::move(lost));
  return {};
}

// Otherwise a later run may yet take the database back whole.
bool has_heard_from_all(const config::Config& config, const Facts& facts,
                        const std::string& database) {
  return std::ranges::all_of(facts, [&](const auto& entry) {
    const Standing::Phase phase = entry.second.standing.phase();
    return phase == Standing::SERVING || phase == Standing::LOST ||
           std::ranges::count(config.shards.at(entry.first).volumes, database,
                              &config::Volume::database) == 0;
  });
}

void add_abandoned(const config::Config& config, const Facts& facts, Plan& plan) {
  for (const auto& [name, shard] : facts) {
    Abandoned abandoned{.shard = name, .node = shard.node, .epoch = shard.standing.epoch()};
    for (const config::Volume& volume : config.shards.at(name).volumes) {
      if (std::ranges::count(shard.standing.half_restored(), volume.name) > 0 &&
          !plan.databases.contains(volume.database) &&
          has_heard_from_all(config, facts, volume.database)) {
        abandoned.volumes.insert(volume.name);
      }
    }
    if (!abandoned.volumes.empty()) plan.abandoned.push_back(std::move(abandoned));
  }
}

}  // namespace

bool Plan::withholds() const {
  return !abandoned.empty() ||
         std::ranges::any_of(shards, [](const auto& one) { return !one.withheld.empty(); });
}

bool Plan::loses_writes() const {
  return withholds() ||
         std::ranges::any_of(shards, [](const auto& one) { return !one.loses_because.empty(); });
}

Result<Plan> make_plan(const config::Config& config, const Facts& facts) {
  Pulls pulls;
  for (const auto& [name, shard] : facts) pulls[name] = plan_pull(config.shards.at(name), shard);
  Plan plan;
  for (const auto& [name, shard] : facts) {
    if (shard.standing.phase() != Standing::LOST) continue;
    TRY(pulls.at(name));
    TRY(add_lost(config, pulls, *pulls.at(name), plan));
  }
  add_abandoned(config, facts, plan);
  if (!rule_holds("restore-whole-databases")) return plan;

  for (const auto& [name, shard] : facts) {
    if (!pulls.at(name)) continue;  // Then it has no part of those databases.
    std::vector<config::Volume> volumes = pulls.at(name)->volumes;
    std::erase_if(volumes, [&](const auto& one) { return !plan.databases.contains(one.database); });
    if (volumes.empty() || shard.standing.phase() == Standing::LOST) continue;
    if (shard.standing.phase() != Standing::SERVING) {
      return fail("{} must go back with the rest of database {}, but its shard does not serve: {}",
                  volumes.front().name, volumes.front().database, shard.standing.problem());
    }
    plan.shards.emplace_back(*pulls.at(name)).volumes = std::move(volumes);
  }
  return plan;
}

}  // namespace tidemark::restore
