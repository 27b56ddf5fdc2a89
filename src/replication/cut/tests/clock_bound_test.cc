#include "cut/clock_bound.h"

#include <gtest/gtest.h>

namespace tidemark::cut {
namespace {

TEST(ClockBound, TheWaitAtTheLeaderDoesNotWidenTheForecast) {
  ClockBound bound;  // Both clocks read the same, and each way takes 100 us.
  bound.add({.sent = 1s, .leader = 1s + 5100us, .received = 1s + 5200us, .turnaround = 5ms});
  const Forecast forecast =
      bound.forecast(1020ms, 1006ms, 2ms, /*patient=*/false).value_or(Forecast{});
  EXPECT_LT(forecast.before, 1020ms - 100us);
  EXPECT_GT(forecast.passed, 1020ms + 100us);
  EXPECT_LT(forecast.closes - forecast.opens, 300us);
}

// N190: those cuts would expire in the next pause, and no others could be opened for their times.
TEST(ClockBound, AnExchangeThatSpansAPauseMarksNoCutsFarAhead) {
  ClockBound bound;
  bound.add({.sent = 1s, .leader = 1s + 100us, .received = 1s + 200us});
  bound.add({.sent = 1001ms, .leader = 1001ms + 100us, .received = 1900ms});
  const Forecast forecast =
      bound.forecast(1925ms, 1900ms, 2ms, /*patient=*/false).value_or(Forecast{});
  EXPECT_GT(forecast.earliest, 1850ms);
}

}  // namespace
}  // namespace tidemark::cut
