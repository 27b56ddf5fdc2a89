// What a shard with no mirrors answers. Shard s0 is on east-0.
#include "mirror/lease.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

constexpr int kAll = 3;

class Receipts : public testing::Test {
 protected:
  void start(int nodes, bool runs_etcd = false) {
    config::Config config =
        config_of({.east_nodes = nodes, .shards = 1, .mirrors = config::Mirrors::kOff});
    config.nodes.at("east-0").address.host = "192.0.2.1";
    config.sites.at("east").etcd = {{runs_etcd ? "192.0.2.1" : "192.0.2.2", 2379}};
    cluster_.emplace(1, std::move(config));
    ASSERT_OK(cluster_->start(kLight));
    cluster_->traffic().stop();
    ASSERT_OK(await_answers(*cluster_));
    volume_ = cluster_->hosts().node("east-0")->open("s0.data").value();
    cluster_->machine("east-0").timing().slow_job_chance = 0;
    volume_->read(0, 4096, [this](const Result<Bytes>& read) { content_ = read.value(); });
    run_for(1s);
  }

  void run_for(Nanos time) { cluster_->world().run_for(time); }
  void lose_etcd() { cluster_->world().etcd("east").faults().unreachable_from.insert("east-0"); }
  void lose_link() { cluster_->network().partition("east", "west"); }
  void heal() {
    cluster_->network().heal_all();
    cluster_->world().etcd("east").faults().unreachable_from.clear();
  }
  bool holds_writes() { return first_shard_of(*cluster_, "east-0").holds_writes(); }

  // Sends a read, a flush and a write that changes nothing. Counts the answers since the last call.
  // Unless it is given longer, that is less time than a round trip across the link.
  int ask(Nanos patience = 30ms) {
    auto count = [this](const auto& outcome) { answers_ += outcome.has_value() ? 1 : 0; };
    volume_->read(8192, 4096, count);
    volume_->flush(count);
    volume_->write(0, content_, false, count);
    run_for(patience);
    return std::exchange(answers_, 0);
  }
  void expect_prompt_answers() {
    for (int round = 0; round < 20; ++round) {
      ASSERT_EQ(ask(), kAll) << round;
      ASSERT_FALSE(holds_writes());
      run_for(300ms);
    }
  }

  int answers_ = 0;
  Bytes content_;
  std::optional<Cluster> cluster_;
  std::shared_ptr<nbd::Export> volume_;
};

// an-unmirrored-host-awaits-a-receipt
TEST_F(Receipts, AHostThatIsCutOffAnswersNothingFromThatMomentUntilItsReturn) {
  for (const int nodes : {2, 3}) {
    start(nodes);
    cluster_->network().isolate("east-0");
    lose_etcd();
    EXPECT_EQ(ask(10s), 0);
    EXPECT_TRUE(holds_writes());
    heal();
    EXPECT_EQ(ask(5s), 2 * kAll);
    expect_prompt_answers();
  }
}

TEST_F(Receipts, OnePeerIsEnough) {
  start(3);
  cluster_->machine("east-1").pause();
  lose_etcd();
  lose_link();
  expect_prompt_answers();
}

TEST_F(Receipts, EtcdTakesThePlaceOfTheOnlyPeer) {
  start(2);
  cluster_->machine("east-1").pause();
  lose_link();
  EXPECT_EQ(ask(250ms), kAll);
  expect_prompt_answers();
}

TEST_F(Receipts, TheStandbyTakesThePlaceOfBothAndNoAnswerWaitsForTheLink) {
  start(2);
  cluster_->machine("east-1").power_cut();
  lose_etcd();
  EXPECT_EQ(ask(1s), kAll);
  expect_prompt_answers();
  lose_link();
  run_for(mirror::kLease);
  EXPECT_EQ(ask(5s), 0);
}

TEST_F(Receipts, TheOperatorsWordCountsUntilAWitnessIsBack) {
  start(2);
  cluster_->machine("east-1").power_cut();
  lose_etcd();
  lose_link();
  EXPECT_EQ(ask(5s), 0);
  EXPECT_THAT(first_shard_of(*cluster_, "east-0").problem(), testing::HasSubstr("confirm"));
  ASSERT_OK(cluster_->confirm("east"));
  EXPECT_EQ(ask(200ms), 2 * kAll);
  expect_prompt_answers();

  cluster_->hosts().start("east-1");
  run_for(3s);
  cluster_->machine("east-1").pause();
  EXPECT_EQ(ask(5s), 0);
}

TEST_F(Receipts, ASitesOnlyNodeHoldsALeaseFromEtcdOrTheStandby) {
  start(1);
  lose_link();
  expect_prompt_answers();
  heal();
  run_for(3s);
  lose_etcd();
  expect_prompt_answers();
  lose_link();
  run_for(mirror::kLease);
  EXPECT_EQ(ask(5s), 0);
}

TEST_F(Receipts, ASitesOnlyMachineNeedsNone) {
  start(1, true);
  lose_link();
  lose_etcd();
  expect_prompt_answers();
}

}  // namespace
}  // namespace tidemark::simulator
