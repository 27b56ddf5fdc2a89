// The `load` and `check` subcommands. A failure is printed, and thrown as CLI::RuntimeError.
#pragma once

#include <CLI/CLI.hpp>

namespace tidemark::workload {

void add_commands(CLI::App& app);

}  // namespace tidemark::workload
