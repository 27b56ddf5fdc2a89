// latency: what replication adds to a write in a burst, an outage and a resync. The same three
// loads run first without replication and then with it.
#include "bench/backlog_setup.h"
#include "bench/scenario.h"

namespace tidemark::bench {
namespace {

struct Stage {
  const char* name;
  double of_link;
  bool is_link_up;
};
constexpr std::array kStages{Stage{"burst", kBurstOfLink, true},
                             Stage{"outage", kResyncOfLink, false},
                             Stage{"resync", kResyncOfLink, true}};

Result<Figures> measure(Rig& rig, const Setup& setup) {
  Figures figures;
  for (const Stage& stage : kStages) {
    TRY(rig.start_load(stage.of_link * setup.link_bytes_per_second()));
    TRY(rig.set_link_up(stage.is_link_up));
    TRY(rig.wait_for(setup.duration));
    const auto load = rig.end_load();
    TRY(load);
    figures[stage.name] = figures_of(*load);
  }
  const auto image = rig.check_last_copy();
  TRY(image);
  figures["image"] = *image;
  return figures;
}

Result<Figures> compare(Setup setup) {
  Figures figures;
  for (const bool replicate : {false, true}) {
    setup.lab.replicate = replicate;
    const auto run = Rig::with(setup, [&](Rig& rig) { return measure(rig, setup); });
    TRY(run);
    figures[replicate ? "replicated" : "unreplicated"] = *run;
  }
  for (const Stage& stage : kStages) {
    const auto p99 = [&](const char* run) {
      return figures.at(run).at(stage.name).at("latency").at("p99_seconds").get<double>();
    };
    const double added = p99("replicated") - p99("unreplicated");
    figures["added_at_p99"][fmt::format("{}_seconds", stage.name)] = added;
  }
  return figures;
}

}  // namespace

void add_latency(CLI::App& bench) {
  Setup defaults = backlog_setup();
  defaults.load.overwrite = true;  // So that the applier has old content to save.
  defaults.duration = 30s;
  add_scenario(bench, "latency",
               "Write latency in a burst, an outage and a resync, with and without replication",
               defaults, compare);
}

}  // namespace tidemark::bench
