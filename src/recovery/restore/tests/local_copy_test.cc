// A lost shard that nobody stood in for goes back to the standby's cut. Its local copy has nearly
// all of that, and some later writes.
#include <gmock/gmock.h>

#include "restore/tests/rig.h"
#include "simulator/expect.h"

namespace tidemark::restore {
namespace {

constexpr std::uint64_t kDataBytes = 4 * kMiB;

class FromLocalCopy : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.cluster().start());
    rig.cluster().traffic().stop();
    for (std::uint64_t at = 0; at < kDataBytes; at += 64 * kKiB) write_at(at);
    ASSERT_OK(rig.cluster().catch_up());
    rig.cluster().network().partition("east", "west");
    write_at(kMiB);
    ASSERT_OK(rig.cluster().await_local_copies());
    rig.stop_clients();
    wanted = rig.committed().value().at("s2.data");
    ASSERT_FALSE(rig.read("s2.data") == wanted);
    rig.lose_disk("east-2");
    rig.cluster().network().heal_all();
    rig.run_for(5s);
  }
  void write_at(std::uint64_t offset) {
    rig.cluster().traffic().client("east", "s2.data").write({0, offset, 64 * kKiB}, true);
    rig.run_for(50ms);
  }
  std::uint64_t crossed_bytes() { return rig.cluster().network().bytes_sent("west", "east"); }
  void expect_the_standbys_cut() {
    EXPECT_TRUE(rig.read("s2.data") == wanted);
    EXPECT_OK(rig.await_equal_sites());
  }

  Rig rig{1, config::Mirrors::kOff, kDataBytes,
          [](config::Config& config) { config.source_copies = 2; }};
  Bytes wanted;
};

TEST_F(FromLocalCopy, OnlyWhatThatLacksCrossesTheLink) {
  const std::uint64_t before = crossed_bytes();
  ASSERT_OK(rig.restore(true));
  EXPECT_LT(crossed_bytes() - before, kDataBytes / 8);
  expect_the_standbys_cut();
}

TEST_F(FromLocalCopy, TheStandbyGivesTheRestIfItDies) {
  rig.begin(true);
  ASSERT_TRUE(rig.cluster().world().run_until(
      [&, before = rig.cluster().network().bytes_sent("east", "east")] {
        return rig.cluster().network().bytes_sent("east", "east") - before > 400 * kKiB;
      }));
  ASSERT_TRUE(rig.is_busy());
  rig.cluster().machine("east-3").kill();
  rig.hosts().start("east-3");
  ASSERT_OK(rig.await_outcome());
  expect_the_standbys_cut();
}

TEST(FailingLocalCopies, AreAllPassedOver) {
  Rig rig(1, config::Mirrors::kOff, 448 * kKiB, [](config::Config& config) {
    config.source_copies = 2;
    config.failover.move_after.reset();
    for (const char* name : {"s2a", "s2b", "s2c", "s2d"}) {
      simulator::add_shard(config, {}, name).home = config.shards.at("s2").home;
    }
  });
  ASSERT_OK(rig.cluster().start());
  ASSERT_OK(rig.cluster().catch_up());
  ASSERT_OK(rig.cluster().await_local_copies());
  rig.stop_clients();
  const Contents wanted = rig.served().value();
  rig.lose_disk("east-2");
  rig.run_for(5s);
  rig.cluster().machine("east-3").timing().disk = fake::kHung;
  ASSERT_OK(rig.restore(true));
  rig.cluster().machine("east-3").timing().disk = {};
  EXPECT_TRUE(rig.served() == wanted);
}

}  // namespace
}  // namespace tidemark::restore
