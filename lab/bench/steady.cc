// steady and promoted: a constant load, before a disaster and after one. The defaults are the
// customer's peak.
#include "bench/scenario.h"
#include "lab/commands.h"
#include "lab/examiner.h"
#include "workload/choices.h"
#include "workload/histogram.h"
#include "workload/manifest.h"

namespace tidemark::bench {
namespace {

constexpr double kPeakWritesPerSecond = 150'000;
constexpr Nanos kWarmUp = 2s;

// Leaves out the moments in which cuts speed up and TCP opens its windows.
Result<Figures> lag_after_warm_up(const std::string& record) {
  const auto manifests = workload::read_manifests(record);
  TRY(manifests);
  const auto& samples = manifests->back().lag_samples;
  workload::Histogram lags;
  for (const workload::LagSample& sample : samples) {
    const Nanos since(sample.asked_at_boot_ns - samples.front().asked_at_boot_ns);
    if (since >= kWarmUp && sample.lag_ns >= 0) lags.record(Nanos(sample.lag_ns));
  }
  return figures_of(lags.summary());
}

// The first stays. Each later one replaces the one before, as those of a backup do.
Result<Reading> take_snapshots(Rig& rig, const Setup& setup, Nanos gap) {
  lab::Examiner examiner(rig.lab(), setup.load, 1min);
  for (int made = 0; gap * made < setup.duration; ++made) {
    TRY(examiner.order({"snapshot", "create", std::to_string(made)}, lab::Site::kWest));
    if (made > 1) {
      TRY(examiner.order({"snapshot", "delete", std::to_string(made - 1)}, lab::Site::kWest));
    }
    TRY(rig.wait_for(gap));
  }
  return rig.read();
}

Result<Figures> measure(Rig& rig, const Setup& setup, double rate, Nanos snapshot_gap) {
  const auto first = rig.read();
  TRY(first);
  TRY(rig.start_load(rate));
  const auto last =
      snapshot_gap > 0ns ? take_snapshots(rig, setup, snapshot_gap) : rig.wait_for(setup.duration);
  TRY(last);
  auto load = rig.end_load();
  TRY(load);
  Figures figures{{"writes", figures_of(*load)}};
  if (rig.is_replicating()) {
    const workload::LagReport& lag = load->lag[name_of(lab::Site::kWest)];
    figures["lag"] = figures_of(lag.lag);
    figures["lag"]["unknown_samples"] = lag.unknown;
    const auto settled = lag_after_warm_up(rig.record());
    TRY(settled);
    figures["lag_after_2_s"] = *settled;
    figures["shards_not_mirrored"] = last->exposed_shards;
    figures["final_backlog_bytes"] = last->backlog_bytes;
    figures["link"] = link_between(*first, *last, setup.link_bytes_per_second());
    figures["cuts"] = cuts_between(*first, *last);
  }
  figures["usage"] = usage_between(*first, *last);
  const auto image = rig.check_last_copy();
  TRY(image);
  figures["image"] = *image;
  return figures;
}

void add_peak(CLI::App& bench, const std::string& name, const std::string& summary,
              bool promotes_first) {
  const auto rate =
      std::make_shared<std::string>(fmt::format("{:.0f}", kPeakWritesPerSecond * machine_scale()));
  const auto snapshot_gap = std::make_shared<Nanos>();
  const auto run = [=](const Setup& setup) -> Result<Figures> {
    const auto writes = workload::parse_writes_per_second(*rate, setup.load.mix);
    TRY(writes);
    return Rig::with(setup, [&](Rig& rig) -> Result<Figures> {
      if (promotes_first) TRY(rig.promote());
      return measure(rig, setup, *writes * workload::mean_write_bytes(setup.load.mix),
                     *snapshot_gap);
    });
  };
  CLI::App& command = add_scenario(bench, name, summary, full_size(30s), run);
  if (!promotes_first) {
    lab::add_duration_option(command, "--snapshot-every", *snapshot_gap,
                             "Replace a snapshot this often");
  }
  command.add_option("--rate", *rate, "Writes a second, or bytes a second such as 250MB/s")
      ->capture_default_str();
}

}  // namespace

void add_steady(CLI::App& bench) {
  add_peak(bench, "steady", "A constant load on a healthy link, then a failover", false);
  add_peak(bench, "promoted", "A constant load on the promoted site, with no standby", true);
}

}  // namespace tidemark::bench
