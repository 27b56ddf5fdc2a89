// What a command meets straight after a reload.
#include "simulator/tests/scenario.h"

namespace tidemark::node {
namespace {

using namespace simulator;  // NOLINT(google-build-using-namespace)

TEST(AfterAReload, NoStandbyCopyIsOpenedAgain) {
  Cluster cluster(1, kTwoShards);
  cluster.network().between_sites().delay = {50ms, 51ms};
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  config::Config file = cluster.config();
  file.shards.at("s0").volumes.push_back({"new.data", kMiB, "new"});
  cluster.edit(std::move(file));
  admin::Desk desk = cluster.desk();
  ASSERT_OK(cluster.hosts().reload(desk, {.standby_patience = 3s}));

  for (int look = 0; look < 2000; ++look) {
    for (const std::string& name : cluster.config().nodes_of("west")) {
      const auto status = cluster.hosts().node(name)->status({});
      for (const auto& copy : status.shards()) {
        ASSERT_EQ(copy.phase(), admin::proto::ShardStatus::RECEIVING) << name << " at " << look;
      }
    }
    cluster.run_for(1ms);
  }
}

}  // namespace
}  // namespace tidemark::node
