// A lost host costs the cuts of a backlog. test_open_backlog_cuts.py says why it fails.
#include "simulator/tests/backlog_rig.h"

namespace tidemark::simulator {
namespace {

TEST(KnownBug, AHandoverKeepsTheCutsOfABacklog) {
  BacklogRig rig(1, 2);
  ASSERT_OK(rig.start_calmly());
  rig.write_without_the_link(15s);
  rig.machine(rig.follower()).power_cut();
  rig.run_for(10s);
  rig.open_a_thin_link();
  const Result<Nanos> longest_wait = rig.drain();
  ASSERT_OK(longest_wait);
  SCOPED_TRACE("the promise");
  EXPECT_LT(*longest_wait / 1ms, 6000);
}

}  // namespace
}  // namespace tidemark::simulator
