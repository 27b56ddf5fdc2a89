#include <gmock/gmock.h>

#include <set>

#include "fake/world.h"

namespace tidemark::fake {
namespace {

using env::Priority;
using env::Revision;

class SimMachine : public testing::Test {
 protected:
  World world_;
  Machine& machine_ = world_.add_machine("a1", "a");
  env::Env env_ = machine_.env();
  std::string log_;
};

TEST_F(SimMachine, ATimerFiresOnceAndMayDestroyItself) {
  std::unique_ptr<env::Timer> timer;
  timer = env_.loop.timer([&] {
    EXPECT_FALSE(timer->is_set());
    timer.reset();
    log_ += "fired";
  });
  timer->set(1ms);
  timer->set(1s);
  ASSERT_TRUE(world_.run_until([&] { return !timer; }));
  EXPECT_THAT(world_.now(), testing::AllOf(testing::Ge(1s), testing::Le(1001ms)));
  EXPECT_EQ(log_, "fired");
}

TEST_F(SimMachine, JobsKeepTheirOrderOnlyWithinAWorker) {
  const auto one = env_.loop.worker("one", Priority::kUrgent);
  const auto other = env_.loop.worker("other", Priority::kUrgent);
  std::set<std::string> orders;
  for (int round = 0; round < 500; ++round) {
    one->run([&] { log_ += 'a'; }, [&] { log_ += 'A'; });
    one->run([&] { log_ += 'b'; }, [&] { log_ += 'B'; });
    other->run([&] { log_ += 'x'; }, nullptr);
    world_.run_for(1s);
    orders.insert(std::exchange(log_, ""));
  }
  EXPECT_THAT(orders, testing::Each(testing::MatchesRegex("x?ax?(Ax?b|bx?A)x?Bx?")));
  EXPECT_GE(orders.size(), 8);
}

TEST_F(SimMachine, AHungDiskHoldsOnlyTheWorkerThatUsedIt) {
  const auto writer = env_.loop.worker("writer", Priority::kUrgent);
  const auto thinker = env_.loop.worker("thinker", Priority::kUrgent);
  machine_.timing().disk = kHung;
  writer->run([&] { EXPECT_TRUE(env_.disk.make_folders("/a")); }, [&] { log_ += 'A'; });
  writer->run([&] { log_ += 'b'; }, [&] { log_ += 'B'; });
  thinker->run([] {}, [&] { log_ += 'X'; });
  world_.run_for(10s);
  EXPECT_EQ(log_, "X");
  machine_.timing().disk = {};
  world_.run_for(1s);
  EXPECT_THAT(log_, testing::AnyOf("XAbB", "XbAB"));
}

TEST_F(SimMachine, ASlowDiskCostsEachJobItsTime) {
  const auto writer = env_.loop.worker("writer", Priority::kUrgent);
  machine_.timing().disk = 1s;
  for (int job = 0; job < 3; ++job) {
    writer->run([&] { EXPECT_TRUE(env_.disk.make_folders("/a")); }, [&] { log_ += 'A'; });
  }
  ASSERT_TRUE(world_.run_until([&] { return log_ == "AAA"; }));
  EXPECT_THAT(world_.now(), testing::AllOf(testing::Ge(3s), testing::Le(3200ms)));
}

TEST_F(SimMachine, AStarvedProcessRunsOnlyInItsTurns) {
  std::unique_ptr<env::Timer> timer;
  timer = env_.loop.timer([&] {
    log_ += '.';
    timer->set(10ms);
  });
  timer->set(10ms);
  machine_.starve(2ms, 500ms);
  world_.run_for(5s);
  EXPECT_EQ(log_.size(), 10);
  machine_.starve({}, {});
  world_.run_for(1s);
  EXPECT_GT(log_.size(), 100);
}

TEST_F(SimMachine, DestroyingAWorkerDropsWhatIsLeft) {
  auto worker = env_.loop.worker("one", Priority::kBackground);
  worker->run([] {}, [&] { worker.reset(); });
  worker->run([] {}, [&] { log_ += "late"; });
  world_.run_for(1s);
  EXPECT_FALSE(worker);
  EXPECT_EQ(log_, "");
}

TEST_F(SimMachine, APauseKeepsEventsInOrderAndAKillDropsThem) {
  machine_.pause();
  env_.loop.post([&] { log_ += '1'; });
  env_.loop.post([&] { log_ += '2'; });
  world_.run_for(1s);
  EXPECT_EQ(log_, "");
  machine_.resume();
  world_.run_for(0s);
  env_.loop.post([&] { log_ += '3'; });
  machine_.restart();
  env_.loop.post([&] { log_ += '4'; });
  machine_.env().loop.post([&] { log_ += '5'; });
  world_.run_for(1s);
  EXPECT_EQ(log_, "125");
}

TEST_F(SimMachine, ACrashInsideAJobRunsTheHookAfterIt) {
  const std::uint64_t boot_id = env_.clock.boot_id();
  auto worker = env_.loop.worker("one", Priority::kUrgent);
  machine_.on_death([&] {
    worker.reset();
    log_ += env_.disk.make_folders("/hook") ? " hook wrote" : " hook";
  });
  machine_.disk().crash_after(1, Crash::kPowerCut);
  worker->run(
      [&] {
        for (const char* path : {"/1", "/2", "/3"})
          log_ += env_.disk.make_folders(path) ? 'y' : 'n';
      },
      [&] { log_ += " done"; });
  ASSERT_TRUE(world_.run_until([&] { return !machine_.is_running(); }));
  machine_.restart();
  world_.run_for(1s);
  EXPECT_EQ(log_, "ynn hook");
  EXPECT_THAT(machine_.disk().list("/").value(), testing::ElementsAre("1"));
  EXPECT_NE(env_.clock.boot_id(), boot_id);
}

TEST_F(SimMachine, OnlyTheSteadyClockDriftsStallsAndJumps) {
  Clock& clock = machine_.clock();
  const Nanos steady = clock.steady();
  const Nanos boot = clock.boot();
  clock.set_drift_ppm(100);
  world_.run_for(10s);
  clock.stall(3s);
  clock.jump(1h);
  machine_.restart();
  world_.run_for(4s);
  EXPECT_EQ(clock.steady() - steady, 1h + 11s + 1100us);
  EXPECT_EQ(clock.boot() - boot, 14s);
}

TEST_F(SimMachine, OneOfTwoRacingSwapsWinsAndARollBackReusesItsRevision) {
  Etcd& etcd = world_.etcd("a");
  const Etcd::Snapshot empty = etcd.snapshot();
  std::vector<Revision> won;
  const auto swap = [&] {
    env_.etcd.compare_and_swap("k", Revision{}, "v", [&](const auto& revision) {
      if (revision.value()) won.push_back(**revision);
    });
  };
  swap();
  swap();
  world_.run_for(1s);
  etcd.roll_back(empty);
  swap();
  world_.run_for(1s);
  EXPECT_THAT(won, testing::ElementsAre(Revision{2}, Revision{2}));
}

TEST_F(SimMachine, AFailedSwapIsLostOrDoneOrDoneLate) {
  Etcd& etcd = world_.etcd("a");
  etcd.faults().error_chance = 1;
  std::set<std::string> seen;
  for (int round = 0; round < 100; ++round) {
    etcd.wipe();
    env_.etcd.compare_and_swap("k", Revision{}, "v", [&](const auto& revision) {
      EXPECT_FALSE(revision);
      log_ = etcd.get("k").value + "/";
    });
    world_.run_for(10s);
    seen.insert(log_ + etcd.get("k").value);
  }
  EXPECT_THAT(seen, testing::ElementsAre("/", "/v", "v/v"));
}

TEST_F(SimMachine, EveryEtcdCallEndsWithinTwoSeconds) {
  for (const EtcdFaults& faults : {EtcdFaults{.latency = {3s, 4s}}, EtcdFaults{.down = true},
                                   EtcdFaults{.unreachable_from = {"a1"}}}) {
    world_.etcd("a").faults() = faults;
    env_.etcd.get_prefix("", [&](const auto& entries) { log_ = entries ? "answer" : "error"; });
    world_.run_for(2s);
    EXPECT_EQ(std::exchange(log_, ""), "error");
  }
}

}  // namespace
}  // namespace tidemark::fake
