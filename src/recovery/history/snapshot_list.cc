#include "history/snapshot_list.h"

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "config/quantity.h"
#include "history/uncompared.h"

namespace tidemark::history {
namespace {

struct Sighting {
  const Line* line;
  proto::NamedSnapshot about;
  std::pair<bool, bool> flaws;  // Of its copy, the worse first.
};
using Sightings = std::vector<Sighting>;

bool is_kept(const Sighting& one) { return one.about.ended_because().empty(); }

std::map<std::uint64_t, Sightings> sightings_by_id(const Lines& lines, const Answers& answers) {
  std::map<std::uint64_t, Sightings> all;
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (!answers[i]) continue;
    const proto::State& state = answers[i]->reply.state();
    for (const proto::NamedSnapshot& about : snapshots_in(state)) {
      const bool is_doubted = may_be_uncompared(state, &about.point()) ||
                              may_be_uncompared(state.second_copy(), &about.point());
      const Sighting one{lines[i], about, {state.disk_hangs(), is_doubted}};
      Sightings& seen = all[about.id()];
      seen.insert(std::ranges::upper_bound(seen, one.flaws, {}, &Sighting::flaws), one);
    }
  }
  return all;
}

// A copy that got a volume later than the other has less.
void add_holders(const std::string& shard, const Sightings& seen, SnapshotStatus& status) {
  auto holders = seen | std::views::filter([&](const Sighting& one) {
                   return one.line->shard() == shard && is_kept(one);
                 });
  int most = 0;
  for (const Sighting& one : holders) most = std::max(most, one.about.volumes_size());
  for (const auto& [line, about, flaws] : holders) {
    status.bytes += about.bytes();
    status.repairs[{shard, line->node()}] = about.repairs();
    if (about.keeps_only_changes()) status.about.set_keeps_only_changes(true);
    if (about.is_being_made()) status.about.set_is_being_made(true);
    if (about.is_locked()) status.about.set_is_locked(true);
    if (about.is_pledged()) status.about.set_is_pledged(true);
    if (about.volumes_size() < most) continue;
    status.nodes_of[shard].push_back(line->node());
    for (const auto& volume : about.volumes()) status.sizes[volume.name()] = volume.size();
    status.removed_volumes.insert(about.point().evicted().begin(), about.point().evicted().end());
  }
}

bool all_answer(const proto::NamedSnapshot& about, const Lines& lines, const Answers& answers) {
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (!answers[i] && std::ranges::count(about.shards(), lines[i]->shard()) > 0) return false;
  }
  return true;
}

SnapshotStatus status_of(const Sightings& seen, const Lines& lines, const Answers& answers) {
  SnapshotStatus status{.about = seen.front().about};
  status.about.clear_volumes();
  status.about.clear_ended_because();
  status.about.mutable_point()->clear_evicted();
  status.about.clear_repairs();
  status.about.set_is_unconfirmed(
      std::ranges::all_of(seen, &proto::NamedSnapshot::is_unconfirmed, &Sighting::about));
  for (const std::string& shard : status.about.shards()) {
    add_holders(shard, seen, status);
    if (const auto nodes = status.nodes_of.find(shard); nodes != status.nodes_of.end()) {
      if (std::ssize(nodes->second) < std::ranges::count(lines, shard, &Line::shard)) {
        status.shards_on_one_copy.push_back(shard);
      }
      continue;
    }
    std::string& reason = status.lacking_shards[shard];
    for (const auto& [line, about, flaws] : seen) {
      if (line->shard() != shard) continue;
      reason = fmt::format("it is gone from {}: {}", line->node(), about.ended_because());
    }
    for (std::size_t i = 0; i < lines.size(); ++i) {
      if (!answers[i] && lines[i]->shard() == shard) reason = answers[i].error().message;
    }
    status.is_unfinished |= reason.empty() && std::ranges::count(lines, shard, &Line::shard) > 0;
    if (reason.empty()) reason = fmt::format("no copy of {} has it", shard);
  }
  status.is_unfinished &= status.about.is_unconfirmed() && all_answer(status.about, lines, answers);
  status.about.mutable_point()->mutable_removed()->Add(status.removed_volumes.begin(),
                                                       status.removed_volumes.end());
  return status;
}

