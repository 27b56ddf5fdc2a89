#include "bandwidth/link_window.h"

#include <gtest/gtest.h>

namespace tidemark::bandwidth {
namespace {

class Fullness : public testing::Test {
 protected:
  // Of each four reports, `late` have met a delay.
  void carry(std::uint64_t megabytes_per_second, Nanos duration, int late = 0) {
    for (const Nanos end = now + duration; now < end; now += 10ms) {
      link.add_delivered(megabytes_per_second * 10'000, now / 10ms % 4 < late ? 55ms : 35ms, now);
    }
  }

  LinkWindow link;
  Nanos now{};
};

TEST_F(Fullness, IsNeitherAssumedNorShownByBusyHosts) {
  carry(260, 1s);
  EXPECT_FALSE(link.is_nearly_full());
  carry(260, 10s, 3);
  EXPECT_FALSE(link.is_nearly_full());
}

TEST_F(Fullness, GoesByTheRateAtWhichAllWereLate) {
  carry(260, 10s);
  carry(300, 400ms, 4);
  carry(260, 1min);
  EXPECT_TRUE(link.is_nearly_full());
  carry(100, 1s);
  EXPECT_FALSE(link.is_nearly_full());
  carry(260, 1s);
  EXPECT_TRUE(link.is_nearly_full());
  carry(400, 1s);  // The link has grown.
  EXPECT_FALSE(link.is_nearly_full());
}

}  // namespace
}  // namespace tidemark::bandwidth
