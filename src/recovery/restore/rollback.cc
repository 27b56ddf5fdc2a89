#include "restore/rollback.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/join.h"
#include "base/rules.h"
#include "restore/rollback_disputes.h"
#include "restore/rollback_room.h"
#include "restore/rollback_snapshots.h"
#include "restore/rollback_waits.h"
#include "restore/split_rollback.h"

namespace tidemark::restore {
namespace {

using history::SnapshotStatus;

constexpr Nanos kPatience = 30s;  // Without progress.

std::vector<config::Volume> volumes_in_target(const RollbackPart& part) {
  std::vector<config::Volume> volumes = part.volumes;
  std::erase_if(volumes, [](const config::Volume& one) { return one.size == 0; });
  return volumes;
}

class Rollback {
 public:
  Rollback(admin::Desk& desk, const RollbackOrder& order, const RollbackPlan& plan, Meter& meter)
      : desk_(desk),
        plan_(plan),
        age_(order.age),
        standby_(standby_of(desk.config(), plan)),
        needs_standby_(plan.withheld != order.databases) {
    for (const RollbackPart& part : plan.parts) parts_.emplace_back(desk, part, meter);
  }

  // Changes no volume.
  Status prepare(const RollbackEvents& events) {
    for (Part& part : parts_) TRY(part.room.reserve(part.plan));
    std::set<std::string> compared;
    TRY(check_copies_agree(compared));
    TRY(events.confirm(plan_));
    std::set<std::string> nodes;
    for (Part& part : parts_) {
      nodes.insert(part.plan.node);
      if (!part.pull.lines().empty()) TRY(history::check_all(pin(part.pull.lines(), plan_.target)));
      if (plan_.target.nodes_of.contains(part.plan.shard)) TRY(pledge(part, plan_.target));
    }
    TRY(await_commit());                // No engine should stand still for a backlog.
    TRY(check_copies_agree(compared));  // The question may have been open for long.
    if (needs_standby_) TRY(desk_.try_etcd_from(nodes));  // Or else nothing is stopped.
    TRY(events.stop_engines(nodes));
    TRY(halt());
    if (is_split(plan_)) {
      TRY(await_commit());
      TRY(check_no_write_is_lost(desk_, plan_));
    }
    if (plan_.whole.empty()) return {};
    TRY(keep_the_present());
    // The plan knew nothing of a backlog, nor of what was written until the halt.
    for (Part& part : parts_) {
      RollbackPart now = part.plan;
      if (rule_holds("reserve-room-after-the-halt")) TRY(measure_on(desk_, plan_.target, now));
      TRY(part.room.reserve(now));
    }
    return desk_.try_etcd_from(nodes);
  }

  Status rewrite() {
    TRY(order_all([&](const Part& part, proto::Request& request) {
      proto::Begin& begin = *request.mutable_begin();
      begin.set_epoch(plan_.epoch);
      part.pull.announce_in(begin);
      for (const config::Volume& volume : part.plan.volumes) {
        begin.add_volumes(volume.name);
        (*begin.mutable_sizes())[volume.name] = volume.size;
        (*begin.mutable_rollbacks())[volume.name] = snapshots_for(volume.database);
      }
    }));
    // A stand-in would ship the writes, but not the news that they are a rollback's.
    if (rule_holds("no-cut-has-half-a-rollback")) TRY(await_commit(/*is_whole=*/false));
    for (const Part& part : parts_) TRY(await_bar_to_handover(desk_, plan_, part.plan.shard));
    TRY(for_each([](Part& part, const auto& done) { part.pull.run(done); }));
    return order_all([](const Part& part, proto::Request& request) {
      auto& sizes = *request.mutable_finish()->mutable_sizes();
      for (const config::Volume& volume : part.plan.volumes) sizes[volume.name] = volume.size;
    });
  }

  // Until the standby's image has all that each source had at its last reply.
  Status await_commit(std::optional<bool> is_whole = {}) {
    if (!needs_standby_) return {};
    for (const Part& part : parts_)
      TRY(await_commit_of(desk_, plan_, part.plan, part.journal_end, is_whole));
    return {};
  }

