#include "status/observer.h"

#include "fake/strand.h"
#include "node/lost_time.h"
#include "ship/protocol.h"
#include "simulator/tests/scenario.h"
#include "status/outlook.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

status::Outlook look(Cluster& cluster, status::Observer& observer,
                     const std::string& site = "west") {
  int answered = 0;
  observer.ask_here([&] { ++answered; });
  observer.ask_there([&] { ++answered; });
  EXPECT_TRUE(cluster.world().run_until([&] { return answered == 2; }, 1min));
  return assess(cluster.config(), site, observer.observation());
}

status::Outlook look_at_source(Cluster& cluster) {
  status::Observer observer(cluster.console("east").env(), cluster.config(), "east");
  return look(cluster, observer, "east");
}

TEST(Observer, AgreesWithANewOneAfterTheStandbyHasLostEverything) {
  Cluster cluster(1, kOnePair);
  const auto empty_etcd = cluster.world().etcd("west").snapshot();
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(20s);
  const env::Env env = cluster.console("west").env();
  status::Observer watcher(env, cluster.config(), "west");
  const std::uint64_t old_cut = look(cluster, watcher).here.committed_cut;

  cluster.hosts().wipe("west-0");
  cluster.world().etcd("west").roll_back(empty_etcd);
  cluster.hosts().start("east-0");
  cluster.hosts().start("west-0");
  ASSERT_OK(cluster.confirm("east"));
  cluster.run_for(8s);
  status::Observer newcomer(env, cluster.config(), "west");
  const status::SiteStatus fresh = look(cluster, newcomer).here;
  ASSERT_EQ(fresh.state, status::State::kStreaming);
  ASSERT_LT(fresh.committed_cut, old_cut);

  const status::SiteStatus watched = look(cluster, watcher).here;
  EXPECT_EQ(watched.state, fresh.state);
  EXPECT_TRUE(watched.is_promotable);
  EXPECT_LT(watched.committed_cut, old_cut);
}

TEST(Observer, DoesNotOfferAnImageThatASilentLeaderHasPassed) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 2, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  const std::string leader = cluster.fresh_status("west").leader;
  const std::string other = leader == "west-0" ? "west-1" : "west-0";
  cluster.network().partition(other, "east");
  cluster.run_for(5s);  // So the leader takes the stream, whichever node that is.
  status::Observer watcher(cluster.console("west").env(), cluster.config(), "west");
  ASSERT_TRUE(look(cluster, watcher).here.is_promotable);
  cluster.network().partition(other, leader);
  cluster.network().partition(leader, "west-operator");
  cluster.run_for(300ms);
  EXPECT_FALSE(look(cluster, watcher).here.is_promotable);
  // So the node itself has not noticed yet.
  EXPECT_TRUE(first_shard_of(cluster, other).is_in_step());
  cluster.network().heal_all();
  cluster.run_for(5s);
  cluster.machine(other).kill();
  EXPECT_TRUE(look(cluster, watcher).here.is_promotable);
}

TEST(Observer, DoesNotKnowWithoutEtcdWhatASilentLeaderHasPassed) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 2, .shards = 1});
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  const std::string leader = cluster.fresh_status("west").leader;
  const std::string other = leader == "west-0" ? "west-1" : "west-0";
  cluster.network().partition(other, "east-0");
  cluster.run_for(5s);
  status::Observer watcher(cluster.console("east").env(), cluster.config(), "east");
  ASSERT_EQ(look(cluster, watcher, "east").there->promotable(), true);
  cluster.network().partition(other, leader);
  cluster.network().partition(leader, "east-operator");
  cluster.run_for(300ms);
  const status::Outlook outlook = look(cluster, watcher, "east");
  EXPECT_EQ(outlook.there->promotable(), std::nullopt);
  EXPECT_EQ(judge(outlook, 30s).health, status::Health::kUnknown);
  cluster.network().heal_all();
  cluster.run_for(5s);
  cluster.machine(cluster.fresh_status("west").leader).kill();
  cluster.run_for(6s);
  EXPECT_EQ(look(cluster, watcher, "east").there->promotable(), true);
}

