#include "status/added_since.h"

#include <gmock/gmock.h>

#include "wire/members.h"

namespace tidemark::status {
namespace {

TEST(AddedSince, AnEpochOfTheFirstReleaseTellsAnAddedShardFromADetachedOne) {
  config::Config config;
  config.nodes["east-0"] = {.name = "east-0", .site = "east"};
  for (const std::string name : {"s0", "s1", "s2"}) {
    config::Shard& shard = config.shards[name];
    shard.name = name;
    shard.home["east"] = "east-0";
    shard.volumes.push_back({.name = name + ".data"});
  }
  Answers answers;
  wire::Epoch& epoch = *answers.highest.mutable_epoch();
  epoch.set_number(2);
  for (const std::string& node : config.nodes_of("east")) {
    *answers.nodes[node].mutable_record() = answers.highest;
  }
  EXPECT_THAT(shards_added_since(config, "east", answers), testing::IsEmpty());
  epoch.add_members(std::to_underlying(wire::shard_id("s0")));
  wire::set_withheld(epoch, {"s1.data", "s1.log"});
  EXPECT_THAT(shards_added_since(config, "east", answers), testing::ElementsAre("s2"));
}

}  // namespace
}  // namespace tidemark::status
