#include "group/rosters.h"

#include <gmock/gmock.h>

#include "group/placement.h"
#include "wire/owners.h"
#include "wire/record.h"

namespace tidemark::group {
namespace {

using testing::ElementsAre;

// s0 is at home on e0 and w0, and s3 on e3 and w3.
class Seats : public testing::Test {
 protected:
  Seats() {
    config.first_source = "east";
    config.source_copies = 2;
    for (const std::string site : {"east", "west"}) {
      config.sites[site].name = site;
      for (const char digit : {'0', '1', '2', '3'}) {
        add_node(config, site, site.substr(0, 1) + digit);
      }
    }
    config.shards["s0"] = {"s0", {{"east", "e0"}, {"west", "w0"}}};
    config.shards["s3"] = {"s3", {{"east", "e3"}, {"west", "w3"}}};
  }

  static void add_node(config::Config& to, const std::string& site, const std::string& name) {
    to.nodes[name] = {.name = name, .site = site};
  }
  void move(const std::string& leaver, const std::string& joiner, Roster::Stage stage) {
    const config::Shard& shard = config.shards.at("s0");
    const std::string& site = config.nodes.at(joiner).site;
    Roster roster = move_under_way(shard, site).value_or(next_roster(config, shard, site));
    roster.set_leaver(leaver);
    roster.set_joiner(joiner);
    roster.set_stage(stage);
    roster.set_epoch(1);
    raise(known, roster);
    reseat(config, of_edition, known);
  }
  void reload(const std::function<void(config::Config&)>& edit) {
    config::Config next = config;
    reseat(next, "", {});
    edit(next);
    of_edition = keep_copies(config, known, epoch, next).SerializeAsString();
    reseat(config = next, of_edition, known);
  }
  std::vector<std::string> copies(const std::string& site, const std::string& shard = "s0") {
    return config.copies_of(config.shards.at(shard), site);
  }
  void hand_over_to(const std::string& node) {
    wire::Owner heir;
    heir.set_node(node);
    heir.set_number(wire::owner_number(epoch, "s0") + 1);
    epoch = wire::with_move(epoch, "s0", heir);
  }
  Placement placement() { return {config, epoch, config.shards.at("s0")}; }
  std::set<std::string> voters() {
    return {placement().owner(), placement().lasting_copy(), placement().third_voter()};
  }

  config::Config config;
  wire::Epoch epoch = wire::first_record("east").epoch();
  Rosters known;
  Bytes of_edition;
};

TEST_F(Seats, AReloadThatWouldMoveNothingNeedsNoRoster) {
  reload([](config::Config& next) { next.cut_period *= 2; });
  EXPECT_EQ(of_edition, "");
}

TEST_F(Seats, NewNodesAndRacksMoveNoCopy) {
  reload([](config::Config& next) {
    add_node(next, "east", "e4");
    add_node(next, "west", "w4");
  });
  reload([](config::Config& next) { next.nodes.at("w0").rack = next.nodes.at("w1").rack = "a"; });
  EXPECT_THAT(copies("east", "s3"), ElementsAre("e3", "e0"));
  EXPECT_THAT(copies("west", "s3"), ElementsAre("w3", "w0"));
  EXPECT_THAT(copies("west"), ElementsAre("w0", "w1"));
}

TEST_F(Seats, ASecondCopyThatNeverHeldAnythingFollowsTheRacks) {
  config.source_copies = 1;
  reload([](config::Config& next) { next.nodes.at("e0").rack = next.nodes.at("e1").rack = "a"; });
  EXPECT_THAT(copies("east"), ElementsAre("e0", "e2"));
}

TEST_F(Seats, OnlyTheCopiesOfARemovedNodeGetSuccessorsAndItsReturnMovesNone) {
  move("w1", "w3", Roster::DONE);
  reload([](config::Config& next) {
    next.nodes.erase("w3");
    next.shards.at("s3").home["west"] = "w2";
  });
  EXPECT_THAT(copies("west"), ElementsAre("w0", "w1"));
  EXPECT_THAT(copies("west", "s3"), ElementsAre("w2", "w0"));
  reload([](config::Config& next) { add_node(next, "west", "w3"); });
  EXPECT_THAT(copies("west"), ElementsAre("w0", "w1"));
}

TEST_F(Seats, AMoveGoesOnThroughAReload) {
  move("w0", "w2", Roster::SWITCHED);
  const config::Seats before = config.shards.at("s0").seats.at("west");
  reload([](config::Config& next) { add_node(next, "west", "w00"); });
  EXPECT_EQ(config.shards.at("s0").seats.at("west"), before);
  move("w0", "w2", Roster::DONE);
  EXPECT_THAT(copies("west"), ElementsAre("w2", "w1"));
  EXPECT_FALSE(config.has_copy_on("s0", config.nodes.at("w0")));
}

TEST_F(Seats, TheRemovalOfALeaverMakesItsJoinerAMember) {
  move("w1", "w3", Roster::FILLING);
  reload([](config::Config& next) { next.nodes.erase("w1"); });
  EXPECT_THAT(copies("west"), ElementsAre("w0", "w3"));
  EXPECT_FALSE(move_under_way(config.shards.at("s0"), "west"));
}

TEST_F(Seats, ANewShardDoesNotGetTheRosterOfANamesake) {
  move("w0", "w2", Roster::DONE);
  const config::Shard shard{"s0", config.shards.at("s0").home};
  reload([](config::Config& next) { next.shards.erase("s0"); });
  reload([&](config::Config& next) { next.shards["s0"] = shard; });
  EXPECT_THAT(copies("west"), ElementsAre("w0", "w1"));
}

TEST_F(Seats, EachStageChangesAtMostOneVoter) {
  hand_over_to("e1");
  std::string leaver = "e0";
  for (const std::string joiner : {"e2", "e3", "e0", "e3", "e2"}) {
    for (const Roster::Stage stage : {Roster::FILLING, Roster::SWITCHED, Roster::DONE}) {
      std::set<std::string> both = voters();
      move(leaver, joiner, stage);
      EXPECT_EQ(voters().size(), 3);
      both.merge(voters());
      EXPECT_LE(both.size(), 4);
    }
    leaver = joiner;
  }
}

TEST_F(Seats, AnExtraCopyThatInheritsHasTheOldOwnerAsItsLocalCopy) {
  move("e1", "e2", Roster::FILLING);
  hand_over_to("e2");
  EXPECT_EQ(placement().lasting_copy(), "e0");
  EXPECT_THAT(voters(), ElementsAre("e0", "e1", "e2"));
  move("e1", "e2", Roster::SWITCHED);
  hand_over_to("e1");
  EXPECT_EQ(placement().lasting_copy(), "e0");
  EXPECT_THAT(voters(), ElementsAre("e0", "e1", "e2"));
  EXPECT_TRUE(is_overtaken(config, epoch, known.all(0)));
}

}  // namespace
}  // namespace tidemark::group