TEST(Observer, DoesNotCountTheWaitForAFarClockAsLag) {
  auto median_lag = [](int west_nodes) {
    Cluster cluster(1, {.east_nodes = 3, .west_nodes = west_nodes, .shards = 2});
    EXPECT_OK(cluster.start(kLight));
    cluster.run_for(5s);
    std::vector<Nanos> lags;
    for (int sample = 0; sample < 41; ++sample) {
      cluster.run_for(37ms);
      lags.push_back(cluster.fresh_status("west").lag.value_or(1s));
    }
    std::ranges::sort(lags);
    return lags[lags.size() / 2];
  };
  EXPECT_LT(median_lag(2), median_lag(3) + 15ms);
}

// The other nodes' figures would grow old meanwhile.
TEST(Observer, WaitsForAFarClockOnlyOnce) {
  const config::Config config = config_of(kOnePair);
  fake::World world;
  world.network().between_sites().delay = {30ms, 30ms};
  world.network().between_sites().stall_chance = 0;
  node::LostTime far(world.add_machine("east-0", "east").env(), config, config.nodes.at("east-0"));
  node::LostTime near(world.add_machine("west-0", "west").env(), config, config.nodes.at("west-0"));
  world.run_for(2s);
  for (int question = 0; question < 40; ++question) {
    bool is_answered = false;
    near.compare([&] { is_answered = true; });
    world.run_for(67ms);
    ASSERT_TRUE(is_answered) << question;
  }
}

TEST(SourceStatus, HasNoLagOnceEmptyCopiesTurnItAway) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(2s);
  for (const char* node : {"west-0", "west-1"}) cluster.hosts().wipe(node);
  for (const char* node : {"west-0", "west-1"}) {
    cluster.machine(node).timing().disk = 1h;
    cluster.hosts().start(node);
  }
  cluster.run_for(6s);
  const status::SiteStatus& status = cluster.fresh_status("east");
  EXPECT_EQ(status.state, status::State::kDisconnected);
  EXPECT_FALSE(status.lag);
}

TEST(SourceStatus, HasNoLagIfTheStandbyTellsOnlyTheCommandThatItHasNoImage) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  fake::strand(cluster.network(), "east-0", "west");
  cluster.run_for(5s);
  EXPECT_TRUE(look_at_source(cluster).here.lag);
  cluster.hosts().wipe("west-0");
  cluster.hosts().start("west-0");
  cluster.run_for(1s);
  EXPECT_FALSE(look_at_source(cluster).here.lag);
}

TEST(SourceStatus, HasNoLagWhileNobodyHearsTheStandby) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  cluster.network().partition("east-operator", "west");
  EXPECT_TRUE(look_at_source(cluster).here.lag);
  cluster.network().partition("east", "west");
  cluster.hosts().wipe("west-0");
  cluster.run_for(10s);
  const status::Outlook outlook = look_at_source(cluster);
  EXPECT_FALSE(outlook.here.lag);
  EXPECT_GT(outlook.unconfirmed_lag, 10s);
  EXPECT_EQ(judge(outlook, 30s).health, status::Health::kUnknown);
  EXPECT_EQ(judge(outlook, 5s).health, status::Health::kCritical);
}

TEST(SourceStatus, CallsANewShardUnprotectedThatHasNotReachedTheStandby) {
  Cluster cluster(1, {.east_nodes = 3, .shards = 2});
  ASSERT_OK(cluster.start(kLight));
  fake::strand(cluster.network(), "east-2", "west");
  config::Config file = cluster.config();
  add_shard(file, {}, "s9").home = {{"east", "east-2"}, {"west", "west-0"}};
  cluster.edit(std::move(file));
  admin::Desk desk = cluster.desk();
  std::ignore = cluster.hosts().reload(desk);
  ASSERT_OK(cluster.await("the new shard", [&] {
    return cluster.hosts().node("east-2")->open("s9.data").has_value();
  }));
  cluster.run_for(3s);
  const status::Outlook outlook = look_at_source(cluster);
  EXPECT_THAT(outlook.here.coverage.unprotected_volumes, testing::ElementsAre("s9.data", "s9.log"));
  EXPECT_THAT(outlook.unserved_databases, testing::IsEmpty());
  cluster.network().heal_all();
  EXPECT_OK(cluster.await("protection", [&] {
    return cluster.console("east").status().coverage.unprotected_volumes.empty();
  }));
}

