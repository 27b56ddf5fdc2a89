// Without etcd a shard can neither go alone nor name new neighbours, so it must keep those it has.
#include <gmock/gmock.h>

#include "mirror/tests/site.h"
#include "simulator/expect.h"

namespace tidemark::mirror {
namespace {

class WithoutEtcd : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    site.world().etcd("east").faults().down = true;
  }
  void TearDown() override { EXPECT_OK(site.recover()); }

  Status save(int index, std::uint64_t bytes = 512) {
    auto is_saved = std::make_shared<bool>();
    site.client(index).write({1, 0, bytes}, true, [=] { *is_saved = true; });
    return site.await("an answer", [&] { return *is_saved; }, 5s);
  }
  void for_both_neighbours(const std::function<void(fake::Machine&)>& act) {
    for (const int index : {1, 2}) act(site.machine(host(index)));
  }

  Site site{4};
};

TEST_F(WithoutEtcd, WritesGoOnAfterBothNeighboursHaveStalled) {
  for_both_neighbours(&fake::Machine::pause);
  site.run_for(2s);
  for_both_neighbours(&fake::Machine::resume);
  EXPECT_OK(save(0));
}

TEST_F(WithoutEtcd, WritesGoOnWhileBothNeighboursAreStarved) {
  for_both_neighbours([](fake::Machine& machine) { machine.starve(2ms, 200ms); });
  site.run_for(3s);
  EXPECT_OK(save(0));
  for_both_neighbours([](fake::Machine& machine) { machine.starve({}, {}); });
}

// It is several times the journal, which takes it faster than the network.
TEST_F(WithoutEtcd, WritesGoOnAfterABurstThatOutrunsBothNeighbours) {
  site.network().inside_sites().bytes_per_second = 10 * kMiB;
  for (int write = 0; write < 24; ++write) site.client(0).write({1, 0, 256 * kKiB}, false);
  EXPECT_OK(save(0));
  site.network().inside_sites().bytes_per_second = 0;
}

// Each gets two tails of 52 MiB that it cannot put on its disk. Its own shard writes first.
TEST_F(WithoutEtcd, WritesGoOnThoughBothNeighboursRunOutOfMemory) {
  site.traffic().stop();
  site.network().partition("east", "west");
  for (const int index : {1, 4, 0}) {
    site.machine(host(index == 1 ? 2 : 1)).timing().disk = fake::kHung;
    for (int write = 0; write < 208; ++write) ASSERT_OK(save(index, 256 * kKiB)) << index;
  }
  for_both_neighbours([](fake::Machine& machine) { machine.timing().disk = {}; });
}

}  // namespace
}  // namespace tidemark::mirror
