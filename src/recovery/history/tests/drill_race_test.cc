#include <gmock/gmock.h>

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

// A host is left behind, so the drill takes the whole image, which the applier has long passed.
TEST(Drill, ShowsOneCutOrIsRefusedIfALeftBehindHostReturnsAsItStarts) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed, simulator::Shape{.east_nodes = 3, .shards = 3, .mirrors = config::Mirrors::kOff});
    ASSERT_OK(rig.start());
    rig.machine("east-1").pause();
    ASSERT_OK(rig.await("a host to be left behind",
                        [&] { return rig.fresh_status("west").newest.has_value(); }));
    for (const char* node : {"west-0", "west-1"}) rig.machine(node).timing().disk = 100ms;
    rig.run_for(2s);
    rig.world().after((seed - 1) * 20ms, [&] { rig.machine("east-1").resume(); });
    const auto drill = rig.start_drill();
    for (const char* node : {"west-0", "west-1"}) rig.machine(node).timing().disk = {};
    if (drill) {
      EXPECT_OK(rig.check(*drill));
    } else {
      EXPECT_THAT(drill.error().message, testing::HasSubstr("no longer keeps cut"));
    }
  }
}

}  // namespace
}  // namespace tidemark::history