// As after a switchover that was interrupted. The alert TidemarkDatabasesDown counts them.
TEST(SourceStatus, CallsEveryDatabaseDownWhileWritesAreStopped) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  EXPECT_THAT(look_at_source(cluster).unserved_databases, testing::IsEmpty());
  admin::proto::Request order;
  order.set_quiesce(true);
  ASSERT_OK(cluster.desk().order("east", order));
  EXPECT_EQ(look_at_source(cluster).unserved_databases.size(), 2);
}

TEST(SourceStatus, CallsANodeThatIsTooOldToStandInAnExposure) {
  Cluster cluster(1, kTwoShards);
  ASSERT_OK(cluster.start(kLight));
  const status::Outlook upgraded = look_at_source(cluster);
  const auto names_it = testing::Contains(testing::HasSubstr("east-1: cannot stand in"));
  EXPECT_THAT(upgraded.exposures, testing::Not(names_it));
  status::Observation seen = upgraded.seen;
  const auto mixed = std::make_shared<status::Answers>(*seen.here.answers);
  mixed->nodes.at("east-1").mutable_fitness()->clear_shows_mandates();
  seen.here.answers = mixed;
  EXPECT_THAT(assess(cluster.config(), "east", seen).exposures, names_it);
}

TEST(SourceStatus, BlamesALinkThatConnectsAndDeliversNothing) {
  Cluster cluster(1, with_data_bytes(kOnePair, 4 * kMiB));
  bool drops = false;
  cluster.network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (!drops || route.is_reply || route.service != ship::service_of("s0")) return;
    if (!wire::unpack<ship::proto::ToStandby>(message.head).value().has_batch()) return;
    // Like all that follows a lost packet, it never arrives, and the channel ends.
    cluster.network().block("east-0", "west-0");
  });
  ASSERT_OK(cluster.start());
  drops = true;
  int blamed = 0;
  for (int step = 0; step < 150; ++step) {
    cluster.run_for(100ms);
    if (!first_shard_of(cluster, "east-0").is_connected()) cluster.network().heal_all();
    if (step < 100 || step % 5 != 0) continue;
    const status::Outlook outlook = look_at_source(cluster);
    ASSERT_TRUE(outlook.stall);
    EXPECT_EQ(outlook.stall->cause, "link");
    blamed += outlook.stall->text.contains("MTU") ? 1 : 0;
  }
  EXPECT_GT(blamed, 0);
}

TEST(SourceStatus, NeverTakesALinkThatDropsLargeBatchesForABacklog) {
  Cluster cluster(1, {.east_nodes = 1, .west_nodes = 1, .shards = 3, .data_bytes = 4 * kMiB});
  bool drops = false;
  cluster.network().tap([&](const fake::Network::Route& route, env::Message& message) {
    if (drops && !route.is_reply && route.service.starts_with(ship::service_of("s")) &&
        message.body.size() > 1500) {
      cluster.network().block("east-0", "west-0");
    }
  });
  ASSERT_OK(cluster.start());
  drops = true;
  for (int step = 0; step < 400; ++step) {
    cluster.run_for(100ms);
    const auto shards = cluster.hosts().node("east-0")->status({}).shards();
    if (std::ranges::none_of(shards, &admin::proto::ShardStatus::is_connected)) {
      cluster.network().heal_all();
    }
    if (step < 70 || step % 5 != 0) continue;
    const status::Outlook outlook = look_at_source(cluster);
    ASSERT_TRUE(outlook.stall);
    EXPECT_TRUE(outlook.stall->is_fault) << "at step " << step;
  }
}

}  // namespace
}  // namespace tidemark::simulator
