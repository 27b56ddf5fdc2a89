// burst: writes at 4/3 of the link. Data that neither compresses nor folds then leaves a lag of at
// least a quarter of the burst's length, and at least a third once the last of it crosses.
#include "bench/backlog_setup.h"
#include "bench/scenario.h"

namespace tidemark::bench {
namespace {

Result<Figures> measure(Rig& rig, const Setup& setup) {
  const auto first = rig.read();
  TRY(first);
  TRY(rig.start_load(kBurstOfLink * setup.link_bytes_per_second()));
  const auto last = rig.wait_for(setup.duration);
  TRY(last);
  auto load = rig.end_load();
  TRY(load);
  const auto image = rig.fail_over(false);
  TRY(image);
  // The lag rises between commits and falls at each, so its end value is taken at its worst.
  const double lag = to_seconds(load->lag[name_of(lab::Site::kWest)].lag.max);
  return Figures{{"writes", figures_of(*load)},
                 {"highest_lag_seconds", lag},
                 {"highest_lag_per_duration", ratio(lag, load->seconds)},
                 {"final_backlog_bytes", last->backlog_bytes},
                 {"link", link_between(*first, *last, setup.link_bytes_per_second())},
                 {"usage", usage_between(*first, *last)},
                 {"image", *image}};
}

}  // namespace

void add_burst(CLI::App& bench) {
  Setup defaults = backlog_setup();
  defaults.duration = 120s;
  add_scenario(bench, "burst", "Writes at 4/3 of the link, then a failover", defaults,
               [](const Setup& setup) {
                 return Rig::with(setup, [&](Rig& rig) { return measure(rig, setup); });
               });
}

}  // namespace tidemark::bench
