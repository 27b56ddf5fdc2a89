#include "node/tests/handover_rig.h"

#include <ranges>

namespace tidemark::node {

using admin::proto::ShardStatus;

HandoverRig::HandoverRig(std::uint64_t seed, const simulator::Shape& shape) : Cluster(seed, shape) {
  oracle().expect_handover(true);
}

HandoverRig::HandoverRig(std::uint64_t seed, config::Config config)
    : Cluster(seed, std::move(config)) {
  oracle().expect_handover(true);
}

Status HandoverRig::start(simulator::Load load) {
  TRY(Cluster::start(load));
  run_for(2s);  // The group stores its first config.
  return await_movable();
}

mirror::ShardKey HandoverRig::key(const std::string& shard) {
  return mirror::parse_key(shard, world().etcd(source()).get(mirror::key_of(shard)))
      .value()
      .shard_key;
}

admin::proto::LocalCopy HandoverRig::prospect(const std::string& shard) {
  admin::proto::LocalCopy told;
  told.set_obstacle("nobody speaks of it");
  for (const std::string& name : config().nodes_of(source())) {
    if (hosts().node(name) == nullptr) continue;
    const admin::proto::NodeStatus status = hosts().node(name)->status({});
    for (const ShardStatus& one : status.shards()) {
      if (one.name() == shard && one.has_local_copy()) told = one.local_copy();
    }
  }
  return told;
}

std::optional<ShardStatus> HandoverRig::status_on(const std::string& node,
                                                  const std::string& shard) {
  if (hosts().node(node) == nullptr) return std::nullopt;
  const admin::proto::NodeStatus status = hosts().node(node)->status({});
  for (const ShardStatus& one : status.shards()) {
    if (one.name() == shard && !one.is_absent()) return one;
  }
  return std::nullopt;
}

bool HandoverRig::serves(const std::string& node, const std::string& shard) {
  const auto status = status_on(node, shard);
  return status && status->phase() == ShardStatus::SERVING && !status->holds_writes();
}

bool HandoverRig::has_set_aside(const std::string& node) {
  return std::ranges::any_of(machine(node).disk().files(),
                             [](const std::string& path) { return path.contains("lost-disk"); });
}

Status HandoverRig::order(const std::vector<std::string>& shards) {
  const wire::Epoch epoch = fresh_status(source()).epoch;
  admin::proto::Request request;
  for (const std::string& name : shards) {
    wire::Owner& next = (*request.mutable_move()->mutable_to())[name];
    next.set_node(group::Placement(config(), epoch, config().shards.at(name)).lasting_copy());
    next.set_number(wire::owner_number(epoch, name) + 1);
  }
  TRY(desk().order(source(), request));
  return {};
}

Status HandoverRig::await_serving(const std::string& node, const std::string& shard, Nanos limit) {
  return await(node + " to serve " + shard, [&] { return serves(node, shard); }, limit);
}

Status HandoverRig::await_movable() {
  auto is_movable = [this](const std::string& shard) {
    const mirror::ShardKey now = key(shard);
    return prospect(shard).obstacle().empty() && now.state() == mirror::ShardKey::MIRRORED &&
           now.tails_size() == (config().nodes_of(source()).size() > 2 ? 2 : 1) &&
           now.heir_terms().bar().empty();
  };
  TRY(await("mirrors and current local copies",
            [&] { return std::ranges::all_of(std::views::keys(config().shards), is_movable); }));
  run_for(500ms);
  return {};
}

void HandoverRig::at_the_swap(std::function<void()> act, Nanos delay) {
  etcd().on_write([this, act = std::move(act), delay](const auto&, const auto&) mutable {
    if (!act || key().state() != mirror::ShardKey::HANDING_OVER) return;
    world().after(delay, std::exchange(act, {}));
  });
}

}  // namespace tidemark::node
