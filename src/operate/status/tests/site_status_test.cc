#include "status/site_status.h"

#include <gtest/gtest.h>

#include "wire/record.h"

namespace tidemark::status {
namespace {

using Shard = admin::proto::ShardStatus;

TEST(SiteStatus, ALagThatOnlyTheStandInKnowsComesWithItsCut) {
  config::Config config;
  config.sites["east"] = config.sites["west"] = {};
  config.shards["s0"] = {.name = "s0", .home = {{"east", "east-0"}, {"west", "west-0"}}};
  Answers answers;
  answers.highest = wire::first_record("east");
  auto add_copy = [&](const std::string& node) -> Shard& {
    *answers.nodes[node].mutable_record() = answers.highest;
    Shard& shard = *answers.nodes[node].add_shards();
    shard.set_name("s0");
    shard.set_phase(Shard::STARTING);
    shard.set_is_in_step(true);
    return shard;
  };
  add_copy("east-0");
  Shard& stand_in = add_copy("east-1");
  stand_in.set_is_absent(true);
  stand_in.set_committed_cut(27);
  stand_in.set_lag_ns(1000);

  const SiteStatus status = summarize(config, "east", answers);
  EXPECT_TRUE(status.lag.has_value());
  EXPECT_EQ(status.committed_cut, 27);
}

TEST(SiteStatus, AShardGoesToItsHomeUnlessOnlyThatDiskHangs) {
  config::Config config;
  config.sites["east"] = config.sites["west"] = {};
  config.shards["s0"] = {.name = "s0", .home = {{"east", "east-0"}, {"west", "west-1"}}};
  auto owner = [&](bool hangs_at_home, bool hangs_at_other) {
    Answers answers;
    answers.highest = wire::first_record("east");
    for (const auto& [node, hangs] :
         {std::pair("west-1", hangs_at_home), {"west-0", hangs_at_other}}) {
      *answers.nodes[node].mutable_record() = answers.highest;
      Shard& shard = *answers.nodes[node].add_shards();
      shard.set_name("s0");
      shard.set_phase(Shard::RECEIVING);
      shard.set_is_in_step(true);
      if (hangs || node == std::string("west-1")) shard.set_sickness("it is unwell");
      shard.set_disk_hangs(hangs);
    }
    return summarize(config, "west", answers).node_of_shard.at("s0");
  };
  EXPECT_EQ(owner(false, false), "west-1");
  EXPECT_EQ(owner(true, false), "west-0");
  EXPECT_EQ(owner(true, true), "west-1");
}

TEST(Fitness, AnEtcdMemberThatIsRefusedAsExpiredIsAProblemAndNoObstacle) {
  Answers answers;
  admin::proto::Fitness::Etcd& etcd = *answers.nodes["west-0"].mutable_fitness()->mutable_etcd();
  etcd.set_certificate_seconds_left(0);
  etcd.add_silent_members("west-1:7401");
  const Fitness fitness = fitness_of("west", answers);
  EXPECT_EQ(fitness.obstacle, "");
  EXPECT_EQ(fitness.certificate_time_left, 0s);
  EXPECT_TRUE(fitness.problems.at(0).text.contains("has expired"));
}

}  // namespace
}  // namespace tidemark::status
