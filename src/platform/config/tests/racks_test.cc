#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "config/change.h"

namespace tidemark::config {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A letter for the rack of each of e00, e01, ... A dot names none.
Config site_with(std::string_view racks) {
  Config config;
  config.nodes["e00-far"] = {.name = "e00-far", .site = "west", .rack = "a"};
  for (std::size_t index = 0; index < racks.size(); ++index) {
    const std::string name = fmt::format("e{:02}", index);
    config.nodes[name] = {
        .name = name, .site = "east", .rack = racks[index] == '.' ? "" : std::string{racks[index]}};
  }
  return config;
}

// The most nodes that have the same one as their `choice`.
int greatest_load(const Config& config, std::size_t choice) {
  std::map<std::string, int> load;
  int greatest = 0;
  for (const std::string& node : config.nodes_of("east")) {
    greatest = std::max(greatest, ++load[config.neighbours_of(node).at(choice)]);
  }
  return greatest;
}

TEST(Racks, NeighboursGoByNameUnlessRacksPartTheSite) {
  for (const char* racks : {"....", "aaaa", "dcba", ".z.a"}) {
    EXPECT_THAT(site_with(racks).neighbours_of("e02"), ElementsAre("e03", "e00", "e01")) << racks;
  }
  EXPECT_THAT(site_with("a").neighbours_of("e00"), IsEmpty());
}

// Running groups have their copies where this says.
TEST(Racks, TheOrderIsFixed) {
  EXPECT_THAT(site_with("aabbcc").neighbours_of("e01"),
              ElementsAre("e03", "e05", "e04", "e02", "e00"));
  EXPECT_THAT(site_with("zyxzyx").neighbours_of("e03", 2), ElementsAre("e04", "e05"));
  EXPECT_THAT(site_with("aaab").neighbours_of("e01"), ElementsAre("e03", "e02", "e00"));
}

TEST(Racks, TheSecondCopyIsOnTheHomesFirstNeighbour) {
  Config config = site_with("aabb");
  const Shard shard{.home = {{"east", "e00"}}};
  EXPECT_THAT(config.copies_of(shard, "east"), ElementsAre("e00", "e02"));
  EXPECT_EQ(config.partner_of(shard, config.nodes.at("e02")), "e00");
  config.standby_copies = 1;
  EXPECT_THAT(config.copies_of(shard, "east"), ElementsAre("e00"));
  EXPECT_EQ(config.partner_of(shard, config.nodes.at("e00")), "");
}

TEST(Racks, EveryOtherNodeComesOnceAndOtherRacksComeFirst) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    std::string racks(1 + random() % 16, '.');
    for (char& rack : racks) rack = "aaabbc."[random() % 7];
    const Config config = site_with(racks);
    for (const std::string& node : config.nodes_of("east")) {
      std::vector<std::string> all = config.neighbours_of(node);
      const std::string& own = config.nodes.at(node).rack;
      EXPECT_TRUE(std::ranges::is_partitioned(all, [&](const std::string& other) {
        return own.empty() || config.nodes.at(other).rack != own;
      })) << racks;
      all.push_back(node);
      std::ranges::sort(all);
      EXPECT_EQ(all, config.nodes_of("east")) << racks;
    }
  }
}

TEST(Racks, NoNodeIsTheChoiceOfAWholeRack) {
  const std::string a(20, 'a'), b(20, 'b'), c(20, 'c');
  const std::string even = a + b + c;
  const std::string uneven = a + "x" + b + c;
  for (const std::size_t choice : {0, 1}) {
    EXPECT_EQ(greatest_load(site_with(even), choice), 1);
    EXPECT_LE(greatest_load(site_with(uneven), choice), 2);
  }
}

TEST(Racks, AHostsOwnFileDoesNotDecideItsRack) {
  Config group = site_with("ab");
  keep_own_part(group, site_with(".c"), "e00");
  EXPECT_EQ(group.nodes.at("e00").rack, "a");
}

}  // namespace
}  // namespace tidemark::config
