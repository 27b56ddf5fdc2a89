#include "access/lock_guard.h"

#include "config/quantity.h"

namespace tidemark::access {

// A volume that left its database could be removed in a second step. A node that is removed is not
// asked what it holds, so its copies must have been moved, which takes their snapshots along.
Status check_keeps_what_is_locked(const Decrees& decrees, const config::Config& running,
                                  const config::Config& next, const std::string& standby,
                                  Nanos wall) {
  auto time_left = [&](const std::string& database) {
    const auto lock = decrees.all().find({proto::Decree::LOCK, database});
    const std::int64_t until = lock == decrees.all().end() ? 0 : lock->second.unix_ms();
    return std::clamp<std::int64_t>(until, 0, Nanos::max() / 1ms) * 1ms - wall;
  };
  for (const auto& [name, shard] : running.shards) {
    const auto then = next.shards.find(name);
    for (const config::Volume& volume : shard.volumes) {
      const Nanos own = time_left(volume.database);
      const Nanos left = std::max(own, time_left(kEveryDatabase));
      auto is_the_same = [&](const config::Volume& other) {
        return other.name == volume.name && (own <= 0ns || other.database == volume.database);
      };
      if (left <= 0ns) continue;
      if (then == next.shards.end() || std::ranges::none_of(then->second.volumes, is_the_same)) {
        return fail("volume {} must stay in database {}, of which a snapshot is locked for {} more",
                    volume.name, volume.database, config::format_duration(left));
      }
      for (const auto& [other, node] : running.nodes) {
        if (node.site != standby || next.nodes.contains(other) || !running.has_copy_on(name, node))
          continue;
        return fail(
            "{0} has a copy of database {1}, of which a snapshot is locked for {2} more: run "
            "`tidemark drain {0}` first, or give a new host its name",
            other, volume.database, config::format_duration(left));
      }
    }
  }
  return {};
}

}  // namespace tidemark::access
