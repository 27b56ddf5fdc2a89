// burst: writes at 4/3 of the link, and then at half of it until the lag is normal. Data that
// neither compresses nor folds leaves a lag of at least a quarter of the burst's length, and at
// least a third once the last of it crosses.
#include "bench/backlog_setup.h"
#include "bench/scenario.h"

namespace tidemark::bench {
namespace {

constexpr double kAfterOfLink = 0.5;
constexpr int kPatience = 4;  // Times the burst's length.
constexpr Nanos kRestartLimit = 1min;

Status restart_each_source_node(Rig& rig) {
  for (const lab::Member& node : rig.lab().layout().nodes_of(lab::Site::kEast)) {
    TRY(rig.lab().stop({node}));
    TRY(rig.lab().start({node}));
    TRY(rig.lab().wait_until_ready(kRestartLimit));
  }
  return {};
}

Result<Figures> measure(Rig& rig, const Setup& setup, bool restarts) {
  const double link = setup.link_bytes_per_second();
  const auto first = rig.read();
  TRY(first);
  TRY(rig.start_load(kBurstOfLink * link, setup.duration, kAfterOfLink * link));
  const auto end = rig.wait_for(setup.duration);
  TRY(end);
  if (restarts) TRY(restart_each_source_node(rig));
  const Nanos limit = end->at + 10s + setup.duration * kPatience;
  const auto last = rig.wait_until(Nanos::max() / 2, [&](const Reading& reading) {
    return reading.is_caught_up() || reading.at > limit;
  });
  TRY(last);
  auto load = rig.end_load();
  TRY(load);
  const auto image = rig.fail_over(false);
  TRY(image);

  const double length = to_seconds(setup.duration);
  const double lag = end->lag_seconds.value_or(length);
  const double peak = to_seconds(load->lag[name_of(lab::Site::kWest)].lag.max);
  const double took = to_seconds(last->at - end->at);
  const double ideal = end->backlog_bytes / ((1 - kAfterOfLink) * link);
  return Figures{{"writes", figures_of(*load)},
                 {"final_lag_per_duration", ratio(lag, length)},
                 {"highest_lag_seconds", peak},
                 {"highest_lag_per_duration", ratio(peak, length)},
                 {"final_backlog_bytes", end->backlog_bytes},
                 {"link", link_between(*first, *end, link)},
                 {"usage", usage_between(*first, *end)},
                 {"way_back",
                  {{"caught_up", last->is_caught_up()},
                   {"took_seconds", took},
                   {"took_per_ideal", ratio(took, ideal)}}},
                 {"source_disks", disk_reads_between(*first, *last)},
                 {"image", *image}};
}

}  // namespace

void add_burst(CLI::App& bench) {
  Setup defaults = backlog_setup();
  defaults.duration = 120s;
  const auto restarts = std::make_shared<bool>();
  add_scenario(bench, "burst", "Writes at 4/3 of the link, the way back, and a failover", defaults,
               [restarts](const Setup& setup) {
                 return Rig::with(setup, [&](Rig& rig) { return measure(rig, setup, *restarts); });
               })
      .add_flag("--rolling-restart", *restarts, "Restart each source node in turn as it ends");
}

}  // namespace tidemark::bench
