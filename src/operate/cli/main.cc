#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <span>
#include <sstream>

#include "cli/command.h"
#include "cli/crash_trace.h"
#include "cli/errand.h"
#include "cli/output.h"
#include "cli/streams.h"

namespace {

using namespace tidemark::cli;

// The command line could not be parsed, so no command has looked for --json.
int refuse_usage(std::span<char*> words, const std::string& why) {
  if (std::ranges::count(words, std::string_view("--json")) > 0) begin_json();
  set_outcome(Outcome::kBadUsage);
  return finish(tidemark::fail("{}", why));
}

int run(CLI::App& app, int argc, char** argv) {
  const std::span words(argv, argc);
  note_command_line(words);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& outcome) {
    return outcome.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) {  // --help and --version.
      std::ostringstream text;
      app.exit(error, text);
      fmt::print("{}", text.str());
      return finish({});
    }
    const bool is_no_command = app.get_subcommands().empty();
    const int exit_code = refuse_usage(words, is_no_command && argc > 1
                                                  ? fmt::format("\"{}\" is not a command", argv[1])
                                                  : error.what());
    fmt::print(stderr, "{}",
               is_no_command ? "\n" + app.help() : "Run with --help for more information.\n");
    return exit_code;
  } catch (const std::exception& error) {
    return finish(tidemark::fail("{}", error.what()));
  }
}

}  // namespace

int main(int argc, char** argv) try {
  guard_standard_streams();
  trace_crashes();
  CLI::App app("Keeps a remote site's copy of block volumes current and in write order.",
               "tidemark");
  app.set_version_flag("--version", "tidemark " TIDEMARK_VERSION);
  app.require_subcommand(1);
  add_init_command(app);
  add_doctor_command(app);
  add_certs_command(app);
  add_node_command(app);
  add_status_command(app);
  add_log_command(app);
  add_exports_command(app);
  add_map_commands(app);
  add_move_command(app);
  add_promote_command(app);
  add_salvage_command(app);
  add_rejoin_command(app);
  add_restore_command(app);
  add_rollback_command(app);
  add_restore_backup_command(app);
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
