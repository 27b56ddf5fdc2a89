// A host restarts or is taken over in an outage, and then dies in it.
#include "mirror/trail.h"

#include <gmock/gmock.h>

#include "notes/judge.h"
#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

using testing::HasSubstr;

class Trails : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    victim = site.leader() + 1;
  }

  void cut_link() { site.network().partition("east", "west"); }

  // So much that the journal no longer has the first of it.
  void write() {
    for (int half = 0; half < 4; ++half) {
      site.traffic().burst(site.client(victim), 512 * kKiB);
      site.run_for(100ms);
    }
  }

  Status await_mirrors() {
    return site.await("mirrors", [&] {
      return site.key(victim).state() == mirror::ShardKey::MIRRORED &&
             site.exposure(victim).empty() && site.client(victim).is_ready();
    });
  }

  Status restart() {
    site.hosts().start(host(victim));
    return await_mirrors();
  }

  void expect_the_image_to_pass_its_death() {
    write();
    ASSERT_OK(site.await("answers", [&] { return site.client(victim).is_idle(); }));
    site.machine(host(victim)).kill();
    site.network().heal_all();
    ASSERT_OK(site.await("a whole cut", [&, before = site.oracle().whole_cut()] {
      const Nanos lag = site.console("west").status().lag.value_or(1h);
      return site.oracle().whole_cut() > before && lag < 1s;
    }));
    const std::uint64_t passed = site.oracle().whole_cut();
    site.run_for(2s);
    EXPECT_GT(site.oracle().whole_cut(), passed);
    ASSERT_OK(site.recover());
    EXPECT_OK(site.promote("west"));
  }

  std::size_t tails_at(int index) {
    const auto files = site.machine(host(index)).disk().list("/data/tails");
    return files ? files->size() : 0;
  }

  Site site{GetParam()};
  int victim = 0;
};

// keep-earlier-tails
TEST_P(Trails, AHostThatWasKilledInAnOutageCanDieInIt) {
  cut_link();
  write();
  const Nanos killed_at = site.world().now();
  ASSERT_OK(restart());
  // It takes no writes while it waits for the standby's word.
  EXPECT_LT(site.world().now() - killed_at, notes::kPatienceWithStandby + 1s);
  expect_the_image_to_pass_its_death();
}

TEST_P(Trails, SoCanOneThatWasStoppedInIt) {
  cut_link();
  write();
  site.hosts().stop(host(victim));
  site.run_for(6s);
  ASSERT_OK(restart());
  expect_the_image_to_pass_its_death();
}

TEST_P(Trails, SoCanOneThatWasStoppedBeforeIt) {
  site.hosts().stop(host(victim));
  site.run_for(6s);
  cut_link();
  ASSERT_OK(restart());
  expect_the_image_to_pass_its_death();
}

TEST_P(Trails, SoCanOneThatHungInItAndWasTakenOver) {
  cut_link();
  write();
  site.machine(host(victim)).pause();
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  site.machine(host(victim)).resume();
  ASSERT_OK(await_mirrors());
  expect_the_image_to_pass_its_death();
}

TEST_P(Trails, SoCanOneThatLostPowerSeveralTimes) {
  cut_link();
  for (int cut = 0; cut < 3; ++cut) {
    write();
    ASSERT_OK(site.cut_power_in_mid_sync(victim));
    ASSERT_OK(restart());
  }
  expect_the_image_to_pass_its_death();
}

TEST_P(Trails, SoCanOneWhoseDiskWasAheadOfItsNeighbours) {
  cut_link();
  write();
  site.network().isolate(host(victim));
  site.client(victim).write({1, 0, 8192}, false);
  site.run_for(50ms);
  site.machine(host(victim)).kill();
  site.network().rejoin(host(victim));
  ASSERT_OK(restart());
  expect_the_image_to_pass_its_death();
}

