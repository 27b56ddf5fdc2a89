// The commands that change or show which shards and volumes the group has, and which of them serve.
#include <ranges>
#include <set>

#include "admin/confirm.h"
#include "admin/detachment.h"
#include "admin/reload.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/reader.h"
#include "group/placement.h"
#include "history/lost_past.h"
#include "notes/lagging_files.h"
#include "rejoin/carry_back.h"

namespace tidemark::cli {
namespace {

struct Options {
  std::vector<std::string> names;
  bool yes = false;
  bool dry_run = false;
  bool leaves_stale_files = false;
  bool takes_a_mix = false;
  bool trusts_etcd = false;
};

CLI::App& add_errand(CLI::App& app, const std::string& name, const std::string& description,
                     const std::function<Status(admin::Desk&, const Invocation&)>& errand) {
  return add_site_command(app, name, description, [errand](const Invocation& invocation) -> Status {
    const auto opened = Session::open(invocation);
    TRY(opened);
    return errand((*opened)->desk(), invocation);
  });
}

// An operator knows a dead host by its node or by its databases. Other names are left as they are.
Result<std::vector<std::string>> shards_named(admin::Desk& desk,
                                              const std::vector<std::string>& names) {
  const config::Config& config = desk.config();
  wire::SiteRecord record = wire::first_record(config.first_source);
  if (std::ranges::find_first_of(names, std::views::keys(config.nodes)) != names.end()) {
    for (const auto& [name, site] : config.sites) wire::raise(record, desk.ask(name).highest);
  }
  std::set<std::string> shards;
  for (const std::string& name : names) {
    std::set<std::string> found;
    for (const auto& [shard_name, shard] : config.shards) {
      const group::Placement placement(config, record.epoch(), shard);
      if (placement.owner() == name || placement.standby_copies().front() == name ||
          std::ranges::count(shard.volumes, name, &config::Volume::database) > 0) {
        found.insert(shard_name);
      }
    }
    if (found.empty() && config.nodes.contains(name) && !config.shards.contains(name)) {
      return fail("nothing was changed: node {} owns no shard, so it holds nothing back", name);
    }
    shards.merge(found.empty() || config.shards.contains(name) ? std::set{name} : found);
  }
  return std::vector(shards.begin(), shards.end());
}

Status detach_shards(admin::Desk& desk, const Options& options) {
  const auto shards = shards_named(desk, options.names);
  TRY(shards);
  auto on_plan = [&config = desk.config()](const std::vector<std::string>& chosen) {
    report() = {{"shards", chosen},
                {"databases", status::databases_with(config, status::volumes_of(config, chosen))}};
  };
  on_plan({});
  return admin::detach(desk, *shards, options.yes, on_plan);
}

Status attach_databases(admin::Desk& desk, const std::string& site, const Options& options) {
  auto on_plan = [](const std::vector<std::string>& chosen) { report()["databases"] = chosen; };
  on_plan({});
  return admin::attach(desk, site, options.names, options.yes, options.takes_a_mix,
                       rejoin::ending_mixes_at(desk), on_plan);
}

Status reload_file(const Invocation& invocation, const Options& options) {
  const auto file = load_site_file(invocation);
  TRY(file);
  const auto opened = Session::open(invocation, *file);
  TRY(opened);
  Session& session = **opened;
  std::optional<admin::ReloadPlan> plan;
  Status outcome =
      admin::reload(session.desk(), *file,
                    [&](const std::string& site) -> env::Etcd& { return session.etcd_of(site); },
                    notes::read_lagging_files, history::past_lost_with_copies,
                    {.may_remove = options.yes,
                     .leaves_stale_files = options.leaves_stale_files,
                     .is_dry_run = options.dry_run,
                     .plan = &plan,
                     .standby_patience = 3s});
  if (!plan) return outcome;
  report() = {{"changes", plan->changes},
              {"removals", plan->removals},
              {"silent_nodes", plan->silent_nodes}};
  const bool differs = !plan->changes.empty() || !plan->removals.empty();
  if (outcome && options.dry_run && differs) set_outcome(Outcome::kDiffers);
  return outcome;
}

Status print_config(const Invocation& invocation) {
  const auto opened = open_to_read(invocation);
  TRY(opened);
  const std::string& text = (*opened)->group_text();
  if (text.empty()) {
    return fail("no node of site {0} that answers holds a config: see `tidemark status --site {0}`",
                invocation.site);
  }
  report()["text"] = text;
  if (!speaks_json()) fmt::print("{}", text);
  return {};
}

}  // namespace

void add_group_commands(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& detach = add_errand(
      app, "detach", "Let the group go on without shards that are away",
      [options](admin::Desk& desk, const Invocation&) { return detach_shards(desk, *options); });
  detach.add_option("shard", options->names,
                    "Or a node, or a database. Default: all that hold the recovery point back");
  detach.add_flag("--yes", options->yes, "Do it. Without this, only say which databases leave");

  CLI::App& attach =
      add_errand(app, "attach", "Serve databases that a promotion withheld, as they are",
                 [options](admin::Desk& desk, const Invocation& invocation) {
                   return attach_databases(desk, invocation.site, *options);
                 });
  attach.add_option("database", options->names, "Default: all that are withheld");
  attach.add_flag("--yes", options->yes, "Do it. Without this, only name them");
  attach.add_flag("--even-if-mixed", options->takes_a_mix,
                  "Also those that a carry-back or rollback left half done");

  CLI::App& confirm =
      add_errand(app, "confirm", "Let a source site that was down serve, while the other is silent",
                 [options](admin::Desk& desk, const Invocation& invocation) {
                   return admin::confirm(desk, invocation.site, options->yes, options->trusts_etcd);
                 });
  confirm.add_flag("--trust-etcd", options->trusts_etcd,
                   "Also vouch that its etcd was not put back from a backup");
  confirm.add_flag("--yes", options->yes, "Do it. Without this, only say what you vouch for");

  CLI::App& reload = add_site_command(
      app, "reload", "Make this file the config of every node in both sites",
      [options](const Invocation& invocation) { return reload_file(invocation, *options); });
  reload.add_flag("--yes", options->yes,
                  "Allow removals, and a shorter history. No volume's file is deleted");
  reload.add_flag("--without-last-writes", options->leaves_stale_files,
                  "Remove a shard that does not serve, though its files lack its last writes");
  reload.add_flag("--dry-run", options->dry_run,
                  "Only say what would change. Exit with 2 if anything");

  add_site_command(app, "config", "Print the config that the site's nodes run on", print_config);
}

}  // namespace tidemark::cli
