#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/command.h"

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
  add_promote_command(app);
  add_salvage_command(app);
  add_rejoin_command(app);
  add_restore_command(app);
  add_switchover_command(app);
  add_group_commands(app);
  add_limit_command(app);
  add_drill_commands(app);
  add_verify_command(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "tidemark: %s\n", error.what());
  return 1;
}
