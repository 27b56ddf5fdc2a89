#include "history/tests/rig.h"
#include "undo/protocol.h"
#include "wire/pack.h"

namespace tidemark::history {
namespace {

TEST(Drill, AgreesOnACutAgainIfAShardMovedOnBeforeItsOrderCame) {
  Rig rig(1, simulator::Shape{.shards = 2, .standby_copies = 1});
  ASSERT_OK(rig.start());
  bool is_delayed = false;
  rig.network().tap([&](const fake::Network::Route& route, const env::Message& message) {
    if (route.service != undo::service_of("s1") || route.is_reply) return;
    if (!wire::unpack<proto::Request>(message.head)->has_pin()) return;
    if (std::exchange(is_delayed, true)) return;
    rig.network().block(route.from, route.to);
    rig.world().after(2s, [&] { rig.network().heal_all(); });  // Longer than a shard holds still.
  });
  const auto drill = rig.start_drill();
  ASSERT_TRUE(is_delayed);
  ASSERT_OK(drill);
  EXPECT_OK(rig.check(*drill));
}

}  // namespace
}  // namespace tidemark::history
