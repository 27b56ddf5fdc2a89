#include <malloc.h>

#include <CLI/CLI.hpp>

#include "base/units.h"
#include "simulation/strike.h"
#include "simulation/sweep.h"

int main(int argc, char** argv) try {
  using namespace tidemark;
  CLI::App app(
      "Runs whole groups under random faults, and checks every promise. Set "
      "TIDEMARK_SIM_LOG=1 to see a run's logs.",
      "tidemark-sim");
  simulation::SweepOptions options;
  auto parse_seeds = [&](const std::string& text) {
    const std::size_t dots = text.find("..");
    if (!CLI::detail::lexical_cast(text.substr(0, dots), options.first) ||
        !CLI::detail::lexical_cast(dots == text.npos ? text : text.substr(dots + 2),
                                   options.last) ||
        options.first > options.last) {
      throw CLI::ValidationError("--seeds", "give one seed, or FIRST..LAST");
    }
  };
  std::vector<std::string> outside;
  for (const simulation::Strike& strike : simulation::all_strikes()) {
    if (strike.breaks_assumptions) outside.emplace_back(strike.name);
  }
  app.add_option_function<std::string>("--seeds", parse_seeds, "One seed, or FIRST..LAST")
      ->required();
  app.add_option("--jobs", options.jobs, "Seeds to run at once")->check(CLI::Range(1, 256));
  app.add_option("--most-failures", options.most_failures, "Stop after this many")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--outside", options.outside, "Also break this assumption")
      ->check(CLI::IsMember(outside));
  CLI11_PARSE(app, argc, argv);
  // Giving memory back to the kernel between seeds would cost more than the seeds do.
  mallopt(M_MMAP_THRESHOLD, 16 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 512 * kMiB);
  return simulation::sweep(options) ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "tidemark-sim: %s\n", error.what());
  return 2;
}
