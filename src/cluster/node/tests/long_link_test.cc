// On a long link the pacer fits the window to a thin route, and a probe's time is mostly round
// trips. These have no oracle, which would read volumes of this size at each commit.
#include "node/tests/group.h"
#include "simulator/tests/scenario.h"

namespace tidemark::node {
namespace {

class ThinRouteOnALongLink : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(RoundTripMs, ThinRouteOnALongLink, testing::Values(300, 400, 600));

TEST_P(ThinRouteOnALongLink, HoldsNoImageBack) {
  constexpr std::uint64_t kBytes = 64 * kKiB;
  Group group(1, {.data_bytes = 32 * kMiB,
                  .journal_bytes = 16 * kMiB,
                  .cut_period = 100ms,
                  .mirrors = config::Mirrors::kOn});
  const Nanos one_way = GetParam() * 500us;
  group.world.network().between_sites().delay = {one_way, one_way + 2ms};
  fake::LinkConditions& route = group.world.network().own_route("east-1");
  ASSERT_OK(group.start_all());
  ASSERT_OK(group.await_protection());
  group.stop_writes();
  group.world.run_for(2s);
  route.bytes_per_second = 150 * kKiB;

  const auto volume = group.open("east", "s1.data").value();
  for (std::uint64_t step = 0; step < 450; ++step) {
    Bytes data(kBytes, '\0');
    for (char& byte : data) byte = static_cast<char>(group.world.random().next());
    volume->write(step * kBytes, data, false, [](const Status&) {});
    group.world.run_for(100ms);
  }
  EXPECT_LT(group.look("west").lag.value_or(1h) / 1s, 30);
}

}  // namespace
}  // namespace tidemark::node
