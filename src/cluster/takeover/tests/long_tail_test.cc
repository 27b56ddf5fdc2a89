// Tails through an outage that is far longer than a journal, or than their keepers' memory.
#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

class LongOutage : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    victim = site.leader() + 1;
    site.network().partition("east", "west");
    write(6);
    ASSERT_EQ(site.key(victim).state(), mirror::ShardKey::MIRRORED);
    ASSERT_GT(pieces_at(victim + 1), 0);
  }

  void write(int journals) {
    for (int half = 0; half < 2 * journals; ++half) {
      site.traffic().burst(site.client(victim), 512 * kKiB);
      site.run_for(100ms);
    }
  }

  std::size_t pieces_at(int index) {
    fake::Disk& disk = site.machine(host(index)).disk();
    std::size_t pieces = 0;
    const std::vector<std::string> none;
    for (const std::string& tail : disk.list("/data/tails-pieces").value_or(none)) {
      pieces += disk.list("/data/tails-pieces/" + tail).value_or(none).size();
    }
    return pieces;
  }

  // Between two writes: one that was never answered may rightly be missing from the image.
  void lose_victim() {
    ASSERT_OK(site.await("answers", [&] { return site.client(victim).is_idle(); }));
    site.hosts().wipe(host(victim));
    ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  }

  void expect_no_write_lost() {
    site.traffic().stop();
    site.network().heal_all();
    ASSERT_OK(site.await("equal sites",
                         [&] { return site.oracle().check_sites_are_equal().has_value(); }));
    ASSERT_OK(site.promote("west"));
    EXPECT_FALSE(site.oracle().began_with_loss(site.oracle().epoch()));
  }

  Site site{GetParam()};
  int victim = 0;
};

TEST_P(LongOutage, TheImagePassesAHostThatDiesInIt) {
  lose_victim();
  expect_no_write_lost();
}

// strike-out-a-lost-tail
TEST_P(LongOutage, TheHostMayDieJustAfterANeighbourRestarted) {
  site.hosts().start(host(victim + 1));
  site.run_for(20ms);
  lose_victim();
  expect_no_write_lost();
}

TEST_P(LongOutage, TheHostMayDieInTheMidstOfAWriteAndOfThatRestart) {
  site.hosts().start(host(victim + 1));
  site.run_for(20ms);
  site.hosts().wipe(host(victim));
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  site.traffic().stop();
  site.network().heal_all();
  ASSERT_OK(site.await_commits());
  site.run_for(10s);
  ASSERT_OK(site.promote("west"));
  EXPECT_FALSE(site.oracle().began_with_loss(site.oracle().epoch()));
}

// copy-a-long-tail
TEST_P(LongOutage, BothNeighboursMayLosePowerInTurn) {
  for (const int neighbour : {victim + 1, victim + 2}) {
    site.machine(host(neighbour)).power_cut();
    site.hosts().start(host(neighbour));
    write(2);
    site.run_for(3s);
    ASSERT_EQ(site.key(victim).tails_size(), 2);
  }
  lose_victim();
  site.network().heal_all();
  EXPECT_OK(site.await_commits());
  expect_no_write_lost();
}

// sync-a-fenced-tails-pieces
TEST_P(LongOutage, BothNeighboursMayLosePowerAfterTheSeal) {
  lose_victim();
  for (const int neighbour : {victim + 1, victim + 2}) {
    site.machine(host(neighbour)).disk().faults().keep_chance = 0;
    site.machine(host(neighbour)).power_cut();
    site.hosts().start(host(neighbour));
  }
  site.run_for(2s);
  expect_no_write_lost();
}

TEST_P(LongOutage, AFenceTouchesFewPiecesOfALongTail) {
  write(24);
  site.traffic().stop();
  site.run_for(1s);
  ASSERT_GT(pieces_at(victim + 2), 100);
  const std::string folder = fmt::format("tails-pieces/{:x}/", site.key(victim).tails(1).id());
  std::set<std::string> touched;
  fake::Disk& disk = site.machine(host(victim + 2)).disk();
  disk.on_call([&](const std::string& path) {
    if (path.contains(folder) && site.key(victim).state() != mirror::ShardKey::SEALED) {
      touched.insert(path);
    }
  });
  lose_victim();
  disk.on_call([](const std::string&) {});
  EXPECT_LT(touched.size(), 16);
  for (const int neighbour : {victim + 1, victim + 2}) {
    site.machine(host(neighbour)).disk().faults().keep_chance = 0;
    site.machine(host(neighbour)).power_cut();
    site.hosts().start(host(neighbour));
  }
  site.run_for(2s);
  expect_no_write_lost();
}

TEST_P(LongOutage, LeavesNoPiecesOnceTheStandbyHasCaughtUp) {
  ASSERT_OK(site.recover());
  site.run_for(3s);
  for (int index = 0; index < kHosts; ++index) EXPECT_EQ(pieces_at(index), 0);
}

// tails-give-space-back
TEST_P(LongOutage, AKeeperGivesItsSpaceBackBeforeItsDiskIsFull) {
  fake::Disk& disk = site.machine(host(victim + 1)).disk();
  disk.faults().capacity = disk.bytes_used() + 1500 * kKiB;
  site.traffic().stop();
  site.run_for(4s);
  EXPECT_LT(pieces_at(victim + 1), 10);
  EXPECT_EQ(site.key(victim).tails_size(), 2);
  lose_victim();
  expect_no_write_lost();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongOutage, testing::Values(1, 2));

}  // namespace
}  // namespace tidemark::takeover
