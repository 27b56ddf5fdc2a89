// The lease of a mirrored shard. Shard s0 is on east-0.
#include "mirror/lease.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class Lease : public testing::Test {
 protected:
  void start(int copies, config::Mirrors mirrors = config::Mirrors::kAuto) {
    cluster_.emplace(1, Shape{.shards = 1, .source_copies = copies, .mirrors = mirrors});
    ASSERT_OK(cluster_->start(kLight));
    ASSERT_OK(cluster_->await("mirrors", [&] {
      return mirrors == config::Mirrors::kOff || first_shard_of(*cluster_, "east-0").is_mirrored();
    }));
    cluster_->traffic().stop();
    ASSERT_OK(await_answers(*cluster_));
    volume_ = cluster_->hosts().node("east-0")->open("s0.data").value();
    cluster_->machine("east-0").timing().slow_job_chance = 0;  // Only the lease may delay a read.
  }

  void cut_off() {
    cluster_->network().isolate("east-0");
    cluster_->world().etcd("east").faults().unreachable_from.insert("east-0");
  }
  void heal() {
    cluster_->network().heal_all();
    cluster_->world().etcd("east").faults().unreachable_from.clear();
  }
  void suspend(Nanos time) {
    cluster_->machine("east-0").pause();
    cluster_->machine("east-0").clock().suspend(time);
    cluster_->run_for(time);
    cluster_->machine("east-0").resume();
  }

  // Sends one of each request that changes nothing, and counts the answers since the last call.
  int ask(Nanos patience = 20ms) {
    auto count = [this](const auto& outcome) { answers_ += outcome.has_value() ? 1 : 0; };
    volume_->read(0, 4096, count);
    volume_->block_status(0, 4096, count);
    volume_->flush(count);
    cluster_->run_for(patience);
    return std::exchange(answers_, 0);
  }

  int answers_ = 0;
  std::optional<Cluster> cluster_;
  std::shared_ptr<nbd::Export> volume_;
};

// answer-under-a-lease
TEST_F(Lease, EndsOnAHostThatIsCutOffAndWhatWaitedIsAnsweredOnItsReturn) {
  start(2);
  cut_off();
  cluster_->run_for(mirror::kLease);
  EXPECT_EQ(ask(2s), 0);
  heal();
  EXPECT_EQ(ask(5s), 6);
}

TEST_F(Lease, RunsOutDuringASuspend) {
  start(2);
  cut_off();
  suspend(mirror::kLeaseOutwait);
  EXPECT_EQ(ask(), 0);
}

TEST_F(Lease, IsWhatAWokenHostsStatusGoesBy) {
  start(2);
  cut_off();
  suspend(mirror::kLeaseOutwait);
  EXPECT_TRUE(first_shard_of(*cluster_, "east-0").holds_writes());
}

TEST_F(Lease, HoldsUpNothingThroughAnEverydayStallOrTheLossOfANeighbourAndEtcd) {
  start(2);
  for (int round = 0; round < 10; ++round) {
    suspend(1800ms);
    EXPECT_EQ(ask(), 3);
    cluster_->run_for(1130ms);
  }
  cluster_->run_for(20s);
  cluster_->world().etcd("east").faults().unreachable_from.insert("east-0");
  cluster_->machine("east-1").pause();
  for (int round = 0; round < 400; ++round) ASSERT_EQ(ask(), 3) << round;
}

// A restore can give the shard to another machine.
TEST_F(Lease, IsNeededWithNoLocalCopyToo) {
  start(1);
  cut_off();
  cluster_->run_for(mirror::kLease);
  EXPECT_EQ(ask(2s), 0);
  heal();
  EXPECT_EQ(ask(5s), 6);
}

TEST_F(Lease, IsNeededWithoutMirrorsToo) {
  for (const int copies : {1, 2}) {
    start(copies, config::Mirrors::kOff);
    cut_off();
    cluster_->run_for(10s);
    EXPECT_EQ(ask(2s), 0);
    heal();
    EXPECT_EQ(ask(5s), 6);
  }
}

// a-read-asks-a-neighbour
// To itself, a host that was frozen with its clocks and wakes cut off looks just like this one.
TEST_F(Lease, IsNotEnoughForARead) {
  start(2);
  cut_off();
  auto count = [this](const auto& outcome) { answers_ += outcome.has_value() ? 1 : 0; };
  volume_->read(0, 4096, count);
  volume_->block_status(0, 4096, count);
  cluster_->world().run_for(5s);
  EXPECT_EQ(answers_, 0);
  heal();
  EXPECT_EQ(ask(5s), 5);
}

TEST_F(Lease, IsNotEnoughForAFlush) {
  start(2);
  cut_off();
  volume_->flush([this](const Status& outcome) { answers_ += outcome.has_value() ? 1 : 0; });
  cluster_->world().run_for(5s);
  EXPECT_EQ(answers_, 0);
  heal();
  EXPECT_EQ(ask(5s), 4);
}

}  // namespace
}  // namespace tidemark::simulator
