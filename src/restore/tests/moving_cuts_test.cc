// Of two lost shards that share a database, one is left behind. The other is stood in for, so cuts
// with it go on, though it must go back.
#include <gmock/gmock.h>

#include "restore/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::restore {
namespace {

config::Config mirrored_group(bool has_partner) {
  config::Config config = split_group(config::Mirrors::kOn);
  if (has_partner) {
    for (const char* shard : {"s2", "s3"}) config.shards.at(shard).volumes.at(0).database = "logs";
  }
  return config;
}

class MovingCuts : public testing::TestWithParam<bool> {
 protected:
  // Its neighbours forget its last writes.
  void leave_s1_behind() {
    simulator::cut_power(rig.cluster(), "east");
    for (const char* node : {"east-0", "east-2", "east-3"}) rig.hosts().start(node);
    ASSERT_OK(rig.await("s1 to be left behind", [&] {
      rig.run_for(500ms);
      const auto newest = rig.cluster().fresh_status("west").newest;
      return newest && newest->shards_left_behind.size() == 1;
    }));
  }
  Status await_s2(mirror::Custody::State state) {
    return rig.await("the custody of s2", [&] {
      const auto entry = rig.cluster().world().etcd("east").get(mirror::key_of("s2"));
      return mirror::parse_key("s2", entry).value().custody.state() == state;
    });
  }

  Rig rig{1, mirrored_group(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(HasAPartnerThatServes, MovingCuts, testing::Bool());

TEST_P(MovingCuts, ARestorePinsOneThoughEachRoundTripSeesAnother) {
  ASSERT_OK(rig.cluster().start());
  rig.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(leave_s1_behind());
  ASSERT_OK(await_s2(mirror::Custody::MIRRORED));
  rig.run_for(2s);
  rig.stop_clients();
  Contents wanted = rig.committed().value();
  ASSERT_FALSE(rig.read("s2.data") == wanted.at("s2.data"));
  for (const char* volume : {"s0.log", "s0.data", "s2.log", "s3.log", "s3.data"}) {
    wanted[volume] = rig.read(volume).value();
  }
  rig.lose_disk("east-2");
  ASSERT_OK(await_s2(mirror::Custody::SEALED));
  rig.lose_disk("east-1");
  rig.cluster().network().between_sites().delay = {60ms, 60ms};
  rig.run_for(3s);

  ASSERT_OK(rig.restore(true));
  EXPECT_EQ(rig.plan().shards.size(), GetParam() ? 3 : 2);
  EXPECT_TRUE(rig.served() == wanted);
  EXPECT_OK(rig.await_equal_sites());
}

}  // namespace
}  // namespace tidemark::restore
