#include "mirror/toll.h"

#include <gtest/gtest.h>

namespace tidemark::mirror {
namespace {

TEST(Toll, IsTooHighOnlyAfterSecondsOfLongWaitsAndThenForAMinute) {
  Toll toll;
  Nanos now{};
  const auto wait_for = [&](Nanos time, int one_long_in) {
    for (int i = 0; i < time / 1ms; ++i) toll.add(i % one_long_in == 0 ? 2ms : 200us, now += 1ms);
    return toll.is_too_high(now);
  };
  EXPECT_FALSE(wait_for(10s, 50));
  EXPECT_FALSE(wait_for(2s, 1));
  EXPECT_FALSE(wait_for(1s, 50));
  EXPECT_FALSE(wait_for(2s, 5));
  EXPECT_TRUE(wait_for(1s, 5));
  EXPECT_TRUE(toll.is_too_high(now + 59s));
  EXPECT_FALSE(toll.is_too_high(now + 1min));
}

}  // namespace
}  // namespace tidemark::mirror
