// A group with local copies, under load. Shard s0 is at home on east-0, and its copy on east-1.
#pragma once

#include "group/placement.h"
#include "mirror/shard_key.h"
#include "simulator/tests/scenario.h"

namespace tidemark::node {

inline constexpr simulator::Shape kOneToMove{.shards = 1, .source_copies = 2};

class HandoverRig : public simulator::Cluster {
 public:
  explicit HandoverRig(std::uint64_t seed = 1, const simulator::Shape& shape = kOneToMove);
  HandoverRig(std::uint64_t seed, config::Config config);

  Status start(simulator::Load load = simulator::kLight);  // Until every shard could be moved.
  fake::Etcd& etcd() { return world().etcd("east"); }
  mirror::ShardKey key(const std::string& shard = "s0");
  admin::proto::LocalCopy prospect(const std::string& shard = "s0");  // As the nodes tell it.
  std::optional<admin::proto::ShardStatus> status_on(const std::string& node,
                                                     const std::string& shard = "s0");
  bool serves(const std::string& node, const std::string& shard = "s0");
  bool has_set_aside(const std::string& node);

  Status order(const std::vector<std::string>& shards = {"s0"});  // Each to its local copy.
  Status await_serving(const std::string& node, const std::string& shard = "s0", Nanos limit = 30s);
  Status await_movable();
  // Runs `act` once, just after the key of s0 has next become HANDING_OVER.
  void at_the_swap(std::function<void()> act, Nanos delay = 0ns);
};

}  // namespace tidemark::node
