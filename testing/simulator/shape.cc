#include "simulator/shape.h"

#include <fmt/format.h>

#include "node/shard_disk.h"

namespace tidemark::simulator {

Shape draw_shape(fake::Random& random) {
  Shape shape{.east_nodes = random.one_of({1, 2, 2, 3, 3, 3}),
              .west_nodes = random.one_of({1, 2, 2, 3}),
              .shards = random.one_of({1, 2, 2, 2, 3, 3, 4}),
              .log_bytes = random.one_of({8, 32, 64}) * kKiB,
              .data_bytes = random.one_of({32, 64, 128, 128, 320, 704}) * kKiB,
              .journal_bytes = random.one_of({1024, 1024, 1024, 1536}) * kKiB,
              .save_bytes = random.one_of({16, 64, 256, 4096}) * kKiB,
              .spool_bytes = random.one_of({0, 64, 512, 65536, 65536}) * kKiB,
              .cut_period = random.one_of({25ms, 25ms, 50ms, 100ms}),
              .standby_copies = random.one_of({1, 2, 2, 2}),
              .mirrors = random.one_of(
                  {config::Mirrors::kAuto, config::Mirrors::kOn, config::Mirrors::kOff}),
              .history_window = random.one_of({0s, 0s, 3s}),
              // From a copy, like the racks. Then old disks are judged with the link down too.
              .start_unconfirmed = fake::Random(~fake::Random(random).next()).chance(0.3),
              .is_prefilled = random.chance(0.3),
              .is_split = random.chance(0.3),
              // From a copy, which leaves the seed's other draws as they are.
              .has_racks = fake::Random(random).chance(0.3)};
  if (fake::Random(fake::Random(random).next() + 1).chance(0.4))
    shape.source_copies = shape.standby_copies;
  if (fake::Random(fake::Random(random).next() + 3).chance(0.9))
    shape.move_after = config::Config{}.failover.move_after;
  return shape;
}

config::Config config_of(const Shape& shape) {
  config::Config config{.group = "simulated", .first_source = "east"};
  config.cut_period = shape.cut_period;
  config.standby_copies = shape.standby_copies;
  config.source_copies = shape.source_copies;
  config.mirrors = shape.mirrors;
  config.failover.start_unconfirmed = shape.start_unconfirmed;
  config.failover.move_after = shape.move_after;
  config.failover.rebuild_after = shape.rebuild_after;
  config.history.window = shape.history_window;
  config.history.interval = 500ms;
  config.journal_size = shape.journal_bytes;
  config.save_size = shape.save_bytes;
  config.spool_size = shape.spool_bytes;
  const std::map<std::string, int> sizes{{"east", shape.east_nodes}, {"west", shape.west_nodes}};
  for (const auto& [site, nodes] : sizes) {
    config.sites[site].name = site;
    for (int index = 0; index < nodes; ++index) {
      const std::string name = fmt::format("{}-{}", site, index);
      add_node(config, site, name);
      if (shape.has_racks) config.nodes.at(name).rack = std::to_string(index / 2);
    }
  }
  for (int index = 0; index < shape.shards; ++index) {
    config::Shard& shard = add_shard(config, shape, fmt::format("s{}", index));
    if (shape.is_split) shard.volumes[1].database = fmt::format("s{}", (index + 1) % shape.shards);
    for (const auto& [site, nodes] : sizes) {
      shard.home[site] = fmt::format("{}-{}", site, index % nodes);
    }
  }
  return config;
}

config::Shard& add_shard(config::Config& config, const Shape& shape, const std::string& name) {
  return config.shards[name] = {.name = name,
                                .volumes = {{name + ".log", shape.log_bytes, name},
                                            {name + ".data", shape.data_bytes, name}}};
}

void add_node(config::Config& config, const std::string& site, const std::string& name) {
  config.nodes[name] = {.name = name, .site = site, .data_dir = "/data"};
}

std::string folder_of(const config::Node& node, const config::Shard& shard) {
  return node::ShardDisk::folder_of(node, shard.name);
}

std::string folder_of(const std::string& shard) { return "/data/shards/" + shard; }

}  // namespace tidemark::simulator
