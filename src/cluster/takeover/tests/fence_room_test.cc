// A neighbour that could not save a fenced tail is no mirror.
#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

class UnfitNeighbour : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(site.start_mirrored());
    victim = site.leader() + 1;
    site.traffic().stop();
    site.run_for(3s);
  }

  fake::Disk& disk() { return site.machine(host(victim + 2)).disk(); }

  void expect_it_to_be_replaced() {
    ASSERT_OK(site.await("another mirror", [&] {
      const mirror::ShardKey key = site.key(victim);
      return key.tails_size() == 2 &&
             std::ranges::count(key.tails(), host(victim + 2), &mirror::proto::TailName::node) == 0;
    }));
    site.machine(host(victim)).power_cut();
    EXPECT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  }

  Site site{1};
  int victim = 0;
};

TEST_F(UnfitNeighbour, IsReplacedWhenItsDiskIsFull) {
  disk().faults().capacity = disk().bytes_used();
  expect_it_to_be_replaced();
}

TEST_F(UnfitNeighbour, IsReplacedWhenItsDiskTakesNoFile) {
  disk().faults().free_inodes = 0;
  expect_it_to_be_replaced();
}

}  // namespace
}  // namespace tidemark::takeover
