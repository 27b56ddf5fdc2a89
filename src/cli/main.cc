#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/command.h"

namespace {

// What a monitor reads as "unknown". No command gives it a meaning of its own.
constexpr int kBadUsage = 3;

int run(CLI::App& app, int argc, char** argv) {
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& outcome) {
    return outcome.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return app.exit(error);  // --help and --version.
    if (!app.get_subcommands().empty()) {
      app.exit(error);
      return kBadUsage;
    }
    if (argc > 1) fmt::print(stderr, "tidemark: \"{}\" is not a command\n\n", argv[1]);
    fmt::print(stderr, "{}", app.help());
    return kBadUsage;
  }
}

}  // namespace

int main(int argc, char** argv) try {
  using namespace tidemark::cli;
  CLI::App app("Keeps a remote site's copy of block volumes current and in write order.",
               "tidemark");
  app.set_version_flag("--version", "tidemark " TIDEMARK_VERSION);
  app.require_subcommand(1);
  add_init_command(app);
  add_doctor_command(app);
  add_certs_command(app);
  add_node_command(app);
  add_status_command(app);
  add_exports_command(app);
  add_map_commands(app);
  add_move_command(app);
  add_promote_command(app);
  add_salvage_command(app);
  add_rejoin_command(app);
  add_restore_command(app);
  add_rollback_command(app);
  add_switchover_command(app);
  add_group_commands(app);
  add_limit_command(app);
  add_drill_commands(app);
  add_snapshot_commands(app);
  add_verify_command(app);
  return run(app, argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "tidemark: %s\n", error.what());
  return 1;
}
