#include "os/crowd.h"

#include <sys/eventfd.h>

#include <semaphore>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

TEST(Rounds, GrowInASurgeOutlastItAndThenEnd) {
  double threads = 0.5;
  Rounds rounds([&] { return threads; });
  Nanos now = 1h;
  const auto length_after = [&](Nanos time) {
    for (const Nanos end = now + time; now < end; now += 1ms) rounds.length(now);
    return rounds.length(now);
  };
  EXPECT_EQ(length_after(1s), 0ns);
  threads = 3;
  EXPECT_EQ(length_after(15ms), 0ns);
  EXPECT_EQ(length_after(200ms), 4ms);
  EXPECT_EQ(length_after(10s), 4ms);
  threads = 0.5;
  EXPECT_GT(length_after(1s), 2ms);
  EXPECT_EQ(length_after(3s), 0ns);
}

TEST(Crowd, IsMadeOfNodesAtThisMachinesAddresses) {
  config::Config config;
  for (const char* host : {"127.0.0.1", "127.0.0.2", "a-name.invalid"}) {
    config.nodes[host].address = {host, 7000};
  }
  EXPECT_EQ(nodes_on_this_machine(config), 2);
  EXPECT_FALSE(is_a_crowd(7));
  EXPECT_TRUE(is_a_crowd(100'000));
}

class InACrowd : public LoopTest {
 protected:
  InACrowd() {
    reactor_->join_crowd([this] { return threads_; });
    EXPECT_TRUE(run_until([this] { return reactor_->is_in_rounds(); }));
  }

  // Until the descriptor, which is always readable, has had so many turns.
  Nanos time_of_turns(int turns, bool is_awaited, const std::function<void()>& each = [] {}) {
    const Descriptor ready(eventfd(1, EFD_CLOEXEC));
    const auto watch = reactor_->watch(ready.get());
    reactor_->set_awaited(ready.get(), is_awaited);
    std::function<void()> turn = [&] {
      each();
      --turns == 0 ? reactor_->stop() : watch->when_readable(turn);
    };
    watch->when_readable(turn);
    const Nanos began = clock_->steady();
    reactor_->run();
    reactor_->set_awaited(ready.get(), false);
    return clock_->steady() - began;
  }

  double threads_ = 3;
};

TEST_F(InACrowd, AnEventWaitsForTheNextRoundAndAnAwaitedOneDoesNot) {
  for (int step = 0; step < 30; ++step) run_for(10ms);  // So that no stall ends the rounds.
  EXPECT_GE(time_of_turns(100, false), 50 * 600us);

  const Descriptor other(eventfd(1, EFD_CLOEXEC));
  const auto watch = reactor_->watch(other.get());
  int rounds = 0;
  constexpr int kTurns = 2000;
  time_of_turns(kTurns, true, [&] { watch->when_readable([&] { ++rounds; }); });
  EXPECT_LT(rounds, kTurns / 2);
}

TEST_F(InACrowd, AJobThatWaitsForTheLoopHoldsUpNothingAsRoundsComeAndGo) {
  const auto worker = reactor_->worker("test", env::Priority::kUrgent);
  std::counting_semaphore<> released(0);
  const auto timer = reactor_->timer([&] { released.release(); });
  int jobs = 0;
  int changes = 0;
  bool was_in_rounds = true;
  std::function<void()> next = [&] {
    if (reactor_->is_in_rounds() != was_in_rounds) ++changes;
    was_in_rounds = reactor_->is_in_rounds();
    threads_ = was_in_rounds && jobs > 100 ? 0 : 3;
    if (changes == 4) return reactor_->stop();
    if (++jobs % 10 != 0) return worker->run([] {}, next);  // So that it passes for quick.
    timer->set(100us);
    worker->run([&] { released.acquire(); }, next);
  };
  reactor_->post(next);
  reactor_->run();
}

}  // namespace
}  // namespace tidemark::os
