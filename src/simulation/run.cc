#include "simulation/run.h"

#include "simulation/mayhem.h"

namespace tidemark::simulation {
namespace {

constexpr int kPromotionTries = 8;

// Each run has its own few kinds, so that rare combinations get a run to themselves.
std::vector<const Strike*> draw_strikes(sim::Random& random, std::string_view outside) {
  const double share = random.one_of({0.15, 0.3, 0.6});
  std::vector<const Strike*> strikes;
  while (strikes.empty()) {
    for (const Strike& strike : all_strikes()) {
      const bool is_used =
          strike.breaks_assumptions ? strike.name == outside : random.chance(share);
      if (is_used) strikes.insert(strikes.end(), strike.weight, &strike);
    }
  }
  return strikes;
}

void draw_conditions(Cluster& cluster) {
  sim::Random& random = cluster.world().random();
  const Nanos one_way = random.one_of<Nanos>({1ms, 17ms, 17ms, 60ms});
  cluster.network().between_sites().delay = {one_way, one_way + one_way / 10};
  cluster.network().inside_sites().delay = {20us, random.one_of<Nanos>({60us, 250us, 700us})};
  for (const auto& [name, node] : cluster.config().nodes) {
    sim::Timing& timing = cluster.machine(name).timing();
    timing.slow_job_chance = random.one_of({0.0, 0.002, 0.02});
    timing.background_job.most = random.one_of<Nanos>({100us, 500us, 3ms});
  }
}

class Run {
 public:
  explicit Run(Cluster& cluster) : cluster_(cluster), mayhem_(cluster), random_(mayhem_.random) {}

  Status play(std::string_view outside) {
    draw_conditions(cluster_);
    cluster_.hosts().start_the_dead();
    cluster_.traffic().start(draw_load(random_));
    if (random_.chance(0.8)) {
      TRY(cluster_.read_back(cluster_.source()));
      mayhem_.has_served = true;
    }
    wreak(draw_strikes(random_, outside));
    TRY(cluster_.oracle().verdict());
    mayhem_.heal();
    mayhem_.mend();
    const Status recovered = recover();
    TRY(cluster_.oracle().verdict());
    return mayhem_.has_lost_source() ? fail_over_if_possible() : recovered;
  }

 private:
  void wreak(const std::vector<const Strike*>& strikes) {
    const Nanos end = cluster_.world().now() + random_.between(2s, 8s);
    const Nanos gap = random_.one_of<Nanos>({300ms, 700ms, 1500ms});
    while (cluster_.world().now() < end && cluster_.oracle().verdict()) {
      // Faults come in clusters, to meet the recovery from the one before.
      cluster_.run_for(random_.between(0ns, random_.chance(0.3) ? 50ms : gap));
      mayhem_.strike(*random_.pick(strikes));
    }
    cluster_.run_for(random_.between(0ns, gap));
  }

  Status recover() {
    if (mayhem_.promoting.empty()) {
      TRY(cluster_.catch_up());
      if (mayhem_.has_lost_source()) return {};
      mayhem_.promoting = cluster_.target();
      cluster_.traffic().start(draw_load(random_));
      cluster_.run_for(random_.between(0ms, 200ms));
    }
    TRY(finish_promotion());
    const std::string deposed = cluster_.target();
    TRY(cluster_.await("the old source to be fenced", [&] {
      return cluster_.console(deposed).status().state == admin::State::kFenced &&
             std::ranges::none_of(cluster_.config().shards, [&](const auto& shard) {
               return cluster_.traffic().client(deposed, shard.first).is_ready();
             });
    }));
    return cluster_.read_back(cluster_.source());
  }

  Status finish_promotion() {
    const std::string site = mayhem_.promoting;
    cluster_.oracle().expect_handover(true);
    Status promoted;
    for (int tries = 0; tries < kPromotionTries && !mayhem_.has_lost_source(); ++tries) {
      promoted = cluster_.promote(site, mayhem_.without_etcd);
      if (promoted) break;
      TRY(cluster_.oracle().verdict());
      if (mayhem_.without_etcd && tries == 1) replace_etcd(site);
      cluster_.run_for(2s);
    }
    replace_etcd(site);
    return promoted;
  }

  void replace_etcd(const std::string& site) {
    if (!std::exchange(mayhem_.without_etcd, false)) return;
    mayhem_.say("a new etcd");
    cluster_.world().etcd(site).wipe();
    cluster_.world().etcd(site).faults() = {};
  }

  // Both sites may be damaged, so nothing is owed here but a right answer.
  Status fail_over_if_possible() {
    cluster_.oracle().expect_handover(true);
    std::ignore = cluster_.promote(cluster_.target());
    return cluster_.oracle().verdict();
  }

  Cluster& cluster_;
  Mayhem mayhem_;
  sim::Random& random_;
};

}  // namespace

RunOutcome run_seed(std::uint64_t seed, std::string_view outside) {
  sim::Random random(seed);
  const Shape shape = draw_shape(random);
  Cluster cluster(random.next(), shape);
  cluster.console("east").env().log.info(
      "{} + {} nodes, {} shards of {} KiB, {} KiB for saves{}", shape.east_nodes, shape.west_nodes,
      shape.shards, (shape.log_bytes + shape.data_bytes) / kKiB, shape.save_bytes / kKiB,
      shape.is_prefilled ? ", prefilled" : "");
  Run run(cluster);
  return {.verdict = run.play(outside),
          .trace_hash = cluster.world().trace_hash(),
          .cuts_checked = cluster.oracle().cuts_checked(),
          .answers = cluster.traffic().answers(),
          .promotions = cluster.oracle().epoch().number() - 1,
          .simulated = cluster.world().now()};
}

}  // namespace tidemark::simulation
