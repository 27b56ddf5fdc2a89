#include "admin/observer.h"

#include "admin/outlook.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

admin::Outlook look(Cluster& cluster, admin::Observer& observer) {
  int answered = 0;
  observer.ask_here([&] { ++answered; });
  observer.ask_there([&] { ++answered; });
  while (answered < 2) cluster.run_for(10ms);
  return assess(cluster.config(), "west", observer.observation());
}

TEST(Observer, AgreesWithANewOneAfterTheStandbyHasLostEverything) {
  Cluster cluster(1, kOnePair);
  const auto empty_etcd = cluster.world().etcd("west").snapshot();
  ASSERT_OK(cluster.start(kLight));
  cluster.run_for(20s);
  const env::Env env = cluster.console("west").env();
  admin::Observer watcher(env, cluster.config(), "west");
  const std::uint64_t old_cut = look(cluster, watcher).here.committed_cut;

  cluster.hosts().wipe("west-0");
  cluster.world().etcd("west").roll_back(empty_etcd);
  cluster.hosts().start("east-0");
  cluster.hosts().start("west-0");
  cluster.run_for(8s);
  admin::Observer newcomer(env, cluster.config(), "west");
  const admin::SiteStatus fresh = look(cluster, newcomer).here;
  ASSERT_EQ(fresh.state, admin::State::kStreaming);
  ASSERT_LT(fresh.committed_cut, old_cut);

  const admin::SiteStatus watched = look(cluster, watcher).here;
  EXPECT_EQ(watched.state, fresh.state);
  EXPECT_TRUE(watched.is_promotable);
  EXPECT_LT(watched.committed_cut, old_cut);
}

}  // namespace
}  // namespace tidemark::simulator
