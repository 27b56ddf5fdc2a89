#include "backlog/extent_set.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "backlog/extent_filter.h"
#include "fake/random.h"

namespace tidemark::backlog {
namespace {

std::vector<Extent> list(const ExtentSet& set) { return list_union({&set}, {}, SIZE_MAX); }

// The union, the slow way.
std::vector<Extent> normalise(std::vector<Extent> extents) {
  std::ranges::sort(extents);
  std::vector<Extent> runs;
  for (const Extent& extent : extents) {
    if (runs.empty() || end_of(runs.back()) < begin_of(extent)) runs.push_back(extent);
    runs.back().length = std::max(runs.back().end(), extent.end()) - runs.back().offset;
  }
  return runs;
}

void expect_holds(const ExtentSet& set, const std::vector<Extent>& extents) {
  const auto expected = normalise(extents);
  std::uint64_t bytes = 0;
  for (const Extent& extent : expected) bytes += extent.length;
  EXPECT_TRUE(list(set) == expected);
  EXPECT_EQ(set.count(), expected.size());
  EXPECT_EQ(set.bytes(), bytes);
}

ExtentSet draw(fake::Random& random, std::uint64_t count, std::vector<Extent>& all) {
  const std::uint64_t unit = std::array{1, 512, 4096}[random.below(3)];
  const auto span = std::uint64_t{1} << (10 + random.below(22));
  ExtentSet set;
  for (; count > 0; --count) {
    const auto length = 1 + random.below(random.chance(0.002) ? span / 4 : 8);
    all.push_back(
        {VolumeId(random.below(3) * 0x7fffffff), random.below(span) * unit, length * unit});
    set.add(all.back());
  }
  return set;
}

TEST(ExtentSet, AddsUnitesAndSplitsLikeASortedList) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    fake::Random random(seed);
    std::vector<Extent> all;
    ExtentSet set = draw(random, 1 + random.below(5000), all);
    expect_holds(set, all);
    set.absorb(draw(random, random.below(1U << random.below(13)), all));
    expect_holds(set, all);

    const Extent& within = random.pick(all);
    const Place place{within.volume, within.offset + random.below(within.length + 1)};
    const auto after = list_union({&set}, place, SIZE_MAX);
    ExtentSet before = set.take_before(place);
    expect_holds(set, after);
    EXPECT_TRUE(before.empty() || end_of(list(before).back()) <= place);
    set.absorb(before.take_all());
    expect_holds(set, all);
    set.take_before(kPastTheEnd);
    EXPECT_EQ(set.memory_bytes(), 0);
  }
}

TEST(ExtentSet, CoarseningMeetsItsLimitAndLosesNothing) {
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    fake::Random random(seed);
    std::vector<Extent> all;
    ExtentSet set = draw(random, 5000, all);
    const Place last = end_of(list(set).back());
    const auto limit = 512 + random.below(set.memory_bytes());
    set.coarsen(limit);
    EXPECT_LE(set.memory_bytes(), limit);
    EXPECT_EQ(end_of(list(set).back()), last);
    std::ranges::copy(list(set), std::back_inserter(all));
    expect_holds(set, all);
  }
}

TEST(ExtentSet, CoarseningBridgesOnlyTheSmallestGaps) {
  ExtentSet set;
  for (std::uint64_t i = 0; i < 10'000; ++i) set.add({{}, i / 2 * kGiB + i % 2 * 8192, 4096});
  set.coarsen(set.memory_bytes() * 3 / 4);
  EXPECT_EQ(set.bytes(), 5000 * 3 * 4096);
}

TEST(ExtentSet, ScatteredPageTakesUnderSixBytes) {
  fake::Random random(1);
  ExtentSet set;
  for (int i = 0; i < 100'000; ++i) set.add({{}, random.below(16 * kTiB / 4096) * 4096, 8192});
  EXPECT_LT(set.memory_bytes(), 6 * set.count());
}

TEST(ExtentFilter, NeverMissesAndRarelyErrs) {
  fake::Random random(2);
  std::vector<Extent> all;
  ExtentFilter filter(draw(random, 5000, all));
  filter.add(draw(random, 100, all));
  for (Extent& extent : all)
    extent = {extent.volume, extent.offset + random.below(extent.length), 1};
  EXPECT_EQ(filter.select(all).size(), all.size());
  std::vector<Extent> others(10'000);
  for (Extent& extent : others) extent = {VolumeId{9}, random.below(kTiB), 1};
  EXPECT_LT(filter.select(others).size(), 500);
}

}  // namespace
}  // namespace tidemark::backlog
