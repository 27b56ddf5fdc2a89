#include "restore/backup_restore.h"

#include "base/join.h"
#include "config/quantity.h"
#include "restore/rollback_waits.h"
#include "ship/layout.h"

namespace tidemark::restore {
namespace {

Status check_fits(const RollbackPlan& plan, const Backup& backup) {
  for (const RollbackPart& part : plan.parts) {
    for (const auto& [name, seen] : part.seen) {
      if (backup.sizes.at(name) <= ship::size_of(seen)) continue;
      return fail("volume {} is smaller than its backup: grow it to {} with `tidemark reload`",
                  name, config::format_size(backup.sizes.at(name)));
    }
  }
  return {};
}

class BackupRestore {
 public:
  BackupRestore(admin::Desk& desk, const BackupOrder& order, const RollbackPlan& plan,
                const Backup& backup, Progress& progress)
      : desk_(desk),
        plan_(plan),
        backup_(backup),
        // Before a rejoin nobody stands in, and no promotion serves what is withheld.
        needs_standby_(desk.config().replicate && !order.without_standby && !plan.awaits_rejoin &&
                       plan.withheld != order.databases) {
    for (const RollbackPart& part : plan.parts) parts_.emplace_back(desk, part, backup, progress);
  }

  // Changes no volume.
  Status prepare(const RollbackEvents& events) {
    TRY(check_fits(plan_, backup_));
    TRY(events.confirm(plan_));
    if (const Status committed = await_commit(std::nullopt); !committed) {
      return fail("{}. If that site is gone, add --without-standby", committed.error().message);
    }
    std::set<std::string> nodes;
    for (const Part& part : parts_) nodes.insert(part.plan.node);
    if (needs_standby_) TRY(desk_.try_etcd_from(nodes));
    TRY(events.stop_engines(nodes));
    return order_all([&](const RollbackPart& part, proto::Request& request) {
      request.mutable_halt()->set_epoch(plan_.epoch);
      for (const auto& [name, seen] : part.seen) *request.mutable_halt()->add_volumes() = seen;
    });
  }

  Status rewrite() {
    TRY(order_all([&](const RollbackPart& part, proto::Request& request) {
      proto::Begin& begin = *request.mutable_begin();
      begin.set_epoch(plan_.epoch);
      for (const config::Volume& volume : part.volumes) {
        begin.add_volumes(volume.name);
        (*begin.mutable_rollbacks())[volume.name].set_backup(backup_.name);
      }
    }));
    // A stand-in would ship the writes, but not the news that they are half a backup.
    TRY(await_commit(/*is_whole=*/false));
    for (const Part& part : parts_) TRY(await_bar_to_handover(desk_, plan_, part.plan.shard));
    TRY(for_each([](Part& part, const auto& done) { part.upload.run(done); }));
    return order_all([&](const RollbackPart& part, proto::Request& request) {
      auto& sizes = *request.mutable_finish()->mutable_sizes();
      for (const config::Volume& volume : part.volumes) {
        sizes[volume.name] = backup_.sizes.at(volume.name);
      }
    });
  }

 private:
  struct Part {
    Part(admin::Desk& desk, const RollbackPart& planned, const Backup& backup, Progress& progress)
        : plan(planned),
          source(desk.env(), plan.shard, plan.node),
          upload(desk.env(), source, backup, plan.volumes, progress) {}

    const RollbackPart& plan;
    SourceLine source;
    BackupUpload upload;
    std::uint64_t journal_end = plan.journal_end;
  };

  Status await_commit(std::optional<bool> is_whole) {
    if (!needs_standby_) return {};
    for (const Part& part : parts_) {
      TRY(await_commit_of(desk_, plan_, part.plan, part.journal_end, is_whole));
    }
    return {};
  }

  Status for_each(const auto& act) {
    return desk_.await<Status>([&](const auto& done) {
      const auto one_done = join(parts_.size(), done);
      for (Part& part : parts_) act(part, one_done);
    });
  }

  Status order_all(const std::function<void(const RollbackPart&, proto::Request&)>& fill) {
    return for_each([&](Part& part, const auto& done) {
      proto::Request request;
      fill(part.plan, request);
      part.source.ask(request, {}, [&part, done](const Result<proto::Reply>& reply) {
        if (reply) part.journal_end = std::max(part.journal_end, reply->journal_end());
        done(reply);
      });
    });
  }

  admin::Desk& desk_;
  const RollbackPlan& plan_;
  const Backup& backup_;
  bool needs_standby_;
  std::deque<Part> parts_;
};

}  // namespace

Status restore_backup(admin::Desk& desk, const BackupOrder& order, const Backup& backup,
                      const RollbackEvents& events, Progress& progress) {
  RollbackPlan plan;
  std::optional<BackupRestore> restore;
  Status ready = find_parts(desk, {.site = order.site, .databases = order.databases}, plan);
  if (ready) ready = restore.emplace(desk, order, plan, backup, progress).prepare(events);
  if (!ready) return fail("nothing was changed: {}", ready.error().message);
  if (const Status rewritten = restore->rewrite(); !rewritten) {
    return fail("{}. The volumes may refuse their clients until you run this again",
                rewritten.error().message);
  }
  events.start_engines();
  return {};
}

}  // namespace tidemark::restore
