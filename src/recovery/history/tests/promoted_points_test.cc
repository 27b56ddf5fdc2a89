// A promoted site's history goes on, with no other site in sight.
#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::history {
namespace {

constexpr Nanos kWindow = 30s;

class PromotedPoints : public testing::TestWithParam<int> {
 protected:
  static config::Config some_config() {
    config::Config config = simulator::config_of(
        {.east_nodes = 2, .west_nodes = 3, .shards = 2, .source_copies = GetParam()});
    config.history.window = kWindow;
    config.history.interval = 2s;
    return config;
  }

  void SetUp() override {
    rig.oracle().expect_handover(true);
    ASSERT_OK(rig.start(simulator::kLight));
    rig.run_for(3s);
    simulator::cut_power(rig, "east");
    ASSERT_OK(rig.promote("west"));
    rig.run_for(9s);
  }

  std::ptrdiff_t own_points() {
    return std::ranges::count(rig.inspect().points, 2U, &proto::Point::epoch);
  }

  Rig rig{1, some_config()};
};

INSTANTIATE_TEST_SUITE_P(SourceCopies, PromotedPoints, testing::Values(1, 2));

TEST_P(PromotedPoints, AreRightAndOutlastTheLossOfTheCopyThatMadeThem) {
  const auto points = own_points();
  ASSERT_GE(points, 4);
  rig.run_for(8s);
  rig.machine("west-2").kill();
  EXPECT_GE(own_points(), points);
  EXPECT_OK(rig.check_every_point());
}

// a-promoted-sites-points-expire
TEST_P(PromotedPoints, OutlastTheRejoinAndEndInTheirTime) {
  const auto points = own_points();
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  ASSERT_OK(rig.rejoin("east"));
  ASSERT_OK(rig.catch_up());
  EXPECT_GT(own_points(), points);
  EXPECT_OK(rig.check_every_point());
  rig.run_for(2 * kWindow);
  EXPECT_EQ(own_points(), 0);
}

}  // namespace
}  // namespace tidemark::history
