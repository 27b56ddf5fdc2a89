#include "simulator/corruption.h"

#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

// check-each-batch
TEST(Corruption, OnTheLinkToTheSecondCopyOrToAMirrorIsNeverAppliedAndIsSentAgain) {
  Cluster cluster(1, Shape{.east_nodes = 3, .shards = 2, .mirrors = config::Mirrors::kOn});
  std::map<std::string, int> flips;
  corrupt_records(cluster, 0.03, [&](const fake::Network::Route& route) {
    ++flips[route.from.substr(0, 4) + " to " + route.to.substr(0, 4)];
  });
  ASSERT_OK(cluster.start({.bulk_bytes_per_second = 512 * kKiB}));
  cluster.run_for(4s);
  // So that what follows comes from the backlog.
  cluster.network().partition("east", "west");
  cluster.run_for(6s);
  cluster.network().heal_all();
  cluster.run_for(6s);
  ASSERT_OK(cluster.catch_up());
  for (const char* path : {"east to east", "east to west", "west to west"}) {
    EXPECT_GE(flips[path], 3) << path;
  }
  EXPECT_OK(cluster.promote("west"));
}

}  // namespace
}  // namespace tidemark::simulator
