#include "restore/rollback_plan.h"

#include "admin/removed_since.h"
#include "config/quantity.h"
#include "group/placement.h"
#include "history/line.h"
#include "inspect/removed_volumes.h"
#include "restore/rollback_snapshots.h"
#include "restore/source_line.h"
#include "restore/split_rollback.h"
#include "ship/layout.h"

namespace tidemark::restore {
namespace {

using history::SnapshotStatus;
using history::proto::Sent;

constexpr Nanos kPatience = 60s;

Status ask_owner(admin::Desk& desk, RollbackPart& part, RollbackPlan& plan) {
  SourceLine line(desk.env(), part.shard, part.node);
  const auto reply =
      desk.await<Result<proto::Reply>>([&](const auto& done) { line.ask({}, {}, done); });
  TRY(reply);
  const Standing& standing = reply->standing();
  if (standing.phase() != Standing::SERVING || standing.epoch() != plan.epoch) {
    return fail("{} does not serve {}: {}", part.node, part.shard, standing.problem());
  }
  plan.awaits_rejoin = standing.awaits_rejoin();
  part.journal_end = reply->journal_end();
  part.sets_aside_without_undo = standing.sets_aside_without_undo();
  for (const config::Volume& volume : part.volumes) {
    const ship::proto::Volume* seen = ship::find_volume(standing.layout(), volume.name);
    if (seen == nullptr)
      return fail("{} lacks volume {}: run `tidemark reload`", part.node, volume.name);
    part.seen[volume.name] = *seen;
    if (std::ranges::count(standing.halted(), volume.name) > 0) {
      return fail("a rollback of {} is running", volume.database);
    }
    const bool has_part_of_a_backup = is_held_for_a_backup(standing, volume.name);
    if (has_part_of_a_backup) plan.with_part_of_a_backup.insert(volume.database);
    if (std::ranges::count(standing.half_restored(), volume.name) > 0 &&
        !is_held_by_a_rollback(standing, volume.name) && !has_part_of_a_backup) {
      return fail("the restore or carry-back of {} has not ended: run `tidemark restore`",
                  volume.database);
    }
    const ship::Rollback* rollback = ship::rollback_of(*seen);
    if (rollback != nullptr && !rollback->to().empty())
      plan.interrupted[volume.database] = *rollback;
    if (seen->is_withheld()) plan.withheld.insert(volume.database);
  }
  return {};
}

Result<Sent> ask(admin::Desk& desk, history::Line& line, const history::proto::Request& request,
                 Nanos patience) {
  const auto answer = desk.await<Result<history::Answer>>(
      [&](const auto& done) { line.ask(request, {}, patience, done); });
  TRY(answer);
  return answer->reply.sent();
}

// A snapshot may also lack a volume that was of another database then, or whose copy is silent.
bool was_added_since(admin::Desk& desk, const RollbackPlan& plan, const RollbackPart& part,
                     const std::string& volume) {
  // The layout has it exactly, but only until a promotion or a restore.
  const history::proto::Point& then = plan.target.about.point();
  if (const auto edition = admin::latest_edition(desk, desk.config().nodes.at(part.node).site)) {
    for (const auto& [after, volumes] : group::arrivals_in(*edition)) {
      if (volumes.contains(volume) && std::pair(then.epoch(), then.cut().number()) <= after)
        return true;
    }
  }
  const std::uint64_t added_at = part.seen.at(volume).sizes(0).from();
  const auto point = point_in_shard(desk, plan.target, part.shard);
  return added_at != 0 && point && (point->epoch() < plan.epoch || point->source_lsn() < added_at);
}

// Gives each volume its size in the target, which is zero for one that was added since.
Status take_sizes(admin::Desk& desk, const Undoing& undoing, RollbackPart& part,
                  RollbackPlan& plan) {
  const SnapshotStatus& target = plan.target;
  auto rollback_of = [&](const config::Volume& one) {
    return ship::rollback_of(part.seen.at(one.name));
  };
  for (config::Volume& volume : part.volumes) {
    const auto size = target.sizes.find(volume.name);
    volume.size = size != target.sizes.end() ? size->second : 0;
    const ship::Rollback* begun = rollback_of(volume);
    if (volume.size != 0 || (begun != nullptr && begun->to_id() == target.about.id())) continue;
    const auto undo = undoing.find(volume.database);
    const bool has_no_undo = plan.interrupted.contains(volume.database) && begun == nullptr &&
                             (undo == undoing.end() || !undo->second.sizes.contains(volume.name));
    // A shard begins on all its volumes of a database at once.
    const bool was_passed_over =
        std::ranges::count(target.about.shards(), part.shard) == 0 ||
        std::ranges::any_of(part.volumes, [&](const config::Volume& other) {
          return other.database == volume.database && rollback_of(other) != nullptr;
        });
    if (!(has_no_undo && was_passed_over) && !was_added_since(desk, plan, part, volume.name)) {
      return fail(
          "snapshot {} lacks volume {}. To roll the rest back, first give that volume a database "
          "of its own with `tidemark reload`",
          target.about.name(), volume.name);
    }
    if (has_no_undo) plan.left_alone.insert(volume.name);
  }
  std::erase_if(part.volumes, [&](const auto& one) { return plan.left_alone.contains(one.name); });
  return {};
}

// What the volumes hold beyond their sizes in the target ends as zeroes.
Result<std::uint64_t> count_erased(admin::Desk& desk, const RollbackPart& part) {
  SourceLine line(desk.env(), part.shard, part.node);
  std::uint64_t bytes = 0;
  for (const config::Volume& volume : part.volumes) {
    proto::Request request;
    proto::Count& count = *request.mutable_count();
    count.set_volume(volume.name);
    count.set_from(volume.size);
    while (count.from() < ship::size_of(part.seen.at(volume.name))) {
      const auto reply =
          desk.await<Result<proto::Reply>>([&](const auto& done) { line.ask(request, {}, done); });
      TRY(reply);
      bytes += reply->data_bytes();
      count.set_from(reply->counted_until());
    }
  }
  return bytes;
}

Status check_none_was_removed(admin::Desk& desk, const RollbackOrder& order,
                              const RollbackPlan& plan) {
  const auto edition = admin::latest_edition(desk, order.site);
  TRY(edition);
  for (const auto& gone :
       inspect::removed_since(desk.config(), *edition, plan.target.about.point())) {
    const auto& [volume, database] = gone;
    if (!order.databases.contains(database) || order.without_volumes.contains(volume)) continue;
    return fail("{}. If its engine can start without what that held, add --without-volume {}",
                inspect::describe_removal(gone), volume);
  }
  return {};
}

Status check_keeps_the_present(const RollbackPlan& plan, const RollbackPart& part) {
  for (const config::Volume& volume : part.volumes) {
    if (part.sets_aside_without_undo || plan.whole.contains(volume.database) ||
        plan.interrupted.contains(volume.database)) {
      continue;
    }
    return fail("{} runs a release that would keep nothing of what {} holds now: upgrade it",
                part.node, volume.database);
  }
  return {};
}

}  // namespace

Status find_parts(admin::Desk& desk, const RollbackOrder& order, RollbackPlan& plan) {
  std::set<std::string> unknown = order.databases;
  for (const auto& [name, shard] : desk.config().shards) {
    RollbackPart part{.shard = name};
    for (const config::Volume& volume : shard.volumes) {
      if (order.databases.contains(volume.database)) part.volumes.push_back(volume);
      unknown.erase(volume.database);
    }
    if (!part.volumes.empty()) plan.parts.push_back(std::move(part));
  }
  if (!unknown.empty()) return fail("there is no database {}", config::quote(*unknown.begin()));

  const status::SiteStatus status = desk.look(order.site);
  if (status.state == status::State::kUnreachable) return fail("no node of {} answers", order.site);
  if (status.role != wire::Role::kSource) {
    return fail("site {} is not the source: give --site the one that serves", order.site);
  }
  plan.site = order.site;
  plan.epoch = status.epoch.number();
  for (RollbackPart& part : plan.parts) {
    const config::Shard& shard = desk.config().shards.at(part.shard);
    part.node = group::Placement(desk.config(), status.epoch, shard).owner();
    TRY(ask_owner(desk, part, plan));
  }
  for (const std::string& database : order.databases) {
    if (plan.interrupted.contains(database) || plan.withheld.contains(database)) continue;
    plan.whole.insert(database);
  }
  return {};
}

Status measure(admin::Desk& desk, const SnapshotStatus& target, RollbackPart& part) {
  if (!target.nodes_of.contains(part.shard)) return measure_on(desk, target, part);
  Status measured;
  for (const std::string& copy : target.nodes_of.at(part.shard)) {
    part.copy = copy;
    measured = measure_on(desk, target, part);
    if (measured) break;
  }
  return measured;
}

Status measure_on(admin::Desk& desk, const SnapshotStatus& target, RollbackPart& part) {
  history::Line line(desk.env(), part.shard, part.copy);
  history::proto::Request request;
  request.mutable_pin()->set_snapshot(target.about.id());
  request.set_is_pledge(true);
  // A shard that was added since is only erased.
  auto found = target.nodes_of.contains(part.shard) ? ask(desk, line, request, kPatience) : Sent{};
  auto& sizes = *request.mutable_measure()->mutable_sizes();
  for (const config::Volume& volume : part.volumes) {
    if (volume.size != 0) sizes[std::to_underlying(volume_id(volume.name))] = volume.size;
  }
  while (found && !found->is_done() && !sizes.empty()) found = ask(desk, line, request, kPatience);
  TRY(found);
  const auto erased = count_erased(desk, part);
  TRY(erased);
  part.erased_bytes = *erased;
  part.differing_bytes = found->moved_bytes() + *erased;
  part.hole_bytes = found->hole_bytes();
  return {};
}

Status plan_rollback(admin::Desk& desk, const RollbackOrder& order, RollbackPlan& plan) {
  TRY(find_parts(desk, order, plan));
  for (const std::string& database : plan.with_part_of_a_backup) {
    if (plan.withheld.contains(database)) continue;
    return fail(
        "the restore of a backup of {} has not ended: run that again, or give it up with `tidemark "
        "restore`",
        database);
  }
  const auto undoing = find_snapshots(desk, order, plan);
  TRY(undoing);
  TRY(check_none_was_removed(desk, order, plan));
  TRY(keep_finished_volumes(desk, plan));
  for (RollbackPart& part : plan.parts) TRY(take_sizes(desk, *undoing, part, plan));
  std::erase_if(plan.parts, [](const RollbackPart& part) { return part.volumes.empty(); });
  for (const RollbackPart& part : plan.parts) TRY(check_keeps_the_present(plan, part));
  for (RollbackPart& part : plan.parts) TRY(measure(desk, plan.target, part));
  return {};
}

}  // namespace tidemark::restore
