#include "bench/commands.h"

#include "bench/scenario.h"

namespace tidemark::bench {

void add_commands(CLI::App& app) {
  CLI::App& bench = *app.add_subcommand("bench", "Measure one scenario, in a lab of its own");
  bench.require_subcommand(1);
  add_steady(bench);
}

}  // namespace tidemark::bench
