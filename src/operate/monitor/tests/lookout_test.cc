#include "monitor/lookout.h"

#include "simulator/tests/scenario.h"

namespace tidemark::monitor {
namespace {

TEST(Lookout, ThatWasJustFrozenUnderstatesNoLag) {
  simulator::Cluster cluster(1, simulator::kTwoShards);
  ASSERT_OK(cluster.start(simulator::kLight));
  fake::Machine& machine = cluster.machine("west-0");
  config::Config config = cluster.config();
  config.nodes.at("west-0").http_address.emplace();
  auto check_clock = [&](auto done) {
    cluster.hosts().node("west-0")->check_clock(std::move(done));
  };
  Lookout lookout(machine.env(), config, config.nodes.at("west-0"), {[](View&) {}, check_clock});
  cluster.network().partition("east", "west");
  cluster.run_for(3s);
  machine.pause();
  machine.clock().freeze(1min);
  cluster.run_for(1min);
  machine.resume();
  const View view = lookout.look(Lookout::Viewer::kScraper);
  EXPECT_GE(view.outlook ? view.outlook->here.lag.value_or(1h) : 1h, 1min);
}

}  // namespace
}  // namespace tidemark::monitor
