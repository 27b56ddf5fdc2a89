#include "os/arrival_clock.h"
#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

struct HandClock final : env::Clock {
  Nanos steady() const override { return now; }
  Nanos boot() const override { return now; }
  Nanos wall() const override { return now + gap; }
  std::uint64_t boot_id() const override { return 0; }

  Nanos now = 1s;
  Nanos gap = 1000h;
};

// A packet arrives at 2 s and is read at 3 s. The wall clock steps before and after it arrives.
std::optional<Nanos> arrival_across(Nanos step_before, Nanos step_after) {
  HandClock clock;
  ArrivalClock arrivals(clock);
  arrivals.before_read();
  arrivals.after_read(clock.wall(), /*drained=*/true);
  EXPECT_EQ(arrivals.arrival(), std::nullopt);  // It may have been stamped before any measurement.
  clock.now = 2s;
  clock.gap += step_before;
  const Nanos stamp = clock.wall();
  clock.now = 3s;
  clock.gap += step_after;
  arrivals.before_read();
  arrivals.after_read(stamp, /*drained=*/true);
  return arrivals.arrival();
}

TEST(ArrivalClock, AStepOfTheWallClockNeverMakesAnArrivalEarlier) {
  EXPECT_EQ(arrival_across(0s, 0s), 2s);
  for (const Nanos step : std::initializer_list<Nanos>{-5h, -1ms, 1ms, 5h}) {
    for (const auto arrival : {arrival_across(step, 0s), arrival_across(0s, step)}) {
      EXPECT_GE(arrival, 2s);
      EXPECT_LE(arrival, 3s);
    }
  }
}

using Arrivals = NetworkTest;

TEST_F(Arrivals, AMessageIsDatedFromWhenItCameAndNotWhenItWasRead) {
  start("a");
  start("b");
  dial("a", "b");
  ASSERT_TRUE(passes_a_message());
  paused_ = "b";
  run_for(50ms);  // The kernel turns stamping on in the background.
  const Nanos sent = clock_->steady();
  caller_.channel->send({"head"});
  run_for(200ms);
  const Nanos resumed = clock_->steady();
  paused_.clear();
  ASSERT_TRUE(run_until([&] { return callee_.received.size() == 2; }));
  EXPECT_GE(callee_.received[1].arrived, sent);
  EXPECT_LT(callee_.received[1].arrived, resumed);
}

}  // namespace
}  // namespace tidemark::os
