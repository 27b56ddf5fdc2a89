// A promotion that withholds as many volumes as the design allows for.
#include "admin/promotion.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

constexpr int kNewShards = 40;
constexpr int kVolumesInEach = 200;

// Their names are as long as a config allows.
config::Config with_new_shards(config::Config config) {
  for (int index = 0; index < kNewShards * kVolumesInEach; ++index) {
    const std::string name = fmt::format("new{}", index / kVolumesInEach);
    config::Shard& shard = config.shards[name];
    shard.name = name;
    shard.home = config.shards.at("s0").home;
    shard.volumes.push_back(
        {fmt::format("{:v<64}", index), 4 * kKiB, fmt::format("{:d<64}", index)});
  }
  return config;
}

TEST(Withholding, EightThousandVolumesWithTheLongestNames) {
  Cluster cluster(1, kOnePair);
  ASSERT_OK(cluster.start(kLight));
  ASSERT_OK(cluster.catch_up());
  cut_power(cluster, "east");
  const config::Config larger = with_new_shards(cluster.config());
  cluster.machine("west-0").kill();
  ASSERT_OK(cluster.hosts().hand("west-0", larger));
  cluster.hosts().start("west-0");
  cluster.run_for(3s);

  std::optional<Result<wire::Epoch>> outcome;
  const admin::Promotion promotion(
      cluster.console("west").env(), larger, {.site = "west"},
      {[](const auto&) { return true; }, [&](auto epoch) { outcome = std::move(epoch); }});
  ASSERT_OK(cluster.await("the promotion", [&] { return outcome.has_value(); }, 120s));
  ASSERT_OK(outcome.value_or(fail("no outcome")));

  cluster.hosts().start("west-0");
  ASSERT_OK(cluster.confirm("west"));
  ASSERT_OK(cluster.read_back("west"));
  int withheld = 0;
  const auto status = cluster.hosts().node("west-0")->status({});
  for (const auto& shard : status.shards()) withheld += shard.withheld_volumes_size();
  EXPECT_EQ(withheld, kNewShards * kVolumesInEach);

  // The other site stores the same epoch.
  cluster.hosts().start("east-0");
  cluster.run_for(2s);
  ASSERT_OK(cluster.rejoin("east"));
  EXPECT_EQ(first_shard_of(cluster, "east-0").phase(), admin::proto::ShardStatus::RECEIVING);
}

}  // namespace
}  // namespace tidemark::simulator
