// A source that wakes cut off, after the standby has promoted itself.
#include "simulator/third_place.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

class CutOffSource : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.start(kLight));
    ASSERT_OK(await_witness(cluster_));
    cluster_.network().partition("east", "west");
    cluster_.world().etcd(config::kWitness).faults().unreachable_from.insert("east");
  }
  fake::Clock& clock_of(const std::string& node) { return cluster_.machine(node).clock(); }
  Nanos last_answer(const std::string& site) {
    return cluster_.oracle().referee().last_answer(site);
  }
  void halt_for(Nanos length) {
    cluster_.machine("east-0").pause();
    cluster_.run_for(length);
    cluster_.machine("east-0").resume();
  }

  Cluster cluster_{1,
                   Shape{.east_nodes = 1, .shards = 1, .has_witness = true, .promote_after = 3s}};
};

TEST_F(CutOffSource, AnswersNothingAfterASuspend) {
  clock_of("east-0").suspend(15s);
  halt_for(15s);
  const Nanos woken = cluster_.world().now();
  cluster_.run_for(5s);
  EXPECT_OK(cluster_.oracle().verdict());
  EXPECT_LT(last_answer("east"), woken);
  EXPECT_GT(last_answer("west"), woken);
}

// The known limit. It also shows that the referee notices.
TEST_F(CutOffSource, UsesUpItsLeaseIfItsClocksStoodStill) {
  clock_of("east-0").freeze(15s);
  halt_for(15s);
  const Nanos woken = cluster_.world().now();
  cluster_.traffic().client("east", "s0").flush();
  cluster_.world().run_for(10s);
  ASSERT_FALSE(cluster_.oracle().verdict());
  EXPECT_THAT(cluster_.oracle().verdict().error().message, testing::HasSubstr("both sites answer"));
  EXPECT_LT(last_answer("east"), woken + witness::kLease);
}

}  // namespace
}  // namespace tidemark::simulator
