#include <fmt/ranges.h>

#include "cli/backup_folder.h"
#include "cli/command.h"
#include "cli/long_run.h"
#include "cli/output.h"
#include "devices/release.h"
#include "restore/backup_restore.h"

namespace tidemark::cli {
namespace {

struct RestoreBackupOptions {
  BackupChoice choice;
  bool without_standby = false;
  bool yes = false;
};

// The check reads the whole backup, which can take hours. The session then has the newest config.
Result<CheckedBackup> check(Session& session, const BackupChoice& choice) {
  const auto checker = session.env().loop.worker("check", env::Priority::kBackground);
  auto checked = session.await<Result<CheckedBackup>>([&](auto done) {
    checker->compute([&] { return check_backup(session.config(), choice); }, done);
  });
  TRY(checked);
  const auto databases = databases_of(session.config());
  TRY(session.retake_group_config(wire::kStallGrace));
  if (databases_of(session.config()) != databases) {
    return fail("a reload has changed the group's databases meanwhile. Run this again");
  }
  for (const std::string& folder : checked->unsummed_folders) {
    fmt::print(stderr, "{} has no checksums, so damage in its data cannot be found.\n", folder);
  }
  return checked;
}

void describe(const restore::BackupOrder& order, const restore::Backup& backup,
              const restore::RollbackPlan& plan) {
  report() = {{"folder", backup.name}, {"databases", order.databases}, {"withheld", plan.withheld}};
  fmt::print(
      "Overwriting {} with the backup in {}.\nMapped engines stop, and start again. Other clients "
      "are cut off, and the exports get new names.\nTHIS CANNOT BE UNDONE, unless you have made a "
      "snapshot.\n",
      fmt::join(order.databases, ", "), backup.name);
  for (const std::string& database : plan.withheld) {
    fmt::print("{} stays withheld until `tidemark attach`.\n", database);
  }
  std::fflush(stdout);
}

Status restore_backup(const Invocation& invocation, const RestoreBackupOptions& options) {
  const auto opened = Session::open(invocation);
  TRY(opened);
  Session& session = **opened;
  TRY(session.check_nothing_is_left_out(session.site()));
  const auto checked = check(session, options.choice);
  if (!checked) return fail("nothing was changed: {}", checked.error().message);
  const restore::Backup& backup = checked->backup;
  const restore::BackupOrder order{session.site(), checked->databases, options.without_standby};

  restore::Progress progress;
  Forecast forecast;
  const Ticker ticker(session.env().loop, [&] {
    if (progress.passed_bytes == 0) return;
    const double share =
        static_cast<double>(progress.passed_bytes) / static_cast<double>(progress.total_bytes);
    fmt::print(stderr, "{:.1f}% restored, {} moved{}\n", 100 * share,
               config::format_size(progress.moved_bytes),
               forecast.time_left(share, session.env().clock.steady()));
  });
  auto confirm = [&](const restore::RollbackPlan& plan) -> Status {
    describe(order, backup, plan);
    if (!options.yes) set_outcome(Outcome::kNeedsYes);
    return options.yes ? Status{} : fail("add --yes to restore it");
  };
  std::optional<devices::Release> release;
  auto stop_engines = [&](const std::set<std::string>& nodes) {
    release.emplace(session.env(), order.databases);
    return session.await<Status>([&](auto done) { release->await(nodes, done); });
  };
  admin::Desk desk(session.env(), session.config(), session.waiter(),
                   [](const std::string& line) { fmt::print(stderr, "{}.\n", line); });
  Status outcome = restore::restore_backup(
      desk, order, backup, {confirm, stop_engines, [&] { release.reset(); }}, progress);

  if (!report().empty()) {
    report().update({{"done", outcome.has_value()}, {"moved_bytes", progress.moved_bytes}});
  }
  if (outcome) {
    fmt::print("Restored, with {} moved. `tidemark exports` lists the new names.\n",
               config::format_size(progress.moved_bytes));
  }
  return outcome;
}

}  // namespace

void add_restore_backup_command(CLI::App& app) {
  auto options = std::make_shared<RestoreBackupOptions>();
  CLI::App& command = add_site_command(
      app, "restore-backup", "Overwrite databases with a backup of them",
      [options](const Invocation& invocation) { return restore_backup(invocation, *options); });
  command.add_option("FOLDER", options->choice.folder, "One backup that tidemark-backup made")
      ->required();
  command.add_option("--database", options->choice.databases, "Only these databases");
  command.add_option("--without-volume", options->choice.without_volumes,
                     "Restore although this volume has been removed since");
  command.add_flag("--without-standby", options->without_standby,
                   "The standby is gone, so do not wait for it");
  command.add_flag("--yes", options->yes, "Carry out the plan, and do not only print it");
}

}  // namespace tidemark::cli
