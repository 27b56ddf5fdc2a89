// The commands that change which shards and volumes the group has.
#include "admin/detachment.h"
#include "admin/reload.h"
#include "cli/command.h"

namespace tidemark::cli {
namespace {

struct Options {
  std::vector<std::string> names;
  bool yes = false;
  bool dry_run = false;
};

CLI::App& add_errand(CLI::App& app, const std::string& name, const std::string& description,
                     const std::function<Status(admin::Desk&, const Target&)>& errand) {
  return add_site_command(app, name, description, [errand](const Target& target) -> Status {
    const auto opened = Session::open(target);
    TRY(opened);
    return errand((*opened)->desk(), target);
  });
}

}  // namespace

void add_group_commands(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App& detach = add_errand(app, "detach", "Let the group go on without shards that are away",
                                [options](admin::Desk& desk, const Target&) {
                                  return admin::detach(desk, options->names, options->yes);
                                });
  detach.add_option("shard", options->names, "Default: all that hold the recovery point back");
  detach.add_flag("--yes", options->yes, "Do it. Without this, only say which databases leave");

  CLI::App& attach =
      add_errand(app, "attach", "Serve databases that a promotion withheld, as they are",
                 [options](admin::Desk& desk, const Target& target) {
                   return admin::attach(desk, target.site, options->names, options->yes);
                 });
  attach.add_option("database", options->names, "Default: all that are withheld");
  attach.add_flag("--yes", options->yes, "Do it. Without this, only name them");

  CLI::App& reload =
      add_errand(app, "reload", "Have the nodes of both sites read their config file again",
                 [options](admin::Desk& desk, const Target&) {
                   return admin::reload(desk, options->yes, options->dry_run);
                 });
  reload.add_flag("--yes", options->yes, "Allow removals. No file is deleted");
  reload.add_flag("--dry-run", options->dry_run, "Only check the files, and say what would change");
}

}  // namespace tidemark::cli
