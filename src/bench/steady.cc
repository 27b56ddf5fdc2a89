// steady: a constant load on a healthy link. The defaults are the customer's peak.
#include "bench/scenario.h"
#include "config/quantity.h"

namespace tidemark::bench {
namespace {

constexpr double kPeakWritesPerSecond = 150'000;

// A bare number is writes a second; one with a unit is bytes a second.
Result<double> bytes_per_second(const std::string& rate, workload::Mix mix) {
  double writes = 0;
  if (CLI::detail::lexical_cast(rate, writes)) return writes * workload::mean_write_bytes(mix);
  const auto bytes = config::parse_rate(rate);
  TRY(bytes);
  return static_cast<double>(*bytes);
}

Result<Figures> measure(Rig& rig, const Setup& setup, double rate) {
  const auto first = rig.read();
  TRY(first);
  TRY(rig.start_load(rate));
  const auto last = rig.wait_for(setup.duration);
  TRY(last);
  auto load = rig.end_load();
  TRY(load);
  Figures figures{{"writes", figures_of(*load)}};
  if (setup.lab.replicate) {
    const workload::LagReport& lag = load->lag[name_of(lab::Site::kWest)];
    figures["lag"] = figures_of(lag.lag);
    figures["lag"]["unknown_samples"] = lag.unknown;
    figures["final_backlog_bytes"] = last->backlog_bytes;
    figures["link"] = link_between(*first, *last, setup.link_bytes_per_second());
    figures["cuts"] = cuts_between(*first, *last);
  }
  figures["usage"] = usage_between(*first, *last);
  const auto image = setup.lab.replicate ? rig.fail_over(false) : rig.check_east();
  TRY(image);
  figures["image"] = *image;
  return figures;
}

}  // namespace

void add_steady(CLI::App& bench) {
  const auto rate =
      std::make_shared<std::string>(fmt::format("{:.0f}", kPeakWritesPerSecond * machine_scale()));
  const auto run = [rate](const Setup& setup) -> Result<Figures> {
    const auto bytes = bytes_per_second(*rate, setup.load.mix);
    TRY(bytes);
    return Rig::with(setup, [&](Rig& rig) { return measure(rig, setup, *bytes); });
  };
  const Setup defaults{.lab = {.hosts = 60, .standby_nodes = 6, .split = true},
                       .duration = 30s,
                       .databases_per_host = 400.0 / 60};
  add_scenario(bench, "steady", "A constant load on a healthy link, then a failover", defaults, run)
      .add_option("--rate", *rate, "Writes a second, or bytes a second such as 250MB/s")
      ->capture_default_str();
}

}  // namespace tidemark::bench