// an-earlier-tail-ends-with-its-run
TEST_P(Trails, WritesThatAPowerCutTookAreNotShippedFromAnEarlierTail) {
  cut_link();
  write();
  site.run_for(1s);
  // With no etcd nobody takes it over, and it starts before it can reach its neighbours.
  fake::EtcdFaults& etcd = site.world().etcd("east").faults();
  for (int other = 1; other < kHosts; ++other) etcd.unreachable_from.insert(host(victim + other));
  site.cut_power_in_mid_sync_unseen(victim);
  site.network().block(host(victim), mirror::kKeeperService);
  site.hosts().start(host(victim));
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::ALONE));
  etcd = {};
  site.network().unblock(host(victim), mirror::kKeeperService);
  ASSERT_OK(await_mirrors());

  const mirror::proto::Trail named = site.key(victim).trail();
  ASSERT_EQ(named.earlier_size(), 1);
  const env::Env env = site.machine(host(site.leader())).env();
  ship::VolumeSizes volumes;
  for (const config::Volume& volume : site.config().shards.at(shard(victim)).volumes) {
    volumes[volume_id(volume.name)] = volume.size;
  }
  Lsn fetched{};
  {
    const mirror::Collector whole(env, named.earlier(0).key(), volumes, {[] {}});
    mirror::Trail trail(
        env, named, volumes, [] {},
        [&](const std::vector<mirror::Record>& records) { fetched = records.back().end; });
    site.run_for(100ms);
    ASSERT_GT(whole.end(), Lsn{named.earlier(0).end()});
    for (fetched = trail.delivered().value(); trail.fetch(fetched);) site.run_for(10ms);
  }
  EXPECT_EQ(fetched, Lsn{named.earlier(0).end()});
  expect_the_image_to_pass_its_death();
}

TEST_P(Trails, ItsNeighboursMayLosePowerInTurnMeanwhile) {
  cut_link();
  write();
  ASSERT_OK(restart());
  for (const int neighbour : {victim + 1, victim + 2}) {
    site.machine(host(neighbour)).power_cut();
    site.hosts().start(host(neighbour));
    site.run_for(8s);
  }
  expect_the_image_to_pass_its_death();
}

// no-trail-across-a-change
TEST_P(Trails, NoneLeadsAcrossAChangeOfVolumesThatTheStandbyHasNotHeardOf) {
  site.hosts().stop(host(victim));
  site.run_for(6s);
  config::Config file = site.config();
  file.shards.at(shard(victim)).volumes[1].size *= 2;
  site.edit(std::move(file));
  admin::Desk desk = site.desk();
  ASSERT_OK(site.hosts().reload(desk));
  cut_link();
  site.hosts().start(host(victim));
  site.run_for(10s);
  EXPECT_THAT(site.exposure(victim), HasSubstr("has not caught up"));
  site.machine(host(victim)).kill();
  site.network().heal_all();
  EXPECT_OK(site.expect_stall(victim, "not mirrored"));
  EXPECT_OK(site.recover());
}

TEST_P(Trails, TheStatusSaysWhenTheEarlierTailsHaveGivenTheirSpaceBack) {
  cut_link();
  write();
  ASSERT_OK(restart());
  site.traffic().stop();
  ASSERT_EQ(tails_at(victim + 1) + tails_at(victim + 2), 2);
  for (int look = 0; look < 80; ++look) {  // Something else takes what others give back.
    for (const int neighbour : {victim + 1, victim + 2}) {
      fake::Disk& disk = site.machine(host(neighbour)).disk();
      disk.faults().capacity = disk.bytes_used() + 1500 * kKiB;
    }
    site.run_for(50ms);
  }
  EXPECT_EQ(tails_at(victim + 1) + tails_at(victim + 2), 0);
  EXPECT_THAT(site.exposure(victim), HasSubstr("is not mirrored"));
}

TEST_P(Trails, TheEarlierTailsGoOnceTheStandbyHasCaughtUp) {
  cut_link();
  write();
  ASSERT_OK(restart());
  ASSERT_OK(site.recover());
  site.run_for(3s);
  EXPECT_EQ(tails_at(victim + 1) + tails_at(victim + 2), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Trails, testing::Values(1, 2));

}  // namespace
}  // namespace tidemark::takeover