 private:
  struct Part {
    Part(admin::Desk& desk, const RollbackPart& planned, Meter& meter)
        : plan(planned),
          source(desk.env(), plan.shard, plan.node),
          pull(desk.env(), source, plan.copy, volumes_in_target(plan), meter),
          room(desk, plan.shard) {}

    const RollbackPart& plan;
    SourceLine source;
    Pull pull;
    RollbackRoom room;
    std::uint64_t journal_end = plan.journal_end;
  };

  // Leaves out the volumes that are in `compared`, and adds those that it compares.
  Status check_copies_agree(std::set<std::string>& compared) {
    std::set<std::string> volumes = uncompared_volumes(desk_, plan_);
    std::erase_if(volumes, [&](const std::string& name) { return !compared.insert(name).second; });
    if (volumes.empty() || !rule_holds("roll-back-no-disputed-volume")) return {};
    TRY(await_commit());
    return check_undisputed(desk_, volumes);
  }

  ship::Rollback snapshots_for(const std::string& database) const {
    ship::Rollback rollback;
    if (plan_.interrupted.contains(database)) rollback = plan_.interrupted.at(database);
    if (plan_.whole.contains(database)) {
      rollback.set_undo(plan_.undo.at(database));
      rollback.set_undo_id(undo_id_);
    }
    if (rollback.to_id() != plan_.target.about.id()) rollback.clear_age_ns();
    if (age_) rollback.set_age_ns(age_->count());
    rollback.set_to(plan_.target.about.name());
    rollback.set_to_id(plan_.target.about.id());
    return rollback;
  }

  template <typename Act>
  Status for_each(Act act) {
    return desk_.await<Status>([&](const auto& done) {
      const auto one_done = join(parts_.size(), done);
      for (Part& part : parts_) act(part, one_done);
    });
  }

  static void give(Part& part, const proto::Request& request, const auto& done) {
    part.source.ask(request, {}, [&part, done](const Result<proto::Reply>& reply) {
      if (reply) part.journal_end = std::max(part.journal_end, reply->journal_end());
      done(reply);
    });
  }

  Status order_all(const std::function<void(const Part&, proto::Request&)>& fill) {
    return for_each([&](Part& part, const auto& done) {
      proto::Request request;
      fill(part, request);
      give(part, request, done);
    });
  }

  // It hears every node out. A halt that came after the command's end would cut off the engines
  // that had started again.
  Status halt() {
    const auto outcome = std::make_shared<Status>();
    TRY(for_each([&](Part& part, const auto& done) {
      proto::Request request;
      request.mutable_halt()->set_epoch(plan_.epoch);
      for (const config::Volume& volume : part.plan.volumes) {
        *request.mutable_halt()->add_volumes() = part.plan.seen.at(volume.name);
      }
      give(part, request, [outcome, done](const Result<proto::Reply>& reply) {
        if (!reply && *outcome) *outcome = std::unexpected(reply.error());
        done();
      });
    }));
    return *outcome;
  }

  history::Answers ask(const history::Lines& lines, const history::proto::Request& request,
                       Nanos patience) {
    return desk_.await<history::Answers>(
        [&](const auto& done) { history::ask_all(lines, request, patience, done); });
  }

  history::Answers pin(const history::Lines& lines, const SnapshotStatus& snapshot) {
    history::proto::Request request;
    request.mutable_pin()->set_snapshot(snapshot.about.id());
    request.set_is_pledge(true);
    return ask(lines, request, kPatience);
  }

  // One copy is enough. Gives the point as that has it.
  Result<history::proto::Point> pledge(const Part& part, const SnapshotStatus& snapshot) {
    history::Lines lines;
    for (const std::string& node : snapshot.nodes_of.at(part.plan.shard)) {
      lines.push_back(&pledges_.emplace_back(desk_.env(), part.plan.shard, node));
    }
    const history::Answers answers = pin(lines, snapshot);
    for (const auto& answer : answers) {
      if (answer) return answer->reply.pinned();
    }
    return std::unexpected(answers.front().error());
  }

