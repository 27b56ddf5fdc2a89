// Database s0 gains a volume in a new shard on another host.
#include "node/tests/copies_rig.h"

namespace tidemark::node {
namespace {

class NewKin : public CopiesRig {
 protected:
  void SetUp() override {
    group.file.source_copies = 1;
    group.file.standby_copies = 1;
    group.file.mirrors = config::Mirrors::kOff;
    start_all();
    group.file.shards["new"] = {.name = "new",
                                .home = {{"east", "east-1"}, {"west", "west-1"}},
                                .volumes = {{"s0.log2", kSize, "s0"}, {"box", kSize, "box"}}};
  }
  bool opens(const std::string& volume) { return group.host("east-1").open(volume).has_value(); }
};

TEST_F(NewKin, ServesAsSoonAsTheReloadEnds) {
  ASSERT_OK(group.reload());
  EXPECT_TRUE(opens("s0.log2"));
}

TEST_F(NewKin, WaitsForAHostThatMissedTheReload) {
  group.world.network().partition("east-1", "west-0");  // Or else the standby of s0 ends the wait.
  group.world.network().isolate("east-0");
  group.world.etcd("east").faults().unreachable_from.insert("east-0");
  run_for(10s);
  ASSERT_OK(group.reload());
  run_for(5s);
  ASSERT_OK(group.host("east-0").open("s0.data"));
  EXPECT_FALSE(opens("s0.log2"));
  group.start("east-1");
  run_for(8s);
  EXPECT_FALSE(opens("s0.log2"));
  EXPECT_TRUE(opens("box"));

  group.world.network().rejoin("east-0");
  group.world.etcd("east").faults() = {};
  ASSERT_TRUE(group.world.run_until([&] { return opens("s0.log2"); }));
  EXPECT_FALSE(group::is_later(group.host("east-1").keeper().edition(),
                               group.host("east-0").keeper().edition()));
  run_for(1s);
  group.machine("east-0").kill();
  group.start("east-1");
  run_for(8s);
  EXPECT_TRUE(opens("s0.log2"));
}

}  // namespace
}  // namespace tidemark::node
