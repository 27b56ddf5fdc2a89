// A lost shard was sealed, but nobody can ship its last writes.
#include "restore/restoration.h"
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

class StuckTail : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.start(simulator::kLight));
    cluster_.run_for(5s);
    cluster_.network().partition("east", "west");
    cluster_.run_for(200ms);
    cluster_.hosts().wipe("east-0");
    cluster_.run_for(3s);
    for (const auto& node : cluster_.config().nodes_of("east")) cluster_.machine(node).kill();
    cluster_.world().etcd("east").restart_all();
    cluster_.network().heal_all();
    cluster_.hosts().start_the_dead();
    ASSERT_OK(cluster_.await("the stand-in to be stuck", [&] {
      return status::causes_of(cluster_.fresh_status("east")).contains("cannot be stood in for");
    }));
  }

  Nanos time_until_a_plan(bool may_agree_to_a_loss) {
    const Nanos began = cluster_.world().now();
    bool is_done = false;
    std::string loses_because;
    auto refuse = [&](const Plan& plan) -> Status {
      loses_because = plan.shards.at(0).loses_because;
      return fail("nothing was changed");
    };
    const Restoration restoration(
        cluster_.console("east").env(), cluster_.config(), "east", 0,
        {refuse, [&](const Status&) { is_done = true; }, may_agree_to_a_loss});
    EXPECT_OK(cluster_.await("a plan", [&] { return is_done; }, 2min));
    EXPECT_THAT(loses_because, testing::HasSubstr("its last writes were saved"));
    return cluster_.world().now() - began;
  }

 private:
  simulator::Cluster cluster_{1, {.shards = 1}};
};

TEST_F(StuckTail, IsToldSoonByARunThatCanLoseNothing) { EXPECT_LT(time_until_a_plan(false), 10s); }

TEST_F(StuckTail, IsAwaitedByARunThatMayGiveItUp) { EXPECT_GE(time_until_a_plan(true), 30s); }

}  // namespace
}  // namespace tidemark::restore
