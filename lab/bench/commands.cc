#include "bench/commands.h"

#include "bench/scenario.h"

namespace tidemark::bench {

void add_commands(CLI::App& app) {
  CLI::App& bench = *app.add_subcommand("bench", "Measure one scenario, in a lab of its own");
  bench.footer("The lab lives under TMPDIR; TMPDIR=/dev/shm takes the disk out of the figures.");
  bench.require_subcommand(1);
  add_rows(bench);
  add_ceilings(bench);
  add_cold(bench);
  add_steady(bench);
  add_burst(bench);
  add_resync(bench);
  add_latency(bench);
  add_outage(bench);
  add_idle(bench);
  add_promotion(bench);
  add_operations(bench);
  add_handover(bench);
  add_move(bench);
  add_bulk(bench);
  add_control(bench);
  add_transfer(bench);
  add_codec(bench);
  add_replay(bench);
}

}  // namespace tidemark::bench
