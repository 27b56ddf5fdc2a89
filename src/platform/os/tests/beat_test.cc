#include "os/beat.h"

#include <gtest/gtest.h>

#include <set>

namespace tidemark::os {
namespace {

TEST(Beat, TimersThatStartApartFireTogetherAndKeepTheirPeriod) {
  const Beat beat(33ms);
  std::set<Nanos> wakings;
  for (Nanos start = -125ms; start < 125ms; start += 7ms) {
    const Nanos first = beat.round(250ms, start);
    EXPECT_LE(std::chrono::abs(first - 250ms), 250ms / 4 + 1ms);
    wakings.insert(start + first);
    EXPECT_EQ(beat.round(250ms, start + first + 3ms), 247ms);
  }
  EXPECT_EQ(wakings, (std::set<Nanos>{158ms, 283ms, 408ms}));
}

TEST(Beat, AShortDelayIsLeftAlone) { EXPECT_EQ(Beat(33ms).round(50ms, 0ms), 50ms); }

}  // namespace
}  // namespace tidemark::os
