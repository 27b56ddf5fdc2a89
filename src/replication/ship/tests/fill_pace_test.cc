#include "ship/fill_pace.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace tidemark::ship {
namespace {

// A disk that takes one batch at a time, at the far end of a line. Clients may use it too.
class FillPaceTest : public testing::Test {
 protected:
  void pump() {
    while (pace.begin()) {
      pace.on_read(++sent);
      most_open = std::max(most_open, sent - confirmed);
      world.after(enqueue(batch_time) + round_trip, [this] {
        pace.on_confirmed(++confirmed);
        pump();
      });
    }
  }

  Nanos enqueue(Nanos work) {
    free_at = std::max(free_at, world.now()) + work;
    return free_at - world.now();
  }

  void keep_clients_busy() {
    enqueue(8ms);
    world.after(10ms, [this] { keep_clients_busy(); });
  }

  std::uint64_t batches_in_a_second() {
    pump();
    world.run_for(1s);
    const std::uint64_t before = confirmed;
    world.run_for(1s);
    return confirmed - before;
  }

  fake::World world;
  FillPace pace{world.add_machine("a1", "a").env(), [this] { pump(); }};
  Nanos batch_time = 200us;
  Nanos round_trip = 300us;
  Nanos free_at{};
  std::uint64_t sent = 0;
  std::uint64_t confirmed = 0;
  std::uint64_t most_open = 0;
};

TEST_F(FillPaceTest, GoesFastOnAnIdleDisk) { EXPECT_GT(batches_in_a_second(), 1500); }

TEST_F(FillPaceTest, DoesNotTakeDistanceForAQueue) {
  round_trip = 10ms;
  EXPECT_GT(batches_in_a_second(), 700);
  EXPECT_EQ(most_open, FillPace::kMostOpen);
}

TEST_F(FillPaceTest, KeepsNoQueueAtASlowDisk) {
  batch_time = 2ms;
  EXPECT_GT(batches_in_a_second(), 300);
  Nanos queued{};
  for (int sample = 0; sample < 1000; ++sample, world.run_for(1ms)) queued += enqueue(0ns);
  EXPECT_LT(queued / 1000, 2 * batch_time);
}

TEST_F(FillPaceTest, YieldsToClientsButNeverStops) {
  keep_clients_busy();
  const std::uint64_t batches = batches_in_a_second();
  EXPECT_LT(batches, 150);
  EXPECT_GT(batches, 100);
}

}  // namespace
}  // namespace tidemark::ship
