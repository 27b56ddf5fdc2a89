#include "bench/placement.h"

#include <gmock/gmock.h>

namespace tidemark::bench {
namespace {

const lab::Options kFiveNodes{.hosts = 3, .standby_nodes = 2};

TEST(CorePlan, GivesNoCoreAwayTwice) {
  const Cores all{1, 2, 3, 5, 8, 9, 10, 11, 12};
  const CorePlan plan(all, kFiveNodes);
  EXPECT_FALSE(plan.is_shared);
  Cores given = plan.load;
  given.insert(given.end(), plan.services.begin(), plan.services.end());
  for (const Cores& node : plan.nodes) {
    EXPECT_EQ(node.size(), &node == &plan.nodes.front() ? 2 : 1);
    given.insert(given.end(), node.begin(), node.end());
  }
  EXPECT_THAT(given, testing::UnorderedElementsAreArray(all));
}

TEST(CorePlan, SharesAllWhenThereAreTooFew) {
  const Cores all{0, 1, 2, 3, 4, 5, 6};
  const CorePlan plan(all, kFiveNodes);
  EXPECT_TRUE(plan.is_shared);
  EXPECT_THAT(plan.nodes, testing::Each(all));
  EXPECT_EQ(plan.load, all);
}

}  // namespace
}  // namespace tidemark::bench
