#include "takeover/disk_watch.h"

#include "store/tests/rig.h"

namespace tidemark::takeover {
namespace {

TEST(DiskWatch, NoticesAHungDiskThatOnlyAnotherThreadWaitsFor) {
  store::Rig rig;
  rig.restart();
  rig.world.run_for(10s);
  DiskWatch watch(*rig.store, rig.disk, rig.options.folder);
  auto hangs_after = [&](Nanos time) {
    for (const Nanos end = rig.world.now() + time; rig.world.now() < end; rig.world.run_for(50ms)) {
      watch.look(rig.world.now(), true, false);
    }
    return watch.hangs();
  };
  EXPECT_FALSE(hangs_after(5s));
  rig.machine.timing().disk = fake::kHung;
  EXPECT_TRUE(hangs_after(5s));
  rig.machine.timing().disk = 0ns;
  EXPECT_FALSE(hangs_after(1s));
}

}  // namespace
}  // namespace tidemark::takeover
