#include "simulator/corruption.h"

#include "mirror/shard_key.h"
#include "ship/protocol.h"
#include "simulator/references.h"

namespace tidemark::simulator {

void corrupt_records(Cluster& cluster, double chance,
                     Callback<const fake::Network::Route&> on_flip) {
  cluster.network().tap([&random = cluster.world().random(), chance, on_flip = std::move(on_flip)](
                            const fake::Network::Route& route, env::Message& message) mutable {
    const bool has_records =
        route.service.starts_with(ship::service_of("")) || route.service == mirror::kKeeperService;
    if (!has_records || route.is_reply || message.body.empty() || !random.chance(chance)) return;
    if (message.body.size() % 2 == 0 && bend_a_reference(route, message)) return;
    char& byte = message.body[random.below(message.body.size())];
    byte = static_cast<char>(byte ^ (1 << random.below(8)));
    if (on_flip) on_flip(route);
  });
}

void corrupt_records_for_a_while(Mayhem& m) {
  corrupt_records(m.cluster, m.random.one_of({0.01, 0.2}));
  m.cluster.network().reset(m.any_node());
  m.undo(m.any_duration(), [&m] { corrupt_records(m.cluster, 0); });
}

}  // namespace tidemark::simulator
