#include "standby/later_cuts.h"

#include <gtest/gtest.h>

#include <set>

namespace tidemark::standby {
namespace {

std::set<std::uint64_t> listed(std::uint64_t last, std::uint64_t end = UINT64_MAX) {
  std::deque<ship::proto::HeldCut> held;
  for (std::uint64_t number = 1; number <= last; ++number) {
    held.emplace_back().mutable_cut()->mutable_name()->set_number(number);
  }
  google::protobuf::RepeatedPtrField<wire::CutName> list;
  add_later_cuts(held, 65, end, list);
  std::set<std::uint64_t> numbers;
  for (const wire::CutName& cut : list) numbers.insert(cut.number());
  return numbers;
}

TEST(LaterCuts, AreFewAndKeepToTheirBounds) {
  const auto numbers = listed(8192, 8000);
  EXPECT_LE(numbers.size(), 160);
  EXPECT_GE(*numbers.begin(), 65);
  EXPECT_EQ(*numbers.rbegin(), 7999);
}

TEST(LaterCuts, OfTwoShardsShareOneNearTheNewestOfTheSlower) {
  constexpr std::uint64_t kSlower = 1237;
  const auto slower = listed(kSlower);
  for (const std::uint64_t lead : {0, 31, 100, 999, 6000}) {
    const auto faster = listed(kSlower + lead);
    const auto shared = std::find_if(slower.rbegin(), slower.rend(),
                                     [&](std::uint64_t number) { return faster.contains(number); });
    ASSERT_NE(shared, slower.rend());
    EXPECT_LE(kSlower - *shared, lead < 32 ? 0 : lead / 15) << lead;
  }
}

}  // namespace
}  // namespace tidemark::standby
