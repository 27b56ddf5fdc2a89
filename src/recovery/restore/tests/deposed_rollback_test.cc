// A source is deposed in the middle of a rollback.
#include <gmock/gmock.h>

#include "restore/tests/damaged.h"
#include "status/orders.h"

namespace tidemark::restore {
namespace {

TEST(Rollback, ADeposedSiteNamesWhatItLeftHalfDone) {
  for (const bool has_ended : {false, true}) {
    Damaged rig(7);
    ASSERT_OK(rig.prepare());
    ASSERT_OK(has_ended ? rig.run("good") : rig.leave_half_done());
    ASSERT_OK(rig.promote("west"));
    rig.run_for(5s);
    const status::SiteStatus deposed = rig.cluster().desk().look("east");
    ASSERT_EQ(deposed.role, wire::Role::kDeposed);
    EXPECT_EQ(status::causes_of(deposed).contains("s2.data is half rolled back"), !has_ended);
    EXPECT_EQ(deposed.node_of_shard.size(), rig.cluster().config().shards.size());
    rig.cluster().console("east").begin_rejoin();
    ASSERT_OK(rig.await("the rejoin", [&] { return !rig.cluster().console("east").is_busy(); }));
    EXPECT_OK(rig.cluster().console("east").outcome());
  }
}

}  // namespace
}  // namespace tidemark::restore
