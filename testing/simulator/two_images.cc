#include "simulator/two_images.h"

#include "fake/strand.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kUntilLeftBehind = 5200ms;

void keep_out(Mayhem& m, const std::string& node, Nanos duration) {
  Cluster& cluster = m.cluster;
  // A mirrored host that dies gets a stand-in.
  if (cluster.config().mirrors == config::Mirrors::kOff && m.random.chance(0.7)) {
    m.say(node + " is away for long");
    cluster.machine(node).power_cut();
    cluster.hosts().install(node, false);
    return m.undo(duration, [&cluster, node] {
      if (!cluster.config().nodes.contains(node)) return;
      cluster.hosts().install(node, true);
      cluster.hosts().start(node);
    });
  }
  m.say(node + " does not reach the standby for long");
  fake::strand(cluster.network(), node, cluster.standby());
  m.undo(duration, [&cluster, node, site = cluster.standby()] {
    cluster.network().heal(node, site);
    cluster.network().unblock(node, "carry");
  });
}

// If it does not get as far as the new epoch, an ordinary promotion follows.
void promote_either_image(Mayhem& m) {
  if (!m.may_hand_over()) return;
  m.handover.begin(Handover::Kind::kPromotion);
  m.chores.begin([&m](Chore& chore) {
    Console& console = m.cluster.console(m.cluster.standby());
    console.begin_promotion(false, {},
                            m.random.one_of({admin::Image::kWhole, admin::Image::kNewest}));
    chore.wait_until([&] { return !console.is_busy(); });
    if (!m.chores.is_calm()) step_handover(m);
  });
}

}  // namespace

const Strike kPromoteEitherImage{"promote-either-image", 1, promote_either_image};

void leave_hosts_behind(Mayhem& m) {
  Cluster& cluster = m.cluster;
  auto has_image = [&] { return cluster.console(cluster.standby()).status().is_promotable; };
  if (cluster.config().shards.size() < 2 || !cluster.await("an image", has_image, 3s)) return;
  std::vector<std::string> nodes = cluster.config().nodes_of(cluster.source());
  const Nanos apart = nodes.size() > 2 && m.random.chance(0.4) ? m.random.between(0s, 6s) : 0s;
  const std::string first = m.random.pick(nodes);
  keep_out(m, first, apart + kUntilLeftBehind + m.random.between(0s, 10s));
  if (apart > 0s) {
    cluster.run_for(apart);
    std::erase(nodes, first);
    keep_out(m, m.random.pick(nodes), kUntilLeftBehind + m.random.between(0s, 10s));
  }
  cluster.run_for(kUntilLeftBehind - m.random.between(0ms, 500ms));
}

}  // namespace tidemark::simulator
