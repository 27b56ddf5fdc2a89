// The source site's volumes have 20 s of a burst to take. Its journals are quick.
#include "node/tests/handover_rig.h"

namespace tidemark::node {
namespace {

constexpr std::uint64_t kPage = 4 * kKiB;
constexpr std::uint64_t kPages = 2000;

class AfterABurst : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start());
    for (const std::string& node : rig.config().nodes_of("east")) {
      rig.machine(node).timing().volume_write = 10ms;
    }
    burst(0);
    rig.run_for(1s);
  }

  void burst(std::uint64_t first_page) {
    simulator::Client& client = rig.traffic().client("east", "s0");
    for (std::uint64_t page = 0; page < kPages; ++page) {
      client.write({1, (page * 7919 % kPages * 2 + first_page) * kPage, kPage}, false);
      if (page % 100 == 0) rig.run_for(10ms);
    }
  }
  Nanos time_until_served_by(const std::string& node) {
    const Nanos began = rig.world().now();
    EXPECT_OK(rig.await_serving(node));
    return rig.world().now() - began;
  }

  HandoverRig rig{1,
                  {.shards = 1,
                   .data_bytes = 2 * kPages * kPage,
                   .journal_bytes = 24 * kMiB,
                   .cut_period = 100ms,
                   .source_copies = 2,
                   .move_after = 5s}};
};

// an-heir-stages-its-journal
TEST_F(AfterABurst, ALostHostsShardIsServedWithinSevenSeconds) {
  ASSERT_EQ(rig.prospect().obstacle(), "");
  rig.machine("east-0").kill();
  EXPECT_LT(time_until_served_by("east-1"), 7s);
  EXPECT_OK(rig.read_back("east"));
}

TEST_F(AfterABurst, AMoveDoesNotWaitForTheVolumes) {
  ASSERT_OK(rig.order());
  EXPECT_LT(time_until_served_by("east-1"), 4s);
  EXPECT_OK(rig.catch_up(2min));
}

// ship-before-the-volumes-catch-up, a-step-ends-in-time
TEST_F(AfterABurst, ANewChannelShipsAndTheShardStaysUnsealed) {
  const env::Revision revision = rig.etcd().get(mirror::key_of("s0")).revision;
  rig.network().partition("east", "west");
  rig.run_for(5s);
  rig.network().heal_all();
  rig.run_for(4s);
  EXPECT_LT(rig.fresh_status("west").lag.value_or(1h), 2s);
  EXPECT_EQ(rig.etcd().get(mirror::key_of("s0")).revision, revision);
  EXPECT_OK(rig.catch_up(2min));
}

}  // namespace
}  // namespace tidemark::node
