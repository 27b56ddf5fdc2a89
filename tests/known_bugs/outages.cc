// Open bugs that keep a database down, or a command waiting. See test_open_outages.py.
#include "admin/detachment.h"
#include "fake/strand.h"
#include "restore/restoration.h"
#include "simulator/tests/scenario.h"
#include "wire/members.h"

namespace tidemark::simulator {
namespace {

// Unlike the cluster's, this goes on after answered writes were given up.
void pass(Cluster& cluster, Nanos time) {
  cluster.world().run_until([] { return false; }, time);
}

Status restore_east(Cluster& cluster) {
  std::optional<Status> outcome;
  const restore::Restoration restoration(
      cluster.console("east").env(), cluster.config(), "east", 0,
      {[](const auto&) { return Status{}; }, [&](Status status) { outcome = std::move(status); }});
  cluster.world().run_until([&] { return outcome.has_value(); }, 2min);
  return outcome.value_or(fail("the restore does not end"));
}

void replace_disk(Cluster& cluster, const std::string& node) {
  cluster.hosts().wipe(node);
  cluster.hosts().start(node);
  pass(cluster, 10s);
}

TEST(KnownBug, TheRestoreOfADetachedShardAwaitsNoCut) {
  Cluster cluster(1);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(5s);
  cluster.network().partition("east", "west");
  cluster.run_for(1s);
  cluster.machine("east-0").power_cut();
  cluster.run_for(5s);
  admin::Desk desk(cluster.console("west").env(), cluster.config(), await_in(cluster.world()),
                   [](const std::string&) {});
  const std::uint64_t id = std::to_underlying(wire::shard_id("s0"));
  ASSERT_OK(admin::dismiss(desk, "west", {id}));
  admin::Desk at_the_source = cluster.desk();
  ASSERT_OK(admin::dismiss(at_the_source, "east", {id}));
  cluster.network().heal_all();
  // Or else its stand-in brings it back into the cuts.
  for (const char* node : {"east-1", "east-2"}) fake::strand(cluster.network(), node, "west");
  replace_disk(cluster, "east-0");
  const Nanos began = cluster.world().now();
  ASSERT_OK(restore_east(cluster));
  SCOPED_TRACE("the promise");
  EXPECT_LT((cluster.world().now() - began) / 1s, 20);
}

TEST(KnownBug, ARestoreAwaitsNoCutWhileTheStandInNeedsAWord) {
  Cluster cluster(1, {.shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(5s);
  cluster.network().partition("east", "west");
  cluster.run_for(200ms);
  cluster.hosts().wipe("east-0");
  cluster.run_for(3s);
  for (const std::string& node : cluster.config().nodes_of("east")) cluster.machine(node).kill();
  cluster.world().etcd("east").restart_all();
  cluster.network().heal_all();
  cluster.hosts().start_the_dead();
  ASSERT_OK(cluster.await("the advice to confirm", [&] {
    return status::causes_of(cluster.fresh_status("east")).contains("--trust-etcd");
  }));
  const Nanos began = cluster.world().now();
  ASSERT_OK(restore_east(cluster));
  SCOPED_TRACE("the promise");
  EXPECT_LT((cluster.world().now() - began) / 1s, 20);
}

TEST(KnownBug, AShardTakesNoKeyOfItsOwnEarlierRunForARivals) {
  Cluster cluster(1, {.shards = 1});
  fake::Etcd& etcd = cluster.world().etcd("east");
  const auto restart = [&] {
    cluster.hosts().start("east-0");
    cluster.run_for(8s);
  };
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(3s);
  const auto early = etcd.snapshot();
  for (int run = 0; run < 5; ++run) restart();  // Each raises the key's serial.
  const auto late = etcd.snapshot();
  cluster.machine("east-0").kill();
  etcd.roll_back(early);
  restart();
  const auto is_down = [&] { return !cluster.hosts().host("east-0")->open("s0.data"); };
  ASSERT_FALSE(is_down());
  etcd.roll_back(late);
  SCOPED_TRACE("the promise");
  EXPECT_FALSE(cluster.world().run_until(is_down, 20s));
}

}  // namespace
}  // namespace tidemark::simulator
