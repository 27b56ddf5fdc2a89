// The size of a simulated group. Its sites are east (the first source) and west, its nodes east-0,
// west-0, ..., and its shards s0, s1, ..., each with the volumes sN.log and sN.data.
#pragma once

#include "config/config.h"
#include "sim/random.h"

namespace tidemark::simulation {

struct Shape {
  int east_nodes = 3;
  int west_nodes = 2;
  int shards = 3;  // Shard N is at home on node N, modulo the site's nodes.
  std::uint64_t log_bytes = 64 * kKiB;
  std::uint64_t data_bytes = 448 * kKiB;
  std::uint64_t journal_bytes = 1 * kMiB;
  std::uint64_t save_bytes = 256 * kKiB;
  Nanos cut_period = 25ms;
  int target_copies = 2;
  config::Mirrors mirrors = config::Mirrors::kAuto;
  bool barrier_cuts = false;
  Nanos history_window{};
  // The volume files exist before the first start, with other data in each site.
  bool is_prefilled = false;
};

Shape draw_shape(sim::Random& random);
config::Config config_of(const Shape& shape);
std::string folder_of(const config::Node& node, const config::Shard& shard);

}  // namespace tidemark::simulation
