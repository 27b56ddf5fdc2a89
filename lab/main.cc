#include <sys/resource.h>

#include "bench/commands.h"
#include "lab/commands.h"
#include "workload/commands.h"

namespace {

// The lab holds a descriptor for each of its processes, and the load one for each volume.
void allow_many_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argc, char** argv) try {
  using namespace tidemark;
  allow_many_descriptors();
  CLI::App app("Runs both sites of a Tidemark group on one machine.", "tidemark-lab");
  app.require_subcommand(1);
  lab::add_up_commands(app);
  lab::add_link_commands(app);
  lab::add_member_commands(app);
  lab::add_slow_commands(app);
  workload::add_commands(app);
  lab::add_demo_command(app);
  lab::add_chaos_command(app);
  bench::add_commands(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "tidemark-lab: %s\n", error.what());
  return 1;
}