  Status keep_the_present() {
    TRY(await_commit());
    const std::string& name = plan_.undo.at(*plan_.whole.begin());
    inspect::SiteSnapshots snapshots(desk_.env(), desk_.config(), standby_);
    const auto undo = desk_.await<Result<SnapshotStatus>>([&](const auto& done) {
      snapshots.create({.name = name,
                        .databases = plan_.whole,
                        .keep = kRollbackSnapshotLife,
                        .is_of_second_copies = plan_.awaits_rejoin},
                       done);
    });
    TRY(undo);
    undo_id_ = undo->about.id();
    for (Part& part : parts_) {
      auto volumes = part.plan.volumes | std::views::filter([&](const config::Volume& volume) {
                       return plan_.whole.contains(volume.database);
                     });
      if (volumes.empty()) continue;
      for (const config::Volume& volume : volumes) {
        if (!undo->sizes.contains(volume.name)) return fail("{} lacks {}", name, volume.name);
      }
      const auto point = pledge(part, *undo);
      TRY(point);
      if (point->epoch() != plan_.epoch || point->source_lsn() < part.journal_end) {
        return fail("{} lacks the last writes of {}, so it would be no way back", name,
                    part.plan.shard);
      }
    }
    return {};
  }

  admin::Desk& desk_;
  const RollbackPlan& plan_;
  std::optional<Nanos> age_;
  std::string standby_;
  bool needs_standby_;  // No promotion serves what is withheld.
  std::uint64_t undo_id_ = 0;
  std::deque<Part> parts_;
  std::deque<history::Line> pledges_;
};

Status interrupted(const RollbackOrder& order, const RollbackPlan& plan, const Error& error) {
  return fail(
      "{}. The volumes may refuse their clients until you run `tidemark rollback {} --to {}` again",
      error.message, fmt::join(order.databases, " "), plan.target.about.name());
}

// Carries `reunion` out, and then what was ordered.
Status reunite(admin::Desk& desk, RollbackOrder order, const RollbackPlan& plan,
               const RollbackPlan& reunion, const RollbackEvents& events, Meter& meter) {
  order.to = plan.target.about.name();
  {
    Rollback first(desk, {.site = order.site, .databases = order.databases}, reunion, meter);
    TRY(first.prepare({[](const RollbackPlan&) { return Status{}; }, events.stop_engines}));
    if (const Status rewritten = first.rewrite(); !rewritten)
      return interrupted(order, plan, rewritten.error());
  }
  const Status second = roll_back(desk, order, events, meter);
  if (second) return {};
  return fail("the earlier rollback has ended at {}, and then {}", reunion.target.about.name(),
              second.error().message);
}

}  // namespace

Status roll_back(admin::Desk& desk, const RollbackOrder& order, const RollbackEvents& events,
                 Meter& meter) {
  RollbackPlan plan;
  std::optional<Rollback> rollback;
  Status ready = plan_rollback(desk, order, plan);
  std::optional<RollbackPlan> reunion;
  auto prepare = [&]() -> Status {
    rollback.emplace(desk, order, plan, meter);
    if (is_split(plan)) TRY(rollback->await_commit());
    auto needed = plan_reunion(desk, plan);
    TRY(needed);
    reunion = std::move(*needed);
    return reunion ? events.confirm(plan) : rollback->prepare(events);
  };
  if (ready) ready = prepare();
  if (ready && reunion) return reunite(desk, order, plan, *reunion, events, meter);
  const history::proto::NamedSnapshot& target = plan.target.about;
  if (!ready) {
    rollback.reset();
    if (plan.has_made_target) try_to_delete(desk, plan.target_site, target.name());
    return fail("nothing was changed: {}", ready.error().message);
  }
  if (const Status rewritten = rollback->rewrite(); !rewritten) {
    return interrupted(order, plan, rewritten.error());
  }
  for (const RollbackPart& part : plan.parts) meter.progress.moved_bytes += part.erased_bytes;
  events.start_engines();
  if (const Status committed = rollback->await_commit(/*is_whole=*/true); !committed) {
    desk.say(
        fmt::format("The rollback is done, but a promotion would withhold its databases, as {}",
                    committed.error().message));
  }
  rollback.reset();
  auto is_done = [&](const std::string& database) { return order.databases.contains(database); };
  if (is_made_for_a_point(target.name()) && std::ranges::all_of(target.databases(), is_done)) {
    try_to_delete(desk, plan.target_site, target.name());
  }
  return {};
}

}  // namespace tidemark::restore
