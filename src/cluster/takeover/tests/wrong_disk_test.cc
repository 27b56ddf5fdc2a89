// A neighbour runs on a disk that is not its own.
#include <gmock/gmock.h>

#include "fake/strand.h"
#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

class WrongDisk : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    victim = site.leader() + 1;
  }

  // Its last writes are then only in its neighbours' tails, and at the standby.
  Status cut_the_victims_power() { return site.cut_power_in_mid_sync(victim); }

  void empty_the_neighbours() {
    for (const int index : {victim + 1, victim + 2}) {
      site.machine(host(index)).kill();
      own_disks[host(index)] = site.machine(host(index)).disk().snapshot();
      site.hosts().wipe(host(index));
      site.hosts().start(host(index));
    }
  }

  void put_the_disks_back() {
    for (const auto& [node, disk] : own_disks) {
      site.hosts().restore(node, disk);
      site.hosts().start(node);
    }
  }

  Site site{1};
  int victim = 0;
  std::map<std::string, fake::Disk::Snapshot> own_disks;
};

TEST_F(WrongDisk, IsGivenNoTailThatItsOwnDiskWouldThenLack) {
  empty_the_neighbours();
  site.run_for(5s);
  ASSERT_EQ(site.key(victim).state(), mirror::ShardKey::MIRRORED);
  ASSERT_OK(cut_the_victims_power());
  put_the_disks_back();
  EXPECT_OK(site.recover());
}

TEST_F(WrongDisk, DoesNotCondemnAShardWhoseTailIsOnTheRightOne) {
  ASSERT_OK(cut_the_victims_power());
  empty_the_neighbours();
  site.hosts().start(host(victim));
  site.run_for(3s);
  put_the_disks_back();
  EXPECT_OK(site.recover());
}

TEST_F(WrongDisk, AShardThatGaveUpOnItsTailSaysSoAndTriesAgainAfterARestart) {
  ASSERT_OK(cut_the_victims_power());
  empty_the_neighbours();
  site.hosts().start(host(victim));
  site.run_for(15s);
  const auto status = site.hosts().node(host(victim))->status({}).shards(0);
  EXPECT_EQ(status.phase(), admin::proto::ShardStatus::STOPPED);
  EXPECT_THAT(status.problem(), testing::HasSubstr("has lost its copy"));
  put_the_disks_back();
  site.hosts().start(host(victim));
  EXPECT_OK(site.recover());
}

// tails-outlast-a-forgotten-seal
TEST_F(WrongDisk, ASoundOneIsNotTakenForOldWhenEtcdForgetsItsSeal) {
  fake::Etcd& etcd = site.world().etcd("east");
  // The second of these names tails of an earlier run.
  for (const fake::Etcd::Snapshot& old : {fake::Etcd::Snapshot{}, etcd.snapshot()}) {
    ASSERT_OK(site.await_mirrored());
    ASSERT_OK(cut_the_victims_power());
    ASSERT_OK(site.await_commits());
    etcd.roll_back(old);
    site.run_for(8s);
    site.hosts().start(host(victim));
    ASSERT_OK(site.recover());
    site.traffic().start(kLightLoad);
  }
  site.run_for(3s);
  for (const int index : {victim + 1, victim + 2}) {
    EXPECT_THAT(site.machine(host(index)).disk().files(),
                testing::Not(testing::Contains(testing::StartsWith("/data/tails/"))));
  }
}

TEST_F(WrongDisk, ASoundOneIsNotTakenForOldWhenEtcdForgetsItsSealAndItsPeersAreSilent) {
  ASSERT_OK(cut_the_victims_power());
  ASSERT_OK(site.await_commits());
  site.world().etcd("east").roll_back({});
  site.run_for(8s);
  for (const int index : {victim + 1, victim + 2}) {
    site.network().partition(host(victim), host(index));
  }
  auto phase_after_a_start = [&] {
    site.hosts().start(host(victim));
    site.run_for(10s);
    return site.hosts().node(host(victim))->status({}).shards(0).phase();
  };
  EXPECT_EQ(phase_after_a_start(), admin::proto::ShardStatus::STOPPED);
  fake::strand(site.network(), host(victim), "west");
  EXPECT_NE(phase_after_a_start(), admin::proto::ShardStatus::SERVING);
  site.network().heal_all();
  EXPECT_EQ(phase_after_a_start(), admin::proto::ShardStatus::SERVING);
  EXPECT_OK(site.recover());
}

// put-back-a-removed-volumes-writes
TEST_F(WrongDisk, AShardGetsItsTailBackThoughAVolumeHasLeftItsConfig) {
  site.client(victim).write({1, 0, 512}, true);
  site.run_for(10ms);
  ASSERT_OK(cut_the_victims_power());
  config::Config file = site.config();
  file.shards.at(shard(victim)).volumes.pop_back();
  ASSERT_OK(site.hosts().hand(host(victim), file));
  site.hosts().start(host(victim));
  site.run_for(3s);
  EXPECT_EQ(site.hosts().node(host(victim))->status({}).shards(0).phase(),
            admin::proto::ShardStatus::SERVING);
}

TEST_F(WrongDisk, AShardGetsItsTailBackThoughItsStoreHasClosedTheVolume) {
  const config::Config first = site.config();
  config::Config file = first;
  file.shards.at(shard(victim)).volumes.push_back({"new", 128 * kKiB, "new"});
  site.traffic().stop();
  site.edit(file);
  admin::Desk desk = site.desk();
  ASSERT_OK(site.hosts().reload(desk));
  site.run_for(5s);  // Until the journal has no record of it.
  fake::Timing& timing = site.machine(host(victim)).timing();
  const fake::Timing usual = timing;
  timing.urgent_job = {1s, 1s};
  site.traffic().client("east", "new").write({0, 0, 8192}, false);
  ASSERT_OK(cut_the_victims_power());
  timing = usual;
  site.traffic().client("east", "new").stay_away();
  site.edit(first);
  ASSERT_OK(site.hosts().hand(host(victim), first));
  for (int starts = 0; starts < 2; ++starts) {
    site.machine(host(victim)).kill();
    site.hosts().start(host(victim));
    site.run_for(3s);
    const auto status = site.hosts().node(host(victim))->status({}).shards(0);
    ASSERT_EQ(status.phase(), admin::proto::ShardStatus::SERVING) << status.problem();
  }
  EXPECT_OK(site.oracle().verdict());
}

// a-removed-neighbour-is-lost
TEST_F(WrongDisk, AShardDoesNotWaitForNeighboursThatHaveLeftTheConfig) {
  ASSERT_OK(cut_the_victims_power());
  config::Config file = site.config();
  for (const int index : {victim + 1, victim + 2}) {
    site.machine(host(index)).kill();
    file.nodes.erase(host(index));
    std::erase_if(file.shards,
                  [&](const auto& entry) { return entry.second.home.at("east") == host(index); });
  }
  ASSERT_OK(site.hosts().hand(host(victim), file));
  site.hosts().start(host(victim));
  site.run_for(15s);
  const auto status = site.hosts().node(host(victim))->status({}).shards(0);
  EXPECT_EQ(status.phase(), admin::proto::ShardStatus::STOPPED);
  EXPECT_THAT(status.problem(), testing::HasSubstr("tidemark restore"));
}

}  // namespace
}  // namespace tidemark::takeover
