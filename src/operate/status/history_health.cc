#include "status/history_health.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "status/grouped.h"
#include "status/locks.h"
#include "status/problem_code.h"
#include "status/site_status.h"
#include "wire/images.h"

namespace tidemark::status {
namespace {

struct Held {  // By a shard's copies together.
  Nanos reach{};
  std::set<std::uint64_t> recent_cuts;
};

using Copies = std::map<std::string, const admin::proto::History*>;  // Of one shard, by node.

// Two sound copies begin and drop their points at different moments.
bool reaches_further(const config::History& settings, const admin::proto::History& one,
                     const admin::proto::History& other) {
  const Nanos slack = 2 * settings.interval + settings.window / 100 + 30s;
  return std::min(Nanos{one.reach_ns()}, settings.window) > Nanos{other.reach_ns()} + slack;
}

std::vector<std::string> snapshots_only_in(const admin::proto::History& one,
                                           const admin::proto::History& other) {
  std::vector<std::string> names;
  for (const admin::proto::History::Snapshot& snapshot : one.snapshots()) {
    auto is_among = [&](const auto& all) {
      return std::ranges::count(all, snapshot.id(), &admin::proto::History::Snapshot::id) > 0;
    };
    const bool is_known = is_among(other.snapshots()) ||
                          std::ranges::count(other.known_snapshots(), snapshot.id()) > 0;
    if (!is_known || (&one != &other && is_among(other.lacking_snapshots())))
      names.push_back(snapshot.name());
  }
  std::ranges::sort(names);
  return names;
}

std::string obstacle_of(const admin::proto::History& history) {
  for (const admin::proto::History::Snapshot& lacking : history.lacking_snapshots()) {
    if (lacking.obstacle().empty()) continue;
    return fmt::format(". The other copy cannot regain {}: {}", lacking.name(), lacking.obstacle());
  }
  return "";
}

// A copy that was away or is rebuilt takes a while to regain its snapshots, and gets no old point.
void add_what_one_copy_has(const config::History& settings, const std::string& shard,
                           const Copies& copies, Grouped& ailing) {
  for (const auto& [node, own] : copies) {
    auto say = [&](const std::string& what) {
      ailing.add(shard, {Code::kPastOnOneCopy,
                         fmt::format("the loss of {}'s disk would end {}", node, what)});
    };
    std::map<std::string, std::vector<std::string>> unshared;  // By the node that lacks them.
    for (const admin::proto::History::Snapshot& snapshot : own->snapshots()) {
      if (snapshot.obstacle() == kNotShared) continue;  // The copies' lists show that.
      if (!snapshot.obstacle().empty()) unshared[snapshot.obstacle()].push_back(snapshot.name());
    }
    for (const auto& [other, names] : unshared) {
      say(fmt::format("snapshot {}, as no copy on {} answers", name_a_few(names), other));
    }
    for (const admin::proto::History* other : std::views::values(copies)) {
      const std::vector<std::string> names = snapshots_only_in(*own, *other);
      if (!names.empty()) say("snapshot " + name_a_few(names) + obstacle_of(*other));
      if (reaches_further(settings, *own, *other)) say("the older part of the history");
    }
  }
}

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
  std::map<std::string, Copies> copies_of;
  Grouped ailing;
  for (const auto& [node, answer] : standby.nodes) {
    if (answer.record().epoch().number() != standby.highest.epoch().number()) continue;
    for (const admin::proto::ShardStatus& copy : answer.second_copies()) {
      ailing.add(copy.name(), {Code::kSnapshotEnding, copy.history().snapshot_problem()});
      if (copy.phase() == admin::proto::ShardStatus::RECEIVING) {
        copies_of[copy.name()][node] = &copy.history();
      }
    }
    for (const admin::proto::ShardStatus& copy : answer.shards()) {
      const admin::proto::History& history = copy.history();
      ailing.add(copy.name(), {Code::kHistoryShort, history.problem()});
      ailing.add(copy.name(), {Code::kSnapshotEnding, history.snapshot_problem()});
      if ((copy.phase() == admin::proto::ShardStatus::RECEIVING && !copy.is_absent()) ||
          !history.snapshots().empty() || !history.lacking_snapshots().empty()) {
        copies_of[copy.name()][node] = &history;
      }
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
  for (const auto& [shard, copies] : copies_of) {
    add_what_one_copy_has(config.history, shard, copies, ailing);
  }
  ailing.append_to(health.problems);
  if (const auto lacking = out_of_step(shards); !lacking.empty()) {
    health.problems.push_back(
        {Code::kHistoryShort, name_a_few(lacking) + ": lacks the latest points of the history, so "
                                                    "the whole site cannot go back to those"});
  }
  return health;
}

}  // namespace tidemark::status
