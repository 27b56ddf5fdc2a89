#include "node/export_names.h"

#include "simulator/tests/scenario.h"

namespace tidemark::node {
namespace {

class Names : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.start(simulator::kLight));
    ASSERT_OK(cluster_.catch_up());
  }

  ExportNames on(const std::string& node) { return ExportNames(*cluster_.hosts().host(node)); }
  std::string name_on(const std::string& node) { return on(node).names().front(); }

  simulator::Cluster cluster_{1, simulator::kOnePair};
};

TEST_F(Names, TheFirstPromotionEndsThem) {
  const std::string first = name_on("east-0");
  ASSERT_OK(cluster_.promote("west"));
  EXPECT_FALSE(on("west-0").open(first));
  EXPECT_OK(on("west-0").open(name_on("west-0")));
}

TEST_F(Names, NoneOutlastsASwitchover) {
  std::vector<std::string> earlier{name_on("east-0")};
  for (const std::string site : {"west", "east", "west"}) {
    ASSERT_OK(cluster_.switch_over(site));
    ASSERT_OK(cluster_.catch_up());
    for (const std::string& name : earlier) EXPECT_FALSE(on(site + "-0").open(name)) << name;
    earlier.push_back(name_on(site + "-0"));
    EXPECT_OK(on(site + "-0").open(earlier.back()));
  }
}

// an-overruling-promotion-renames
TEST_F(Names, APromotionThatKnowsNothingOfAnEarlierOneGivesOthers) {
  cut_power(cluster_, "east");
  cluster_.run_for(1s);
  const auto disk = cluster_.machine("west-0").disk().snapshot();
  const auto etcd = cluster_.world().etcd("west").snapshot();
  ASSERT_OK(cluster_.promote("west"));
  const std::string forgotten = name_on("west-0");
  cluster_.hosts().restore("west-0", disk);
  cluster_.world().etcd("west").roll_back(etcd);
  cluster_.hosts().start("west-0");
  cluster_.run_for(5s);
  cluster_.console("west").begin_promotion(false);
  ASSERT_OK(cluster_.await_command("west"));
  EXPECT_FALSE(on("west-0").open(forgotten));
  EXPECT_OK(on("west-0").open(name_on("west-0")));
}

}  // namespace
}  // namespace tidemark::node
