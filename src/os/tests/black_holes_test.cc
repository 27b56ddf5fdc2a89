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

TEST(BlackHoles, LimitOnePeerAndThenAllForAWhile) {
  BlackHoles holes;
  holes.note("a", 1s);
  EXPECT_EQ(holes.packet_bytes("a", 2s), 1024);
  EXPECT_EQ(holes.packet_bytes("c", 2s), BlackHoles::kNoLimit);
  holes.note("b", 3s);
  EXPECT_EQ(holes.packet_bytes("c", 4s), 1024);
  holes.note("b", 5s);
  EXPECT_EQ(holes.packet_bytes("b", 6s), 512);
  EXPECT_EQ(holes.packet_bytes("b", 1h), BlackHoles::kNoLimit);
}

}  // namespace
}  // namespace tidemark::os
