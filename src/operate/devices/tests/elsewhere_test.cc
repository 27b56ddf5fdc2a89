#include "devices/elsewhere.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidemark::devices {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Elsewhere, AHostGivesUpEveryVolumeOnceItsSiteKnowsThatItIsNoSource) {
  config::Config config;
  config.nodes["east-0"].site = "east";
  config.shards["s0"].volumes.emplace_back().name = "s0.log";
  status::Answers answers;
  auto given_up = [&] { return volumes_served_elsewhere(config, answers, "east-0"); };

  answers.highest.mutable_epoch()->set_source_site("west");
  EXPECT_THAT(given_up(), IsEmpty());  // No node has answered.
  answers.nodes["east-1"].set_has_only_its_disk(true);
  EXPECT_THAT(given_up(), IsEmpty());
  answers.nodes["east-1"].set_has_only_its_disk(false);
  EXPECT_THAT(given_up(), ElementsAre("s0.log"));
  answers.highest.mutable_epoch()->set_source_site("east");
  EXPECT_THAT(given_up(), IsEmpty());
}

}  // namespace
}  // namespace tidemark::devices
