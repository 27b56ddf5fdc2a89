#include "restore/split_rollback.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::restore {
namespace {

bool serves_meanwhile(const RollbackPlan& plan, const RollbackPart& part,
                      const config::Volume& volume) {
  const ship::proto::Volume& seen = part.seen.at(volume.name);
  return plan.interrupted.contains(volume.database) && ship::rollback_of(seen) == nullptr &&
         !seen.is_withheld() && rule_holds("keep-what-a-split-rollback-served");
}

std::uint64_t size_in(const history::SnapshotStatus& snapshot, const config::Volume& volume) {
  return snapshot.sizes.contains(volume.name) ? snapshot.sizes.at(volume.name) : 0;
}

Result<bool> is_as_in(admin::Desk& desk, const history::SnapshotStatus& snapshot, RollbackPart part,
                      config::Volume volume) {
  if (!snapshot.nodes_of.contains(part.shard)) return false;
  volume.size = size_in(snapshot, volume);
  part.volumes = {volume};
  TRY(measure(desk, snapshot, part));
  return part.differing_bytes == 0;
}

Result<bool> is_in_a_snapshot(admin::Desk& desk, const RollbackPlan& plan, const RollbackPart& part,
                              const config::Volume& volume) {
  Result<bool> is_same = is_as_in(desk, plan.target, part, volume);
  for (const history::SnapshotStatus& snapshot : plan.earlier_ends) {
    if (is_same && !*is_same) is_same = is_as_in(desk, snapshot, part, volume);
  }
  return is_same;
}

Result<const config::Volume*> find_written(admin::Desk& desk, const RollbackPlan& plan) {
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) {
      if (!serves_meanwhile(plan, part, volume)) continue;
      const auto is_safe = is_in_a_snapshot(desk, plan, part, volume);
      TRY(is_safe);
      if (!*is_safe) return &volume;
    }
  }
  return nullptr;
}

Result<RollbackPlan> plan_for_held(admin::Desk& desk, const RollbackPlan& plan,
                                   const std::string& database, std::uint64_t id) {
  RollbackPlan held{.site = plan.site,
                    .epoch = plan.epoch,
                    .awaits_rejoin = plan.awaits_rejoin,
                    .target = plan.target,
                    .interrupted = {{database, plan.interrupted.at(database)}}};
  for (const history::SnapshotStatus& end : plan.earlier_ends) {
    if (end.about.id() == id) held.target = end;
  }
  for (RollbackPart part : plan.parts) {
    std::erase_if(part.volumes, [&](const config::Volume& volume) {
      return volume.database != database || serves_meanwhile(plan, part, volume);
    });
    if (part.volumes.empty()) continue;
    if (held.target.about.id() != id || !held.target.nodes_of.contains(part.shard)) {
      return fail("no copy of {} that answers has its snapshot", part.shard);
    }
    for (config::Volume& volume : part.volumes) volume.size = size_in(held.target, volume);
    TRY(measure(desk, held.target, part));
    held.parts.push_back(std::move(part));
  }
  return held;
}

Result<RollbackPlan> plan_for_side_of_the_served(admin::Desk& desk, const RollbackPlan& plan,
                                                 const std::string& database) {
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) {
      const std::uint64_t id = finished_at(plan, part, volume);
      if (id != 0 && volume.database == database) return plan_for_held(desk, plan, database, id);
    }
  }
  // No volume is rewritten before all have begun, and none is finished before all are rewritten.
  const ship::Rollback& begun = plan.interrupted.at(database);
  for (const std::uint64_t id : {begun.undo_id(), begun.to_id()}) {
    auto held = plan_for_held(desk, plan, database, id);
    if (!held || std::ranges::none_of(held->parts, &RollbackPart::differing_bytes)) return held;
  }
  return fail("the other volumes are at neither of its ends");
}

}  // namespace

std::uint64_t finished_at(const RollbackPlan& plan, const RollbackPart& part,
                          const config::Volume& volume) {
  const auto& restores = part.seen.at(volume.name).restores();
  if (!serves_meanwhile(plan, part, volume) || restores.empty()) return 0;
  const ship::Rollback& last = restores.rbegin()->rollback();
  const std::uint64_t undo = plan.interrupted.at(volume.database).undo_id();
  return undo != 0 && last.undo_id() == undo ? last.to_id() : 0;
}

Status keep_finished_volumes(const admin::Desk& desk, RollbackPlan& plan) {
  const history::proto::NamedSnapshot& about = plan.target.about;
  const bool is_due = about.keep_ms() != 0 &&
                      (about.created_unix_ms() + about.keep_ms()) * 1ms <= desk.env().clock.wall();
  for (RollbackPart& part : plan.parts) {
    auto is_there = [&](const auto& volume) {
      return finished_at(plan, part, volume) == about.id();
    };
    if (plan.target.nodes_of.contains(part.shard) || !std::ranges::all_of(part.volumes, is_there))
      continue;
    if (!is_due)
      return fail("no copy of {} that answers has snapshot {}", part.shard, about.name());
    for (const config::Volume& volume : std::exchange(part.volumes, {}))
      plan.kept.insert(volume.name);
  }
  return {};
}

Result<std::optional<RollbackPlan>> plan_reunion(admin::Desk& desk, const RollbackPlan& plan) {
  const auto written = find_written(desk, plan);
  TRY(written);
  if (*written == nullptr) return std::nullopt;
  const std::string& database = (*written)->database;
  const std::string news = fmt::format(
      "{} has taken writes since the rollback of {} was interrupted", (*written)->name, database);
  auto reunion = plan_for_side_of_the_served(desk, plan, database);
  if (!reunion) {
    return fail(
        "{}, and {}. If that stays so, run `tidemark attach {} --even-if-mixed`, and this again",
        news, reunion.error().message, database);
  }
  desk.say(news + ". So that one is ended first, and a new undo snapshot then keeps them");
  return std::move(*reunion);
}

bool is_split(const RollbackPlan& plan) {
  return std::ranges::any_of(plan.parts, [&](const RollbackPart& part) {
    return std::ranges::any_of(part.volumes, [&](const config::Volume& volume) {
      return serves_meanwhile(plan, part, volume);
    });
  });
}

Status check_no_write_is_lost(admin::Desk& desk, const RollbackPlan& plan) {
  const auto written = find_written(desk, plan);
  TRY(written);
  if (*written == nullptr) return {};
  return fail("volume {} has taken writes since the plan was made: run this again",
              (*written)->name);
}

}  // namespace tidemark::restore
