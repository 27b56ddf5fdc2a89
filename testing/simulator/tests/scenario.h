// Shapes, loads and steps that several scenarios use.
#pragma once

#include <gmock/gmock.h>

#include "simulator/cluster.h"
#include "simulator/expect.h"

namespace tidemark::simulator {

inline constexpr Shape kOnePair{
    .east_nodes = 1, .west_nodes = 1, .shards = 1, .spool_bytes = 512 * kKiB};
inline constexpr Shape kTwoShards{.east_nodes = 2, .west_nodes = 2, .shards = 2};
inline constexpr Load kLight{.chain_gap = 50ms, .longest_chain = 5, .bulk_bytes_per_second = 0};

inline Shape with_data_bytes(Shape shape, std::uint64_t bytes) {
  shape.data_bytes = bytes;
  return shape;
}

inline Status await_answers(Cluster& cluster) {
  return cluster.await("answers", [&] { return cluster.traffic().is_idle(); });
}

inline void cut_power(Cluster& cluster, const std::string& site) {
  for (const auto& node : cluster.config().nodes_of(site)) cluster.machine(node).power_cut();
}

inline admin::proto::ShardStatus first_shard_of(Cluster& cluster, const std::string& node) {
  return cluster.hosts().node(node)->status({}).shards(0);
}

}  // namespace tidemark::simulator
