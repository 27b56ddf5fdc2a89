// peers: small writes against other NBD servers. First the latency of each kind of write at one
// host's share of the peak, and then durable writes at rates that few servers reach.
#include "bench/contest.h"
#include "bench/scenario.h"
#include "lab/scratch.h"

namespace tidemark::bench {
namespace {

using workload::Durability;

constexpr double kHostWritesPerSecond = 2500;
constexpr std::array kKinds{std::pair{"fua", Durability::kFua},
                            std::pair{"flushed", Durability::kFlush},
                            std::pair{"plain", Durability::kPlain}};

Result<workload::LoadReport> write_to(const Contender& server, const Setup& setup,
                                      Durability durability, double writes_per_second) {
  if (lab::is_interrupted()) return fail("interrupted");
  workload::LoadOptions options = setup.load;
  options.exports = server.exports;
  options.record = server.folder / "record";
  if (std::filesystem::exists(options.record)) options.after = options.record;
  options.durability = durability;
  options.phases = {{writes_per_second, setup.duration}};
  options.drain_timeout = 1min;
  auto load = workload::run_load(options);
  TRY(load);
  TRY(check_answers(*load));
  return load;
}

Result<Figures> measure(const Contender& server, const Setup& setup,
                        const std::vector<double>& rates) {
  Figures figures;
  for (const auto& [name, durability] : kKinds) {
    const auto load = write_to(server, setup, durability, kHostWritesPerSecond);
    TRY(load);
    figures[name] = figures_of(load->latency);
  }
  for (const double rate : rates) {
    const double cpu_before = usage_of(server.pid).cpu_seconds;
    const auto load = write_to(server, setup, Durability::kFua, rate);
    TRY(load);
    TRY(server.settle());  // Shipping is part of the cost.
    const double cpu = usage_of(server.pid).cpu_seconds - cpu_before;
    figures[fmt::format("fua_at_{:.0f}", rate)] = {
        {"writes_per_second", std::llround(load->writes_per_second)},
        {"per_core", std::llround(static_cast<double>(load->acknowledged) / std::max(cpu, 0.01))},
        {"p99_seconds", to_seconds(load->latency.p99)}};
  }
  const auto exports = server.final_exports();
  TRY(exports);
  const auto image = check_image(*exports, server.folder / "record", true);
  TRY(image);
  figures["image"] = image->at("verdict");
  return figures;
}

}  // namespace

void add_peers(CLI::App& bench) {
  const auto rates = std::make_shared<std::vector<double>>(std::vector{30e3, 100e3});
  const auto run = [rates](const Setup& setup) {
    return run_contest(setup,
                       [&](const Contender& server) { return measure(server, setup, *rates); });
  };
  add_scenario(bench, "peers", "Small writes on one host, against nbdkit and qemu-storage-daemon",
               contest_setup(2s), run)
      .add_option("--rates", *rates, "Durable writes a second to offer, one load for each")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

}  // namespace tidemark::bench
