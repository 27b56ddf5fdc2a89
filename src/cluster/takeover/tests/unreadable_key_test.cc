#include <gmock/gmock.h>

#include "simulator/expect.h"
#include "takeover/tests/site.h"

namespace tidemark::takeover {
namespace {

TEST(UnreadableKey, BarsNoOtherShardsTakeover) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  site.world().etcd("east").put(mirror::key_of(shard(victim + 1)), "junk");
  site.run_for(6s);
  site.machine(host(victim)).kill();
  ASSERT_OK(site.await_state(victim, mirror::ShardKey::SEALED));
  EXPECT_OK(site.await_commits());
}

TEST(UnreadableKey, IsNamedWhenItsOwnShardsNodeIsLost) {
  Site site(1);
  ASSERT_OK(site.start_mirrored());
  const int victim = site.leader() + 1;
  site.world().etcd("east").put(mirror::key_of(shard(victim)), "junk");
  site.machine(host(victim)).kill();
  EXPECT_OK(site.expect_stall(victim, mirror::key_of(shard(victim)) + " has format"));
}

}  // namespace
}  // namespace tidemark::takeover
