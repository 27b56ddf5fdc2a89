// Without etcd a shard cannot change its key. It keeps its neighbours, or has one release it.
#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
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

  void stall(int index, Nanos length) {
    site.machine(host(index)).pause();
    site.run_for(length);
    site.machine(host(index)).resume();
  }
  bool is_mirrored(int index) {
    return site.hosts().node(host(index))->status({}).shards(0).is_mirrored();
  }

  Site site{4};
};

TEST_F(WithoutEtcd, WritesGoOnAfterBothNeighboursHaveStalled) {
  for_both_neighbours(&fake::Machine::pause);
  site.run_for(2s);
  for_both_neighbours(&fake::Machine::resume);
  EXPECT_OK(save(0));
}

TEST_F(WithoutEtcd, AnEverydayStallCostsNoNeighbour) {
  site.run_for(5s);
  stall(1, 2s);
  site.run_for(3s);
  EXPECT_EQ(site.exposure(0), "");
  site.machine(host(2)).kill();
  EXPECT_OK(save(0));
}

// It has not yet noticed that etcd is down, so the key may come to name only the other.
TEST_F(WithoutEtcd, WritesGoOnAfterANeighbourWasStruckOutInDoubt) {
  stall(1, 2s);
  site.run_for(5s);
  site.machine(host(2)).kill();
  EXPECT_OK(save(0));
}

TEST_F(WithoutEtcd, WritesGoOnAfterTheHostItselfHasStalledForLong) {
  stall(0, 5s);
  EXPECT_OK(save(0));
  EXPECT_FALSE(is_mirrored(0));
}

TEST_F(WithoutEtcd, WritesGoOnAfterBothNeighboursWereAwayForLong) {
  for_both_neighbours(&fake::Machine::pause);
  site.run_for(5s);
  EXPECT_FALSE(site.fresh_status("east").serving_shards.contains(shard(0)));
  site.machine(host(1)).resume();
  EXPECT_OK(save(0));
  EXPECT_TRUE(site.fresh_status("east").serving_shards.contains(shard(0)));
}

TEST_F(WithoutEtcd, WritesGoOnAsTheNeighboursDieInTurn) {
  for (const int index : {1, 2}) {
    site.machine(host(index)).kill();
    site.run_for(3s);
    EXPECT_OK(save(0));
  }
}

TEST_F(WithoutEtcd, AHostThatHasLostBothNeighboursSaysThatItsWritesWaitUntilEtcdIsBack) {
  for_both_neighbours(&fake::Machine::kill);
  EXPECT_FALSE(save(0));
  const status::SiteStatus status = site.fresh_status("east");
  EXPECT_FALSE(status.serving_shards.contains(shard(0)));
  EXPECT_THAT(status.problems, testing::Contains(testing::AllOf(
                                   testing::HasSubstr(shard(0)),
                                   testing::HasSubstr("until it reaches a neighbour or etcd"))));
  site.end_faults();
  EXPECT_OK(save(0));
}

// The key still says MIRRORED, and the other neighbour's tail lacks the last write.
TEST_F(WithoutEtcd, AHostThatWasReleasedIsNotTakenOver) {
  site.network().block(host(0), host(2));
  site.run_for(5s);
  site.network().block(host(0), host(1));
  ASSERT_OK(save(0));
  site.machine(host(0)).kill();
  site.end_faults();
  site.run_for(5s);
  EXPECT_OK(site.expect_stall(0, "its neighbour"));
}

// release-only-an-unfenced-tail
TEST_F(WithoutEtcd, AHostThatWasTakenOverIsNotReleased) {
  const int victim = site.leader() + 1;
  site.end_faults();
  site.cut_off(victim);
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  site.network().heal_all();
  EXPECT_FALSE(save(victim));
  EXPECT_FALSE(site.fresh_status("east").is_serving);
}

TEST_F(WithoutEtcd, WritesGoOnWhileBothNeighboursAreStarved) {
  for_both_neighbours([](fake::Machine& machine) { machine.starve(2ms, 200ms); });
  site.run_for(3s);
  EXPECT_OK(save(0));
  for_both_neighbours([](fake::Machine& machine) { machine.starve({}, {}); });
}

TEST_F(WithoutEtcd, WritesGoOnOnceAHostThatSteppedAsideIsWell) {
  site.end_faults();
  site.run_for(3s);
  site.machine(host(0)).starve(2ms, 900ms);
  site.run_for(4s);
  site.world().etcd("east").faults().down = true;
  site.run_for(10s);
  site.machine(host(0)).starve({}, {});
  site.run_for(3s);
  EXPECT_OK(save(0));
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
}  // namespace tidemark::takeover
