// Mirrors, the local copy and the handover, while the owner has megabytes of writes in flight.
#include "node/tests/handover_rig.h"

namespace tidemark::node {
namespace {

constexpr simulator::Shape kRoomy{.shards = 1,
                                  .data_bytes = 4 * kMiB,
                                  .journal_bytes = 16 * kMiB,
                                  .source_copies = 2,
                                  .move_after = 5s};

// an-heir-collects-no-tails
TEST(BusyOwner, IsInheritedThoughItsDiskWasAheadOfItsMirrors) {
  HandoverRig rig(1, kRoomy);
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  rig.network().inside_sites().bytes_per_second = 40 * kMiB;
  rig.traffic().client("east", "s0").write({1, 0, 4 * kMiB}, false);
  rig.run_for(100ms);
  ASSERT_EQ(rig.key().state(), mirror::ShardKey::MIRRORED);
  rig.machine("east-0").power_cut();
  ASSERT_OK(rig.await_serving("east-1", "s0", 7s));
  rig.hosts().start("east-0");
  EXPECT_OK(rig.catch_up());
}

}  // namespace
}  // namespace tidemark::node
