#include "simulator/forgetting.h"

#include <ranges>

#include "admin/confirm.h"
#include "node/state.pb.h"
#include "simulator/held_copy.h"
#include "site/continuity.h"
#include "site/stored_record.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::simulator {
namespace {

// The disk of such a node may have been put back, for all that it can tell.
bool has_a_restarted_node(Cluster& cluster, const std::string& site) {
  return std::ranges::any_of(cluster.config().nodes_of(site), [&](const std::string& name) {
    return cluster.hosts().starts(name) > 1;
  });
}

// A new etcd too must first hear the source.
bool has_heard_the_source(fake::Etcd& etcd) {
  const auto noted = wire::unpack<site::proto::Continuity>(etcd.get(site::kContinuityKey).value);
  return noted && noted->past() == site::proto::Continuity::KNOWN;
}

}  // namespace

bool has_forgotten_the_epoch(Cluster& cluster) {
  const std::uint64_t epoch = cluster.oracle().epoch().number();
  auto etcd_knows = [&](const std::string& site) {
    const auto record = wire::parse_record(cluster.world().etcd(site).get(site::kRecordKey).value);
    return record && record->epoch().number() == epoch;
  };
  auto node_knows = [&](const std::string& name) {
    const node::Node* node = cluster.hosts().node(name);
    if (node != nullptr && node->record().epoch().number() == epoch) return true;
    return std::ranges::any_of(std::views::keys(cluster.config().shards), [&](const auto& shard) {
      const auto superblock = read_superblock(cluster.machine(name).disk(), folder_of(shard));
      const auto state =
          superblock ? wire::unpack<node::proto::ShardState>(superblock->state()) : std::nullopt;
      return state && state->record().epoch().number() == epoch;
    });
  };
  return epoch > 1 && std::ranges::none_of(std::views::keys(cluster.config().sites), etcd_knows) &&
         std::ranges::none_of(std::views::keys(cluster.config().nodes), node_knows);
}

void confirm_beside_an_emptied_site(Mayhem& m, const wire::Epoch& epoch,
                                    const admin::proto::ShardStatus& shard) {
  const std::string standby = m.cluster.standby();
  const Oracle& oracle = m.cluster.oracle();
  const bool has_etcd_the_past = !m.rolled_back_etcds.contains(standby) &&
                                 !m.restarted_etcds.contains(standby) &&
                                 oracle.committed_cut() != 0;
  if (!shard.problem().contains("to confirm that it has not been promoted") ||
      epoch.number() != oracle.epoch().number() || has_etcd_the_past ||
      has_heard_the_source(m.cluster.world().etcd(standby)) ||
      !(m.has_harmed_disk(standby) || has_a_restarted_node(m.cluster, standby))) {
    return;
  }
  m.chores.begin([site = epoch.source_site()](Chore& chore) {
    std::ignore = chore.attempt(
        "confirm", [&](admin::Desk& desk) { return admin::confirm(desk, site, true); });
  });
}

}  // namespace tidemark::simulator
