// The size of a simulated group. Its sites are east (the first source) and west, its nodes east-0,
// west-0, ..., and its shards s0, s1, ..., each with the volumes sN.log and sN.data.
#pragma once

#include "config/config.h"
#include "fake/random.h"

namespace tidemark::simulator {

struct Shape {
  int east_nodes = 3;
  int west_nodes = 2;
  int shards = 3;  // Shard N is at home on node N, modulo the site's nodes.
  std::uint64_t log_bytes = 64 * kKiB;
  std::uint64_t data_bytes = 448 * kKiB;
  std::uint64_t journal_bytes = 1 * kMiB;
  std::uint64_t save_bytes = 256 * kKiB;
  std::uint64_t spool_bytes = UINT64_MAX;
  Nanos cut_period = 25ms;
  int standby_copies = 2;
  int source_copies = 1;
  config::Mirrors mirrors = config::Mirrors::kAuto;
  Nanos history_window{};
  bool start_unconfirmed = false;
  std::optional<Nanos> move_after = 15s;  // Time for a scenario to act on a seal.
  // The volume files exist before the first start, with other data in each site.
  bool is_prefilled = false;
  bool is_split = false;   // Each database has its log on one shard and its data on the one before.
  bool has_racks = false;  // Node N of a site is in rack N / 2.
  std::optional<Nanos> rebuild_after;
};

Shape draw_shape(fake::Random& random);
config::Config config_of(const Shape& shape);
// Gives it no home.
config::Shard& add_shard(config::Config& config, const Shape& shape, const std::string& name);
void add_node(config::Config& config, const std::string& site, const std::string& name);
std::string folder_of(const std::string& shard);  // On any node.
std::string folder_of(const config::Node& node, const config::Shard& shard);

}  // namespace tidemark::simulator
