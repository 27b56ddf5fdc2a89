// A shard gives up its mirror and goes alone, and etcd is then put back to before that.
#pragma once

#include "mirror/shard_key.h"
#include "simulator/tests/scenario.h"
#include "wire/pack.h"

namespace tidemark::simulator {

inline Status start_mirrored(Cluster& cluster) {
  TRY(cluster.start(kLight));
  TRY(cluster.await("mirrors", [&] { return first_shard_of(cluster, "east-0").is_mirrored(); }));
  return cluster.catch_up();
}

inline Status await_key_of_s0(Cluster& cluster, mirror::ShardKey::State state) {
  return cluster.await("the key", [&] {
    const env::Entry entry = cluster.world().etcd("east").get(mirror::key_of("s0"));
    return wire::unpack<mirror::ShardKey>(entry.value).value_or(mirror::ShardKey{}).state() ==
           state;
  });
}

inline constexpr Shape kMirroredPair{.east_nodes = 2,
                                     .shards = 1,
                                     .source_copies = 2,
                                     .mirrors = config::Mirrors::kOn,
                                     .move_after = 1s};

// Its only peer hangs meanwhile. Then it hangs itself, for long enough to be handed over.
inline Status forget_that_it_went_alone(Cluster& cluster, bool has_link) {
  TRY(start_mirrored(cluster));
  const auto backup = cluster.world().etcd("east").snapshot();
  if (!has_link) cluster.network().partition("east-0", "west");
  cluster.machine("east-1").pause();
  cluster.network().partition("east-0", "east-1");
  TRY(await_key_of_s0(cluster, mirror::ShardKey::ALONE));
  cluster.run_for(500ms);
  cluster.machine("east-0").pause();
  cluster.world().etcd("east").roll_back(backup);
  cluster.machine("east-1").resume();
  cluster.run_for(12s);
  cluster.machine("east-0").resume();
  cluster.oracle().ownership().pester("east-0");
  cluster.network().heal_all();
  cluster.run_for(5s);
  return {};
}

}  // namespace tidemark::simulator
