// `tidemark-lab bench SCENARIO`: measurements that bring up their own lab and check its image.
#pragma once

#include <CLI/CLI.hpp>

namespace tidemark::bench {

void add_commands(CLI::App& app);

}  // namespace tidemark::bench
