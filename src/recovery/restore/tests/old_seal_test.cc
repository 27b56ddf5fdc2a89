// etcd has gone back to a seal after which the lost disk answered a write.
#include "restore/restoration.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

TEST(OldSeal, FromABackupOfEtcdMakesNoRestoreLossless) {
  Cluster cluster(1, {.shards = 1});
  fake::Etcd& etcd = cluster.world().etcd("east");
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cluster.run_for(2s);
  cluster.hosts().stop("east-0");
  cluster.run_for(3s);
  const auto sealed = etcd.snapshot();
  cut_power(cluster, "east");
  cluster.network().partition("east", "west");
  cluster.hosts().start("east-0");
  cluster.run_for(2s);
  ASSERT_OK(cluster.confirm("east", /*trusts_etcd=*/true));
  const auto client = [&]() -> Client& { return cluster.traffic().client("east", "s0"); };
  ASSERT_OK(cluster.await("a client", [&] { return client().is_ready(); }));
  bool is_answered = false;
  client().write({0, 0, 512}, true, [&] { is_answered = true; });
  ASSERT_TRUE(cluster.world().run_until([&] { return is_answered; }, 10s));
  cluster.hosts().wipe("east-0");
  etcd.roll_back(sealed);
  cluster.network().heal_all();
  cluster.hosts().start_the_dead();
  cluster.run_for(5s);

  std::optional<bool> loses_writes;
  auto refuse = [&](const restore::Plan& plan) -> Status {
    loses_writes = plan.loses_writes();
    return fail("nothing was changed");
  };
  const restore::Restoration restoration(cluster.console("east").env(), cluster.config(), "east", 0,
                                         {refuse, [](const Status&) {}});
  ASSERT_TRUE(cluster.world().run_until([&] { return loses_writes.has_value(); }, 2min));
  EXPECT_EQ(loses_writes, true);
}

}  // namespace
}  // namespace tidemark::simulator
