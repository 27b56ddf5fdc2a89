#include "os/black_holes.h"

#include <gtest/gtest.h>

namespace tidemark::os {
namespace {

TcpFlow stuck(int timeouts, bool has_heard) {
  return {.unacknowledged_bytes = 4000,
          .acknowledged_bytes = 100,
          .timeouts = timeouts,
          .has_heard_since_sending = has_heard};
}

TEST(BlackHoleWatch, NeedsThePeerToBeHeardAfterTwoVainTries) {
  BlackHoleWatch watch;
  // As when the path is down, in one direction or both.
  for (const TcpFlow& flow : {stuck(0, true), stuck(1, true), stuck(1, true), stuck(2, false)}) {
    watch.note(flow);
    EXPECT_FALSE(watch.is_convinced(flow));
  }
  watch.note(stuck(3, true));
  EXPECT_TRUE(watch.is_convinced(stuck(4, false)));
  EXPECT_FALSE(watch.is_convinced({.acknowledged_bytes = 4100}));
}

TEST(BlackHoles, LimitOnePeerAndThenItsSiteForAWhile) {
  constexpr std::size_t kNone = BlackHoles::kNoLimit;
  BlackHoles holes;
  holes.note({"west", "a"}, kNone, 1s);
  holes.note({"west", "a"}, kNone, 1s);
  EXPECT_EQ(holes.packet_bytes({"west", "a"}, 2s), 1024);
  EXPECT_EQ(holes.packet_bytes({"west", "c"}, 2s), kNone);
  holes.note({"west", "b"}, kNone, 3s);
  EXPECT_EQ(holes.packet_bytes({"west", "c"}, 4s), 1024);
  EXPECT_EQ(holes.packet_bytes({"east", "d"}, 4s), kNone);
  holes.note({"west", "b"}, 1024, 5s);
  EXPECT_EQ(holes.packet_bytes({"west", "b"}, 6s), 512);
  EXPECT_EQ(holes.packet_bytes({"west", "b"}, 1h), kNone);
}

}  // namespace
}  // namespace tidemark::os
