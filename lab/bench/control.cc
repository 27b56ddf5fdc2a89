// control: what the commands and the commits cost in a large group, under a light load.
#include "bench/scenario.h"
#include "lab/examiner.h"
#include "lab/group_files.h"

namespace tidemark::bench {
namespace {

using enum lab::Site;

constexpr Nanos kPatience = 2min;
constexpr double kWritesPerSecond = 1000;

Result<Figures> measure(Rig& rig, const Setup& setup) {
  const lab::Examiner examiner(rig.lab(), {}, kPatience);
  Figures figures;
  const auto time = [&](const char* name, const std::string& verb, lab::Site site) -> Status {
    const Nanos began = workload::boot_time();
    TRY(examiner.order({verb}, site));
    figures[name] = to_seconds(workload::boot_time() - began);
    return {};
  };
  TRY(rig.start_load(kWritesPerSecond * workload::mean_write_bytes(setup.load.mix)));
  TRY(rig.wait_for_standby(kPatience));
  const auto first = rig.read();
  TRY(first);
  std::this_thread::sleep_for(setup.duration);
  const auto last = rig.read();
  TRY(last);
  figures["usage"] = usage_between(*first, *last);
  TRY(time("status_of_the_source_seconds", "status", kEast));
  TRY(time("status_of_the_standby_seconds", "status", kWest));
  TRY(lab::set_volume(rig.lab().layout(), "mbx000", "new.data", 2 * kMiB));
  TRY(time("reload_with_a_new_volume_seconds", "reload", kEast));
  TRY(lab::remove_volume(rig.lab().layout(), "mbx000", "new.data"));
  TRY(examiner.order({"reload", "--yes"}, kEast));
  TRY(rig.end_load());
  TRY(rig.wait_for_standby(kPatience));
  const auto failover = rig.fail_over(true);
  TRY(failover);
  figures.update(*failover);
  return figures;
}

}  // namespace

void add_control(CLI::App& bench) {
  Setup defaults = full_size(3s);
  defaults.lab.hosts = 100;
  defaults.lab.standby_nodes = 20;
  defaults.lab.volume_size = "2MiB";
  defaults.lab.journal_size = "4MiB";
  defaults.databases_per_host = 20;
  defaults.placement = Placement::kInMemory;
  add_scenario(bench, "control", "`status`, `reload` and `promote` with 4,000 volumes", defaults,
               [](const Setup& setup) {
                 return Rig::with(setup, [&](Rig& rig) { return measure(rig, setup); });
               });
}

}  // namespace tidemark::bench
