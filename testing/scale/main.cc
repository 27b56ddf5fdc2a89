// tidemark-scale: the lag of large sites, in simulated time. See docs/contributing/benchmarks.md.
#include <CLI/CLI.hpp>
#include <cstdio>

#include "scale/busiest.h"
#include "scale/model.h"

namespace tidemark::scale {
namespace {

double ms(Nanos time) { return to_seconds(time) * 1e3; }

double ms_at(const std::vector<Nanos>& sorted, double share) {
  return ms(sorted[static_cast<std::size_t>(share * static_cast<double>(sorted.size() - 1))]);
}

// False if the run broke a promise.
bool print_row(const Plan& plan) {
  const Result<Figures> figures = run(plan);
  if (!figures) return fmt::print(stderr, "{}\n", figures.error().message), false;
  const Ledger::Verdict& verdict = figures->verdict;
  fmt::print(
      "| {} | {} | {} | {:.0f}, {:.0f}, {:.0f} | {:.1f}, {:.1f} | {:.1f}%, {:.2f} | {}, {}, {} "
      "| {:.0f} | {}, {} |\n",
      plan.hosts, plan.is_lan ? "lan" : "jittery", plan.seed, ms_at(figures->lags, 0.5),
      ms_at(figures->lags, 0.99), ms_at(figures->lags, 1), ms_at(figures->writes, 0.5),
      ms_at(figures->writes, 0.99), 100 * figures->held_share, ms(figures->longest_hold),
      verdict.cuts, verdict.whole, verdict.checked, figures->cut_messages_per_second,
      verdict.out_of_order, verdict.understated);
  std::fflush(stdout);
  return verdict.out_of_order == 0 && verdict.understated == 0;
}

int print_busiest(BusiestPlan plan, const std::vector<std::uint64_t>& seeds) {
  fmt::print(
      "| Seed | Since due: p50, p99, most (ms) | Since sent | Round trip | Frames/s |\n"
      "|---|---|---|---|---|\n");
  const auto cell = [](const std::vector<Nanos>& sorted) {
    return fmt::format("{:.1f}, {:.1f}, {:.0f}", ms_at(sorted, 0.5), ms_at(sorted, 0.99),
                       ms_at(sorted, 1));
  };
  for (const std::uint64_t seed : seeds) {
    plan.seed = seed;
    const Result<BusiestFigures> figures = run(plan);
    if (!figures) return fmt::print(stderr, "{}\n", figures.error().message), 1;
    fmt::print("| {} | {} | {} | {} | {:.0f} |\n", seed, cell(figures->since_due),
               cell(figures->since_sent), cell(figures->round_trips), figures->frames_per_second);
  }
  return 0;
}

int run_command(int count, char** words) {
  CLI::App app("Measures the lag of large sites in simulated time, and checks their cuts.");
  Plan plan;
  std::vector<int> sizes{60, 300};
  std::vector<std::string> networks{"jittery", "lan"};
  std::vector<std::uint64_t> seeds{1};
  auto period_ms = plan.cut_period / 1ms;
  auto seconds = plan.length / 1s;
  int pause_gap_s = 0;
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", sizes, "Sizes of the source site")->check(CLI::Range(3, 1000));
  app.add_option("--network", networks)->check(CLI::IsMember(networks));
  app.add_option("--seeds", seeds);
  app.add_option("--seconds", seconds, "Of simulated time")->check(CLI::PositiveNumber);
  app.add_option("--rate", plan.writes_per_second, "Writes a second")
      ->check(CLI::Range(100, 1 << 20));
  app.add_option("--period-ms", period_ms, "Between cuts")->check(CLI::Range(1, 10'000));
  app.add_option("--pause-every", pause_gap_s, "Seconds between the pauses of each machine");
  app.add_flag("!--no-mirrors", plan.has_mirrors, "Answer writes from the host's own disk");
  BusiestPlan busiest;
  CLI::App* alone =
      app.add_subcommand("busiest", "One host's writes, from a client of fixed depth");
  alone->add_option("--rate", busiest.writes_per_second)->check(CLI::Range(100, 1 << 20));
  alone->add_option("--depth", busiest.depth)->check(CLI::PositiveNumber);
  alone->add_option("--bytes", busiest.write_bytes)->check(CLI::Range(512, 1 << 20));
  alone->add_option("--slowness", busiest.slowness, "Of its network")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, count, words);
  busiest.length = seconds * 1s;
  if (alone->parsed()) return print_busiest(busiest, seeds);
  plan.cut_period = period_ms * 1ms;
  plan.length = seconds * 1s;
  plan.pause_gap = pause_gap_s * 1s;

  fmt::print(
      "| Hosts | Network | Seed | Lag p50, p99, most (ms) | Write p50, p99 | Held, longest "
      "| Cuts, whole, checked | Cut messages/s | Out of order, understated |\n"
      "|---|---|---|---|---|---|---|---|---|\n");
  bool is_right = true;
  for (const int hosts : sizes) {
    for (const std::string& network : networks) {
      for (const std::uint64_t seed : seeds) {
        plan.hosts = hosts;
        plan.is_lan = network == "lan";
        plan.seed = seed;
        is_right &= print_row(plan);
      }
    }
  }
  return is_right ? 0 : 1;
}

}  // namespace
}  // namespace tidemark::scale

int main(int count, char** words) try {
  return tidemark::scale::run_command(count, words);
} catch (const std::exception& error) {
  std::fprintf(stderr, "tidemark-scale: %s\n", error.what());
  return 2;
}
