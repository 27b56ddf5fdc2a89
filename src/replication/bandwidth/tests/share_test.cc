#include "bandwidth/share.h"

#include <gtest/gtest.h>

#include "fake/random.h"

namespace tidemark::bandwidth {
namespace {

constexpr std::uint64_t kWindow = 1 * kMiB;

TEST(Share, LevelShardsShareByBacklog) {
  const auto shares = share_out({{7, 3 * kGiB, kWindow}, {7, 1 * kGiB, kWindow}}, kWindow, 0);
  EXPECT_NEAR(shares[0].window_bytes, 0.75 * kWindow, 1000);
  EXPECT_NEAR(shares[1].window_bytes, 0.25 * kWindow, 1000);
}

TEST(Share, SmallOldBacklogGoesBeforeLargeNewOne) {
  const auto shares = share_out({{1000, kTiB, kWindow}, {10, 10 * kMiB, kWindow}}, kWindow, 0);
  EXPECT_EQ(shares[0].window_bytes, 0);
  EXPECT_NEAR(shares[1].window_bytes, kWindow, 1000);
}

TEST(Share, WhatTheOldestCannotUseGoesToTheNext) {
  const auto shares = share_out({{10, kGiB, 0}, {100'000, kGiB, kWindow}}, kWindow, 0);
  EXPECT_GE(shares[0].window_bytes, 256 * kKiB);
  EXPECT_GE(shares[1].window_bytes, kWindow - 256 * kKiB - 1);
}

TEST(Share, LinkWithRoomHoldsNobodyBack) {
  const auto shares = share_out({{10, 1000, 200 * kKiB}, {900, 0, 0}, {}}, kWindow, 0);
  EXPECT_GE(shares[0].window_bytes, 400 * kKiB);
  EXPECT_GE(shares[1].window_bytes, kWindow / 3);
  EXPECT_EQ(shares[2].bytes_per_second, 0);
}

TEST(Share, RatesAddUpToTheCapAndNoneIsUnlimited) {
  fake::Random random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<Demand> demands(1 + random.below(40));
    for (Demand& demand : demands) {
      const auto any = [&] { return random.chance(0.2) ? 0 : random.next() >> random.below(64); };
      demand = {any(), any(), any(), false, static_cast<double>(any())};
    }
    const std::uint64_t cap = 100'000 + random.below(kGiB);
    std::uint64_t total = 0;
    for (const Share& share : share_out(demands, kWindow, cap)) {
      ASSERT_GT(share.bytes_per_second, 0);
      total += share.bytes_per_second;
    }
    ASSERT_NEAR(total, cap, demands.size() + 1);
  }
}

}  // namespace
}  // namespace tidemark::bandwidth
