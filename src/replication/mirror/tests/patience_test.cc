#include "mirror/patience.h"

#include <gtest/gtest.h>

#include <random>

namespace tidemark::mirror {
namespace {

TEST(Patience, OneExchangeInTenIsLateHoweverSlowTheyAre) {
  for (const Nanos usual : {400us, 1000us, 2500us}) {
    Patience patience;
    std::mt19937_64 random(usual.count());
    int late = 0;
    for (int exchange = 0; exchange < 10'000; ++exchange) {
      const auto took = duration_cast<Nanos>(usual * std::exponential_distribution()(random));
      late += took > patience.limit() ? 1 : 0;
      patience.note_exchange(took);
    }
    EXPECT_NEAR(late, 1000, 150);
  }
}

TEST(Patience, AHangHardlyMovesItAndACalmEndsIt) {
  Patience patience;
  patience.note_exchange(1h);
  EXPECT_LT(patience.limit(), 550us);
  for (int exchange = 0; exchange < 100; ++exchange) patience.note_exchange(1h);
  EXPECT_EQ(patience.limit(), 8ms);
  for (int exchange = 0; exchange < 400; ++exchange) patience.note_exchange(100us);
  EXPECT_EQ(patience.limit(), 500us);
}

}  // namespace
}  // namespace tidemark::mirror
