#include <sched.h>

#include <csignal>
#include <latch>
#include <numeric>
#include <semaphore>
#include <set>
#include <thread>

#include "env/loan.h"
#include "env/loose_workers.h"
#include "env/side_by_side.h"
#include "os/runtime.h"
#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

using env::Priority;
using Timer = LoopTest;
using Worker = LoopTest;
using WholeRuntime = NetworkTest;

TEST(Clock, SkewDependsOnlyOnTheSettings) {
  const auto plain = make_clock(0ns, 0).value();
  const auto skewed = make_clock(1h, 500'000).value();
  constexpr Nanos kNoise = 200us;  // boot() is made of several readings.
  for (const auto& [read, noise] :
       {std::pair(&env::Clock::steady, Nanos{}), std::pair(&env::Clock::boot, kNoise)}) {
    const Nanos before = std::invoke(read, plain);
    const Nanos reading = std::invoke(read, skewed);
    const Nanos after = std::invoke(read, plain);
    EXPECT_GE(reading, 1h + before + before / 2 - noise);
    EXPECT_LE(reading, 1h + after + after / 2 + noise);
  }
  EXPECT_EQ(skewed->boot_id(), make_clock(1h, 500'000).value()->boot_id());
  EXPECT_NE(skewed->boot_id(), plain->boot_id());
}

TEST_F(Timer, NeverFiresEarlyOnASlowClock) {
  const auto slow = make_clock(0ns, -500'000).value();
  const auto loop = Reactor::create(*slow);
  const auto timer = loop->timer([&] { loop->stop(); });
  const Nanos start = slow->steady();
  timer->set(10ms);
  loop->run();
  EXPECT_GE(slow->steady() - start, 10ms);
  EXPECT_FALSE(timer->is_set());
}

TEST_F(Timer, AnExpiryThatIsAlreadyQueuedCanBeTakenBack) {
  int fired = 0;
  std::array<std::unique_ptr<env::Timer>, 3> later;
  const auto first = reactor_->timer([&] {
    later[0]->cancel();
    later[1]->set(Nanos::max());
    later[2].reset();
  });
  first->set(0ns);
  for (auto& timer : later) (timer = reactor_->timer([&] { ++fired; }))->set(1ms);
  std::this_thread::sleep_for(2ms);
  run_for(5ms);
  EXPECT_EQ(fired, 0);
  EXPECT_FALSE(later[0]->is_set());
  EXPECT_TRUE(later[1]->is_set());
}

TEST_F(Timer, MayBeSetOrDestroyedByItsCallback) {
  std::unique_ptr<env::Timer> timer;
  std::string trace;
  timer = reactor_->timer([&, mark = std::string(40, 'x')] {
    trace.empty() ? timer->set(-1s) : timer.reset();
    trace += mark;
  });
  timer->set(0ns);
  ASSERT_TRUE(run_until([&] { return !timer; }));
  EXPECT_EQ(trace, std::string(80, 'x'));
}

TEST_F(Worker, RunsInOrderOffTheLoopAndReportsInOrderOnIt) {
  const auto worker = reactor_->worker("a-name-longer-than-linux-allows", Priority::kBackground);
  const auto loop_thread = std::this_thread::get_id();
  std::vector<int> worked;
  std::vector<int> reported;
  for (int job = 0; job < 5000; ++job) {
    worker->run([&] { EXPECT_NE(std::this_thread::get_id(), loop_thread); }, nullptr);
    worker->compute([&, job] { return worked.emplace_back(job); },
                    [&](int result) {
                      EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                      reported.push_back(result);
                    });
  }
  EXPECT_TRUE(reported.empty());
  ASSERT_TRUE(run_until([&] { return reported.size() == 5000; }));
  std::vector<int> expected(5000);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(worked, expected);
  EXPECT_EQ(reported, expected);
}

TEST_F(Worker, WorkersThatTakeTurnsShareTheirThreads) {
  std::vector<std::unique_ptr<env::Worker>> workers;
  std::set<pid_t> threads;
  for (int shard = 0; shard < 100; ++shard) {
    bool is_done = false;
    workers.push_back(reactor_->worker("shared", Priority::kBackground));
    workers.back()->run([&] { threads.insert(gettid()); }, [&] { is_done = true; });
    ASSERT_TRUE(run_until([&] { return is_done; }));
  }
  EXPECT_LT(threads.size(), 50);
}

TEST_F(Worker, AJobDoesEachOfItsTasksOnceAndSomeAtTheSameTime) {
  const auto worker = reactor_->worker("team", Priority::kLeisurely);
  std::array<std::array<int, 50>, 4> counts{};
  std::latch all_began(counts.size());
  bool is_done = false;
  const auto task = [&](std::size_t outer) {
    all_began.arrive_and_wait();
    for (int round = 0; round < 100; ++round) {
      env::side_by_side(counts[outer].size(), 3,
                        [&](std::size_t inner) { ++counts[outer][inner]; });
    }
  };
  worker->run([&] { env::side_by_side(counts.size(), counts.size(), task); },
              [&] { is_done = true; });
  ASSERT_TRUE(run_until([&] { return is_done; }));
  for (const auto& some : counts) EXPECT_EQ(std::ranges::count(some, 100), some.size());
}

TEST_F(Worker, DestructionWaitsForTheRunningJobAndDropsEveryDone) {
  auto worker = reactor_->worker("test", Priority::kUrgent);
  std::binary_semaphore started(0);
  bool has_finished = false;
  int dones = 0;
  worker->run([] {}, [&] { ++dones; });
  auto slow_job = [&] {
    started.release();
    std::this_thread::sleep_for(20ms);
    has_finished = true;
  };
  worker->run(slow_job, [&] { ++dones; });
  started.acquire();
  worker.reset();
  EXPECT_TRUE(has_finished);
  run_for(2ms);
  EXPECT_EQ(dones, 0);
}

TEST_F(Worker, ALooseOneIsDestroyedWhileItsJobHangs) {
  env::LooseWorkers loose(*reactor_);
  auto worker = loose.worker("test", Priority::kBackground);
  std::binary_semaphore started(0);
  std::binary_semaphore may_end(0);
  int steps = 0;
  std::optional<env::Loan<int>> loan(std::in_place, steps);
  auto hang = [&, lent = loan->access()] {
    started.release();
    may_end.acquire();
    EXPECT_FALSE(lent->use([](int&) { return Status{}; }));
  };
  worker->run(hang, [&] { ++steps; });
  worker->run([&] { ++steps; }, nullptr);
  started.acquire();
  worker.reset();
  loan.reset();
  bool has_ended = false;
  loose.after_stragglers([&] { has_ended = true; });
  run_for(5ms);
  EXPECT_FALSE(has_ended);
  may_end.release();
  ASSERT_TRUE(run_until([&] { return has_ended; }));
  EXPECT_EQ(steps, 0);
}

TEST_F(Worker, ADoneMayDestroyIt) {
  auto worker = reactor_->worker("test", Priority::kUrgent);
  std::binary_semaphore all_ran(0);
  int dones = 0;
  auto destroy = [&] {
    worker.reset();
    ++dones;
  };
  for (int job = 0; job < 3; ++job) worker->run([] {}, destroy);
  worker->run([&] { all_ran.release(); }, nullptr);
  all_ran.acquire();
  ASSERT_TRUE(run_until([&] { return !worker; }));
  run_for(2ms);
  EXPECT_EQ(dones, 1);
}

TEST_F(Worker, OnlyABackgroundOneIsABatchThread) {
  const int own_policy = sched_getscheduler(0);
  for (const Priority priority : {Priority::kBackground, Priority::kUrgent}) {
    std::optional<int> policy;
    const auto worker = reactor_->worker("test", priority);
    worker->compute([] { return sched_getscheduler(0); }, [&](int found) { policy = found; });
    ASSERT_TRUE(run_until([&] { return policy.has_value(); }));
    EXPECT_EQ(policy, priority == Priority::kBackground ? SCHED_BATCH : own_policy);
  }
}

// Whichever thread ends up with the job, the loop must go on without it.
TEST_F(Worker, AnUrgentJobThatWaitsForTheLoopHoldsUpNothing) {
  const auto worker = reactor_->worker("test", Priority::kUrgent);
  std::counting_semaphore<> released(0);
  const auto timer = reactor_->timer([&] { released.release(); });
  int rounds = 0;
  std::function<void()> round = [&] {
    if (++rounds == 2000) return reactor_->stop();
    if (rounds % 10 != 0) return worker->run([] {}, round);  // So that it passes for quick.
    timer->set(rounds * 300ns);
    worker->run([&] { released.acquire(); }, round);
  };
  reactor_->post(round);
  reactor_->run();
  EXPECT_EQ(rounds, 2000);
}

TEST_F(Worker, JobsThatAreAlwaysSlowBeginWhileTheLoopIsBusy) {
  const auto worker = reactor_->worker("test", Priority::kUrgent);
  std::binary_semaphore began(0);
  int rounds = 0;
  std::function<void()> round = [&] {
    if (++rounds < 10) return worker->run([] { std::this_thread::sleep_for(1ms); }, round);
    worker->run([&] { began.release(); }, [&] { reactor_->stop(); });
    EXPECT_TRUE(began.try_acquire_for(120s));
  };
  reactor_->post(round);
  reactor_->run();
}

// Gives rounds of slow jobs, until a `done` runs on its job's thread. That one ends with `then`.
void until_one_is_not_handed_back(Reactor& loop, env::Worker& worker, Callback<> then) {
  const auto loop_thread = std::this_thread::get_id();
  std::thread::id job_thread;
  std::function<void()> round = [&] {
    if (job_thread == std::this_thread::get_id() && job_thread != loop_thread) return then();
    worker.run(
        [&] {
          job_thread = std::this_thread::get_id();
          std::this_thread::sleep_for(1ms);
        },
        round);
  };
  loop.post(round);
  loop.run();
}

TEST_F(Worker, AnUrgentThreadStandsInForALoopThatSleeps) {
  auto worker = reactor_->worker("test", Priority::kUrgent);
  for (int job = 0; job < 10; ++job) worker->run([] { std::this_thread::sleep_for(1ms); }, nullptr);
  const auto timer = reactor_->timer([&] { reactor_->stop(); });
  until_one_is_not_handed_back(*reactor_, *worker, [&] {
    worker.reset();
    reactor_->post([&] { timer->set(1ms); });
  });
  EXPECT_FALSE(worker);
}

TEST_F(Worker, NoDoneRunsWhileTheLoopDoesNot) {
  const auto worker = reactor_->worker("test", Priority::kUrgent);
  run_for(1ms);
  std::binary_semaphore ran(0);
  std::atomic<bool> is_done = false;
  worker->run([&] { ran.release(); }, [&] { is_done = true; });
  ran.acquire();
  std::this_thread::sleep_for(5ms);
  EXPECT_FALSE(is_done);
  EXPECT_TRUE(run_until([&] { return is_done.load(); }));
}

TEST_F(Timer, FiresThoughTheAlarmWasSetForOneThatIsCancelled) {
  const Nanos start = clock_->steady();
  const auto moved = reactor_->timer([&] { reactor_->stop(); });
  const auto worker = reactor_->worker("test", Priority::kBackground);
  const auto first = reactor_->timer([] {});
  first->set(10ms);
  worker->run([] { std::this_thread::sleep_for(1ms); },
              [&] {
                first->cancel();
                moved->set(20ms);
              });
  reactor_->run();
  EXPECT_GE(clock_->steady() - start, 20ms);
}

TEST_F(Worker, CallbacksNeverOverlapAndEachWorkerKeepsItsOrder) {
  constexpr int kJobs = 20'000;
  std::vector<std::unique_ptr<env::Worker>> workers;
  for (const Priority priority : {Priority::kUrgent, Priority::kUrgent, Priority::kBackground}) {
    workers.push_back(reactor_->worker("test", priority));
  }
  std::array<int, 3> given{};
  std::array<int, 3> worked{};
  std::array<int, 3> reported{};
  std::atomic<int> inside = 0;
  int all = 0;
  std::unique_ptr<env::Timer> timer;
  timer = reactor_->timer([&] {
    EXPECT_EQ(inside++, 0);
    const std::size_t one = reactor_->random() % workers.size();
    workers[one]->run([&, one, number = given[one]] { EXPECT_EQ(worked[one]++, number); },
                      [&, one, number = given[one]] {
                        EXPECT_EQ(inside++, 0);
                        EXPECT_EQ(reported[one]++, number);
                        if (++all == kJobs) reactor_->stop();
                        --inside;
                      });
    ++given[one];
    if (std::reduce(given.begin(), given.end()) < kJobs) {
      timer->set(Nanos(reactor_->random() % 30'000));
    }
    --inside;
  });
  timer->set(0ns);
  reactor_->run();
  EXPECT_EQ(reported, given);
}

TEST_F(WholeRuntime, HasItsNodesClockHearsSignalsAndRunsAgain) {
  config_.nodes["a"].clock_offset = 1000h;
  const auto runtime = Runtime::create(config_, "a").value();
  EXPECT_GT(runtime->clock().steady(), clock_->steady() + 999h);
  EXPECT_NE(runtime->loop().random(), runtime->loop().random());
  int signals = 0;
  runtime->on_signal(SIGUSR1, [&] {
    ++signals;
    runtime->stop();
  });
  for (int round = 1; round <= 2; ++round) {
    runtime->loop().post([] { raise(SIGUSR1); });
    runtime->run();
    EXPECT_EQ(signals, round);
  }
  EXPECT_THAT(Runtime::create(config_, "nobody").error().message,
              testing::HasSubstr("nobody.crt: No such file"));
}

}  // namespace
}  // namespace tidemark::os
