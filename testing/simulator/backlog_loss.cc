#include "simulator/backlog_loss.h"

#include <array>

namespace tidemark::simulator {
namespace {

// A lost host may add 10 s to the 2 s or more that such a load takes between commits.
constexpr Nanos kLongestWithNoCommit = 12s;
constexpr std::uint64_t kLinkBytesPerSecond = 512 * kKiB;
constexpr Load kCalm{.chain_gap = 100ms, .longest_chain = 5, .bulk_bytes_per_second = 0};
constexpr Load kBusy{
    .chain_gap = 100ms, .longest_chain = 5, .bulk_bytes_per_second = kLinkBytesPerSecond};

struct Loss {
  const char* name;
  void (*strike)(Cluster&, const std::string& node);
};

constexpr auto kLosses = std::to_array<Loss>({
    {"is killed", [](Cluster& cluster, const std::string& node) { cluster.machine(node).kill(); }},
    {"loses power",
     [](Cluster& cluster, const std::string& node) { cluster.machine(node).power_cut(); }},
    {"hangs", [](Cluster& cluster, const std::string& node) { cluster.machine(node).pause(); }},
});

Shape draw_backlog_shape(fake::Random& random) {
  const int hosts = random.one_of({3, 4});
  return {.east_nodes = hosts,
          .shards = hosts,
          .data_bytes = 4 * kMiB,
          .source_copies = random.one_of({1, 2, 2, 2}),
          .move_after = config::Config{}.failover.move_after};
}

// The link is down while the backlog grows. The host is lost in that outage, or after it, and may
// return meanwhile.
Status play(Cluster& cluster, const Loss& loss, const std::string& node) {
  fake::Random& random = cluster.world().random();
  cluster.oracle().expect_handover(cluster.config().source_copies > 1);
  cluster.network().inside_sites().delay = {20us, random.one_of<Nanos>({60us, 700us, 4ms})};
  TRY(cluster.start(kCalm));
  cluster.run_for(3s);
  cluster.network().partition("east", "west");
  cluster.traffic().start(kBusy);
  const Nanos outage = random.between(20s, 30s);
  const Nanos lost_after = random.between(outage - 10s, outage + 10s);
  cluster.world().after(lost_after, [&cluster, &loss, node] { loss.strike(cluster, node); });
  cluster.world().after(lost_after + 12s, [&cluster] { cluster.traffic().start(kCalm); });
  cluster.world().after(lost_after + random.one_of<Nanos>({2s, 12s, 1h, 1h}),
                        [&cluster, node] { cluster.hosts().start(node); });
  cluster.run_for(outage);
  cluster.network().between_sites().bytes_per_second = kLinkBytesPerSecond;
  cluster.network().heal_all();
  const Result<Nanos> longest = await_drain(cluster);
  TRY(longest);
  if (*longest > kLongestWithNoCommit) return fail("nothing was committed for {} s", *longest / 1s);
  cluster.hosts().start(node);
  TRY(cluster.catch_up());
  return cluster.promote("west");
}

}  // namespace

Status lose_a_host_in_a_backlog(std::uint64_t seed) {
  fake::Random random(seed);
  const Shape shape = draw_backlog_shape(random);
  Cluster cluster(random.next(), shape);
  const Loss& loss = random.pick(kLosses);
  const std::vector<std::string> hosts = cluster.config().nodes_of("east");
  const std::string node = random.pick(hosts);
  const Status played = play(cluster, loss, node);
  return played ? played : fail("{} {} in a backlog: {}", node, loss.name, played.error().message);
}

Result<Nanos> await_drain(Cluster& cluster) {
  Nanos longest{};
  Nanos moved_at = cluster.world().now();
  std::uint64_t cut = cluster.oracle().whole_cut();
  auto is_drained = [&] {
    const Nanos now = cluster.world().now();
    longest = std::max(longest, now - moved_at);
    if (std::exchange(cut, cluster.oracle().whole_cut()) != cluster.oracle().whole_cut()) {
      moved_at = now;
    }
    return cluster.console("west").status().lag.value_or(1h) < 2s;
  };
  TRY(cluster.await("the backlog to drain", is_drained, 90s));
  return longest;
}

}  // namespace tidemark::simulator
