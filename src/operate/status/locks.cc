#include "status/locks.h"

#include <algorithm>

#include "base/ids.h"

namespace tidemark::status {
namespace {

using Snapshot = admin::proto::History::Snapshot;

Status check_volumes(const config::Shard& shard, const config::Config& next,
                     const Snapshot& snapshot) {
  const auto then = next.shards.find(shard.name);
  for (const config::Volume& volume : shard.volumes) {
    const bool stays =
        then != next.shards.end() &&
        std::ranges::count(then->second.volumes, volume.name, &config::Volume::name) > 0;
    if (stays ||
        std::ranges::count(snapshot.volumes(), std::to_underlying(volume_id(volume.name))) == 0)
      continue;
    return fail("snapshot {} is locked, and has volume {}", snapshot.name(), volume.name);
  }
  return {};
}

bool has_copy(const config::Config& config, const std::string& shard, const std::string& node) {
  return config.nodes.contains(node) && config.has_copy_on(shard, config.nodes.at(node));
}

}  // namespace

Status check_spares_locks(const config::Config& running, const config::Config& next,
                          const std::string& node, const admin::proto::NodeStatus& status,
                          bool is_accepted) {
  for (const auto* copies : {&status.shards(), &status.second_copies()}) {
    for (const admin::proto::ShardStatus& copy : *copies) {
      for (const Snapshot& snapshot : copy.history().snapshots()) {
        if (!snapshot.is_locked() || !running.shards.contains(copy.name())) continue;
        const config::Shard& shard = running.shards.at(copy.name());
        if (!is_accepted) TRY(check_volumes(shard, next, snapshot));
        if (!next.shards.contains(shard.name) || has_copy(next, shard.name, node)) continue;
        const bool is_shared =
            is_accepted ? snapshot.obstacle() != kNotShared : snapshot.obstacle().empty();
        if (is_shared &&
            has_copy(next, shard.name, running.partner_of(shard, running.nodes.at(node))))
          continue;
        return fail(
            "snapshot {} is locked, and no copy of {} that stays is known to have it: give "
            "up one copy at a time, and wait until the new one has it",
            snapshot.name(), shard.name);
      }
    }
  }
  return {};
}

}  // namespace tidemark::status
