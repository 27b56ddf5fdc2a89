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

// A host is left behind, so the drill takes the whole image. It returns while the slow applier has
// yet to reach the present. Whichever comes first, no drill may be wrong.
TEST(Drill, ShowsOneCutOrIsRefusedIfALeftBehindHostReturnsAsItStarts) {
  for (int round = 0; round < 6; ++round) {
    SCOPED_TRACE(round);
    Rig rig(1, simulator::Shape{.data_bytes = 8 * kMiB, .mirrors = config::Mirrors::kOff});
    auto slow_down = [&](Nanos time) {
      for (const char* node : {"west-0", "west-1"}) rig.machine(node).timing().disk = time;
    };
    ASSERT_OK(rig.start());
    rig.machine("east-1").pause();
    ASSERT_OK(rig.await("a host to be left behind",
                        [&] { return rig.fresh_status("west").newest.has_value(); }));
    rig.run_for(1s);
    slow_down(300ms);
    rig.run_for(2s);
    rig.machine("east-1").resume();
    rig.run_for(600ms + round * 250ms);
    const auto drill = rig.start_drill();
    slow_down({});
    if (drill) std::ignore = rig.check(*drill);  // It may have ended, as the disk was so slow.
    ASSERT_OK(rig.oracle().verdict());
  }
}

}  // namespace
}  // namespace tidemark::history
