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

Result<bool> is_as_in(admin::Desk& desk, const history::SnapshotStatus& snapshot, RollbackPart part,
                      config::Volume volume) {
  if (!snapshot.nodes_of.contains(part.shard)) return false;
  volume.size = snapshot.sizes.contains(volume.name) ? snapshot.sizes.at(volume.name) : 0;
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

// No volume is rewritten before all have begun.
Result<bool> undoes_nothing(admin::Desk& desk, const RollbackPlan& plan,
                            const std::string& database) {
  if (plan.interrupted.at(database).undo_id() != plan.target.about.id()) return false;
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) {
      if (volume.database != database) continue;
      if (finished_at(plan, part, volume) != 0) return false;
      if (serves_meanwhile(plan, part, volume)) continue;
      if (auto is_same = is_as_in(desk, plan.target, part, volume); !is_same || !*is_same)
        return is_same;
    }
  }
  return true;
}

void drop_kept(RollbackPlan& plan) {
  for (RollbackPart& part : plan.parts) {
    std::erase_if(part.volumes, [&](const auto& one) { return plan.kept.contains(one.name); });
  }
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

void keep_finished_volumes(RollbackPlan& plan) {
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) {
      if (finished_at(plan, part, volume) == plan.target.about.id()) plan.kept.insert(volume.name);
    }
  }
  drop_kept(plan);
}

Status keep_unbegun_volumes(admin::Desk& desk, RollbackPlan& plan) {
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) {
      if (!serves_meanwhile(plan, part, volume)) continue;
      const auto is_unbegun = undoes_nothing(desk, plan, volume.database);
      TRY(is_unbegun);
      if (!*is_unbegun) continue;
      // An heir's layout does not show that its shard had finished.
      const auto is_safe = is_in_a_snapshot(desk, plan, part, volume);
      TRY(is_safe);
      if (!*is_safe) plan.kept.insert(volume.name);
    }
  }
  drop_kept(plan);
  return {};
}

bool is_split(const RollbackPlan& plan) {
  return std::ranges::any_of(plan.parts, [&](const RollbackPart& part) {
    return std::ranges::any_of(part.volumes, [&](const config::Volume& volume) {
      return serves_meanwhile(plan, part, volume);
    });
  });
}

Status check_no_write_is_lost(admin::Desk& desk, const RollbackPlan& plan) {
  for (const RollbackPart& part : plan.parts) {
    for (const config::Volume& volume : part.volumes) {
      if (!serves_meanwhile(plan, part, volume)) continue;
      const auto is_safe = is_in_a_snapshot(desk, plan, part, volume);
      TRY(is_safe);
      if (*is_safe) continue;
      return fail(
          "volume {0} has served since the rollback of {1} was interrupted, and no snapshot has "
          "what it holds now. `tidemark rollback {1} --to {2}` ends that rollback and keeps this, "
          "or else `tidemark attach {1} --even-if-mixed`. Then run this again",
          volume.name, volume.database,
          finished_at(plan, part, volume) != 0
              ? part.seen.at(volume.name).restores().rbegin()->rollback().to()
              : plan.interrupted.at(volume.database).undo());
    }
  }
  return {};
}

}  // namespace tidemark::restore