void note_doubts(const Sightings& seen, const Lines& lines, const Answers& answers,
                 SnapshotList& list) {
  for (const auto& [line, about, flaws] : seen) {
    for (std::size_t i = 0; about.awaits_partner() && i < lines.size(); ++i) {
      if (answers[i] || lines[i]->shard() != line->shard()) continue;
      list.names_in_doubt[about.name()] = answers[i].error().message;
    }
  }
}

}  // namespace

std::vector<proto::NamedSnapshot> snapshots_in(const proto::State& state) {
  std::vector<proto::NamedSnapshot> all;
  const proto::NamedSnapshot* full = nullptr;
  for (const proto::NamedSnapshot& told : state.snapshots()) {
    if (full == nullptr || !told.shards().empty()) full = &told;
    proto::NamedSnapshot& about = all.emplace_back(told);
    *about.mutable_databases() = full->databases();
    *about.mutable_shards() = full->shards();
  }
  return all;
}

proto::NamedSnapshot SnapshotStatus::about_on(const std::string& shard,
                                              const std::string& node) const {
  proto::NamedSnapshot there = about;
  if (repairs.contains({shard, node})) there.set_repairs(repairs.at({shard, node}));
  return there;
}

Status SnapshotStatus::check_readable(const config::Config& config,
                                      const std::set<std::string>& databases) const {
  if (about.keeps_only_changes()) {
    return fail("snapshot {} is gone, but for the list of what has changed since", about.name());
  }
  for (const std::string& database : databases) {
    if (std::ranges::count(about.databases(), database) > 0) continue;
    return fail("snapshot {} lacks database {}", about.name(), config::quote(database));
  }
  std::set<std::string> shards;
  std::set<std::string> volumes;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) {
      if (!databases.contains(volume.database)) continue;
      shards.insert(name);
      volumes.insert(volume.name);
    }
  }
  for (const auto& [shard, reason] : lacking_shards) {
    if (!databases.empty() && !shards.contains(shard)) continue;
    return fail("snapshot {} lacks the volumes of shard {}: {}", about.name(), shard, reason);
  }
  for (const std::string& volume : removed_volumes) {
    if (!databases.empty() && !volumes.contains(volume)) continue;
    return fail("snapshot {} lacks volume {}, which was removed since", about.name(), volume);
  }
  return {};
}

Result<SnapshotStatus> SnapshotList::find(const std::string& name) const {
  for (const SnapshotStatus& one : std::views::reverse(snapshots)) {
    if (one.about.name() == name) return one;
  }
  const std::string message =
      ended.contains(name)
          ? fmt::format("snapshot {} is gone: {}", name, ended.at(name))
          : fmt::format("there is no snapshot {}{}", config::quote(name),
                        problems.empty() ? "" : ", as far as nodes answer: " + problems.front());
  return std::unexpected(Error{message, ENOENT});
}

SnapshotList list_snapshots(const Lines& lines, const Answers& answers) {
  SnapshotList list;
  for (const Line* line : lines) list.silent_shards.insert(line->shard());
  for (std::size_t i = 0; i < lines.size(); ++i) {
    if (answers[i]) list.silent_shards.erase(lines[i]->shard());
    if (!answers[i]) list.problems.push_back(answers[i].error().message);
  }
  for (const auto& [id, seen] : sightings_by_id(lines, answers)) {
    note_doubts(seen, lines, answers, list);
    const bool is_left = std::ranges::any_of(seen, is_kept);
    // Each copy goes by its own clock, so one that is wrong ends nothing elsewhere.
    const auto end = std::ranges::find_if(seen, [&](const Sighting& one) {
      return one.about.is_deleted() || (one.about.has_expired() && !is_left);
    });
    // A deletion may have passed over silent copies that a rollback needs, or that have it locked.
    if (end == seen.end() ||
        std::ranges::any_of(seen, &proto::NamedSnapshot::is_locked, &Sighting::about) ||
        std::ranges::any_of(seen, &proto::NamedSnapshot::is_pledged, &Sighting::about)) {
      list.snapshots.push_back(status_of(seen, lines, answers));
      continue;
    }
    list.ended[end->about.name()] = end->about.ended_because();
    if (end->about.is_deleted() &&
        !std::ranges::all_of(seen, &proto::NamedSnapshot::is_deleted, &Sighting::about)) {
      list.leftovers.push_back(id);
    }
  }
  std::ranges::stable_sort(list.snapshots, {},
                           [](const SnapshotStatus& one) { return one.about.created_unix_ms(); });
  return list;
}

}  // namespace tidemark::history
