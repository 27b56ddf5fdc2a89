// A simulated group with five source nodes, and what tests of machine loss ask about it.
// Shard sN lives on east-N, and its neighbours are the next two.
#pragma once

#include "mirror/shard_key.h"
#include "simulator/cluster.h"

namespace tidemark::takeover {

inline constexpr int kHosts = 5;
inline constexpr simulator::Load kLightLoad{.chain_gap = 20ms, .bulk_bytes_per_second = 64 * kKiB};

inline std::string host(int index) { return fmt::format("east-{}", index % kHosts); }
inline std::string shard(int index) { return fmt::format("s{}", index % kHosts); }

class Site : public simulator::Cluster {
 public:
  explicit Site(std::uint64_t seed, config::Mirrors mode = config::Mirrors::kAuto);

  Status start_mirrored(simulator::Load load = kLightLoad);
  Status await_mirrored();  // Every shard, and it says so.
  Status await_state(int index, mirror::ShardKey::State state);
  Status await_commits();
  // The committed cut stands still, and the status says `reason` of the shard.
  Status expect_stall(int index, std::string_view reason);
  void end_faults();  // The dead stay dead.
  // Ends every fault, and checks that the sites become equal and mirrored again.
  Status recover();
  Status catch_up();  // Cluster's, which stops the load. That includes measure()'s writes.

  mirror::ShardKey key(int index);
  int leader();
  std::string exposure(int index);
  simulator::Client& client(int index) { return traffic().client("east", shard(index)); }
  void cut_off(int index);  // From etcd too.
  // Cuts its power with writes that its neighbours have and its disk has not, and awaits its seal.
  Status cut_power_in_mid_sync(int index);
  void cut_power_in_mid_sync_unseen(int index);  // Awaits nothing.

  // From now on, keeps the highest lag, and the longest write to any shard but `spared`.
  void measure(std::optional<int> spared);
  Nanos peak_lag() const { return peak_lag_; }
  Nanos longest_write() const { return longest_write_; }
  std::uint64_t timed_writes() const { return timed_writes_; }

 private:
  void keep_measuring(std::optional<int> spared);

  bool is_measuring_ = false;
  Nanos peak_lag_{};
  Nanos longest_write_{};
  std::uint64_t timed_writes_ = 0;
};

}  // namespace tidemark::takeover
