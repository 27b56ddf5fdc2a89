#include "admin/history_health.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "admin/grouped.h"
#include "admin/problem_code.h"
#include "admin/site_status.h"
#include "wire/images.h"

namespace tidemark::admin {
namespace {

struct Held {  // By a shard's copies together.
  Nanos reach{};
  std::set<std::uint64_t> recent_cuts;
};

// The shards that lack the recent point which most have.
std::vector<std::string> out_of_step(const std::map<std::string, Held>& shards) {
  std::map<std::uint64_t, std::size_t> holders;
  for (const Held& held : std::views::values(shards)) {
    for (const std::uint64_t cut : held.recent_cuts) ++holders[cut];
  }
  if (holders.empty()) return {};
  const std::uint64_t best = std::ranges::max_element(holders, {}, [](const auto& one) {
                               return std::pair(one.second, one.first);
                             })->first;
  std::vector<std::string> lacking;
  for (const auto& [name, held] : shards) {
    if (!held.recent_cuts.empty() && !held.recent_cuts.contains(best)) lacking.push_back(name);
  }
  return lacking;
}

}  // namespace

HistoryHealth history_health_of(const config::Config& config, const Answers& standby) {
  auto counts = [&](const std::string& shard) {
    return config.shards.contains(shard) &&
           (wire::is_member(standby.highest, shard) ||
            wire::is_left_behind(standby.highest, wire::shard_id(shard)));
  };
  std::map<std::string, Held> shards;
  Grouped ailing;
  for (const proto::NodeStatus& answer : std::views::values(standby.nodes)) {
    if (answer.record().epoch().number() != standby.highest.epoch().number()) continue;
    for (const proto::ShardStatus& copy : answer.shards()) {
      const proto::History& history = copy.history();
      ailing.add(copy.name(), {Code::kHistoryShort, history.problem()});
      ailing.add(copy.name(), {Code::kSnapshotEnding, history.snapshot_problem()});
      if (!copy.has_history() || !counts(copy.name())) continue;
      Held& held = shards[copy.name()];
      held.reach = std::max(held.reach, Nanos{history.reach_ns()});
      held.recent_cuts.insert(history.recent_cuts().begin(), history.recent_cuts().end());
    }
  }
  HistoryHealth health;
  if (config.history.window == 0ns) health.reach = 0ns;
  if (!shards.empty() &&
      std::ssize(shards) == std::ranges::count_if(std::views::keys(config.shards), counts)) {
    health.reach = std::ranges::min(std::views::values(shards), {}, &Held::reach).reach;
  }
  ailing.append_to(health.problems);
  if (const auto lacking = out_of_step(shards); !lacking.empty()) {
    health.problems.push_back(
        {Code::kHistoryShort, name_a_few(lacking) + ": lacks the latest points of the history, so "
                                                    "the whole site cannot go back to those"});
  }
  return health;
}

}  // namespace tidemark::admin
