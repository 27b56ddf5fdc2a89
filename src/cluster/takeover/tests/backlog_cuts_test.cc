// A backlog is committed cycle by cycle, also while a stand-in ships a lost host's part of it.
#include "env/lane.h"
#include "mirror/shard_key.h"
#include "simulator/tests/backlog_rig.h"
#include "wire/pack.h"

namespace tidemark::takeover {
namespace {

class BacklogCuts : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(rig.start_calmly()); }

  void expect_steady_commits() {
    const Result<Nanos> longest_wait = rig.drain();
    ASSERT_OK(longest_wait);
    EXPECT_LT(*longest_wait / 1ms, 6000);
  }

  simulator::BacklogRig rig{1, 1};
};

// ship-a-tail-with-its-cuts
TEST_F(BacklogCuts, OutlastAHostThatIsLostInAnOutage) {
  rig.write_without_the_link(15s);
  rig.hosts().wipe(rig.follower());
  rig.run_for(2s);
  rig.open_a_thin_link();
  expect_steady_commits();
}

TEST_F(BacklogCuts, OutlastALeaderThatIsLostWhileTheyDrain) {
  rig.write_without_the_link(15s);
  rig.open_a_thin_link();
  rig.run_for(4s);
  rig.machine(rig.world().etcd("east").get("leader").value).kill();
  expect_steady_commits();
}

TEST_F(BacklogCuts, OutlastAHostThatWroteNothing) {
  const std::string lost = rig.follower();
  rig.traffic().client("east", "s" + lost.substr(5)).stay_away();
  rig.run_for(1s);
  rig.write_without_the_link(20s);
  rig.hosts().wipe(lost);
  rig.run_for(2s);
  rig.open_a_thin_link();
  expect_steady_commits();
}

// an-owner-takes-its-cuts-back
TEST_F(BacklogCuts, OfAStandInOutlastTheOwnersReturn) {
  const std::string lost = rig.follower();
  rig.write_without_the_link(2s);
  rig.machine(lost).kill();
  rig.write_without_the_link(15s);
  rig.hosts().start(lost);
  rig.run_for(2s);
  rig.open_a_thin_link();
  expect_steady_commits();
}

TEST_F(BacklogCuts, OfAnEarlierRunDoNotStopTheStandIn) {
  const std::string lost = rig.follower();
  rig.write_without_the_link(8s);
  rig.hosts().start(lost);
  rig.write_without_the_link(5s);
  rig.hosts().wipe(lost);
  rig.run_for(2s);
  rig.open_a_thin_link();
  EXPECT_OK(rig.drain());
}

// check-a-tails-cuts
TEST(DamagedBacklogCuts, AreNotNamed) {
  simulator::BacklogRig rig(1, 1);
  std::map<std::string, std::uint64_t> last_lsn;  // By route.
  int damaged = 0;
  rig.network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (route.service != mirror::kKeeperService || route.is_reply) return;
    if (message.head.starts_with(env::kFrameMark)) return;
    auto ping = wire::unpack<mirror::proto::ToKeeper>(message.head);
    if (!ping || !ping->ping()) return;
    for (mirror::proto::TailCut& cut : *ping->mutable_cuts()) {
      cut.mutable_position()->set_lsn(
          std::exchange(last_lsn[route.from + route.to], cut.position().lsn()));
      ++damaged;
    }
    message.head = ping->SerializeAsString();
  });
  ASSERT_OK(rig.start_calmly());
  rig.write_without_the_link(8s);
  rig.hosts().wipe(rig.follower());
  rig.run_for(2s);
  rig.open_a_thin_link();
  EXPECT_OK(rig.drain());
  EXPECT_GT(damaged, 0);
}

}  // namespace
}  // namespace tidemark::takeover
