// The copies of a node that stays away are rebuilt with no command, and drained nodes take none.
#include "simulator/healing.h"

#include "admin/drain_marks.h"
#include "admin/move.h"
#include "group/marks.h"
#include "group/rebuilds.h"
#include "group/roster_book.h"
#include "node/tests/handover_rig.h"
#include "status/rack_risks.h"

namespace tidemark::node {
namespace {

using group::Roster;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr simulator::Shape kHealing{.east_nodes = 4,
                                    .west_nodes = 4,
                                    .shards = 1,
                                    .source_copies = 2,
                                    .move_after = 1s,
                                    .rebuild_after = 3s};

simulator::Shape with(auto change) {
  simulator::Shape shape = kHealing;
  change(shape);
  return shape;
}

// s0 is on east-0 and east-1, and on west-0 and west-1. east-2 is its third voter.
class Rig : public HandoverRig {
 public:
  explicit Rig(const simulator::Shape& shape = kHealing) : HandoverRig(1, shape) {}

  Status start() {
    TRY(HandoverRig::start());
    return await("the group's config", [this] {
      return std::ranges::all_of(config().nodes, [this](const auto& node) {
        return group::is_accepted(hosts().host(node.first)->keeper().edition().version());
      });
    });
  }
  config::Seats seats(const std::string& site, const std::string& shard = "s0") {
    return config::seats_of(config().shards.at(shard), site);
  }
  std::vector<std::string> copies(const std::string& site, const std::string& shard = "s0") {
    return config().copies_of(config().shards.at(shard), site);
  }
  std::string owner() {
    return group::Placement(config(), oracle().epoch(), config().shards.at("s0")).owner();
  }
  Status await_protection_without(const std::string& node) {
    Status last;
    const Status awaited = await(
        "protection", [&] { return (last = check_protected_without(*this, node)).has_value(); },
        60s);
    if (awaited || last) return awaited;
    return fail("{}: {}\n{}", last.error().message, obstacle(machine(node).site()),
                awaited.error().message);
  }
  Status await_joiner(const std::string& site) {
    return await("a joiner", [&] { return !seats(site).extra.empty(); });
  }
  std::string obstacle(const std::string& site) {
    fresh_status(site);
    for (const auto& [node, answer] : console(site).answers().nodes) {
      for (const auto& absence : answer.absences()) return absence.obstacle();
    }
    return "";
  }
  bool has_files(const std::string& node) {
    return std::ranges::any_of(machine(node).disk().files(),
                               [](const std::string& path) { return path.contains("/s0"); });
  }
  group::RosterBook& book(const std::string& node) {
    return hosts().host(node)->keeper().rosters();
  }
  Status reload(const config::Config& file) {
    edit(file);
    admin::Desk there = desk();
    return hosts().reload(there);
  }
  Status mark(const std::string& node, bool is_drained) {
    admin::Desk there = desk();
    return mark_drained(there, machine(node).site(), {node}, is_drained);
  }
  void slow_down(const std::vector<std::string>& nodes, Nanos disk) {
    for (const std::string& node : nodes) machine(node).timing().disk = disk;
  }
  Roster rebuild_signed_by(const std::string& witness, const std::string& successor) {
    Roster roster = group::draft_rebuild(config(), oracle().epoch(), config().shards.at("s0"),
                                         "west-1", "west-3");
    roster.set_warrant(machine(witness).env().network.sign(group::terms_of(roster)).value());
    roster.set_consent(machine(successor).env().network.sign(group::terms_of(roster)).value());
    return roster;
  }
  bool takes(const Roster& roster) {
    group::Rosters rosters;
    *rosters.add_all() = roster;
    book("west-2").learn(rosters);
    run_for(100ms);
    return seats("west").version != 0;
  }
};

TEST(Healing, ThreeOwnersAreLostInTurn) {
  Rig rig(with([](auto& shape) { shape.east_nodes = shape.shards = 6; }));
  ASSERT_OK(rig.start());
  for (int losses = 0; losses < 3; ++losses) {
    const std::string owner = rig.owner();
    rig.machine(owner).power_cut();
    ASSERT_OK(rig.await_protection_without(owner));
    rig.run_for(6s);  // The order of nodes may have given a shard a third voter that went earlier.
    ASSERT_OK(rig.await_protection_without(owner));
  }
  EXPECT_OK(rig.catch_up());
}

TEST(Healing, AStandbysCopyIsRebuiltAndTheOldOneGoesWhenItsNodeReturns) {
  Rig rig(with([](auto& shape) { shape.west_nodes = 3; }));
  ASSERT_OK(rig.start());
  rig.machine("west-0").power_cut();
  rig.run_for(2500ms);
  EXPECT_EQ(rig.seats("west").version, 0);
  ASSERT_OK(rig.await_protection_without("west-0"));
  EXPECT_EQ(rig.seats("east").version, 0);
  rig.hosts().start("west-0");
  EXPECT_OK(rig.await("its deletion", [&] { return !rig.has_files("west-0"); }));
  EXPECT_OK(rig.catch_up());
  EXPECT_OK(rig.promote("west"));
}

TEST(Healing, AThirdVoterIsReplacedAndNoCopyMoves) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.machine("east-2").power_cut();
  ASSERT_OK(rig.await_protection_without("east-2"));
  EXPECT_THAT(rig.copies("east"), ElementsAre("east-0", "east-1"));
  ASSERT_OK(rig.reload([&] {
    config::Config file = rig.config();
    file.cut_period += 1ms;
    return file;
  }()));
  EXPECT_EQ(rig.seats("east").third, "east-3");
  rig.run_for(1s);
  rig.machine("east-0").power_cut();
  EXPECT_OK(rig.await_serving("east-1"));
}

TEST(Healing, ARebuildElsewhereDelaysNoHandover) {
  Rig rig(with([](auto& shape) {
    shape.shards = 4;
    shape.move_after = 5s;
  }));
  ASSERT_OK(rig.start());
  const bool leads = rig.fresh_status("east").leader == "east-0";
  rig.machine(leads ? "east-1" : "east-0").kill();
  EXPECT_OK(leads ? rig.await_serving("east-2", "s1", 6s) : rig.await_serving("east-1", "s0", 6s));
  EXPECT_NE(rig.seats("east", leads ? "s0" : "s3").version, 0);
}

TEST(Healing, APromotedSiteHealsBeforeTheRejoin) {
  Rig rig(with([](auto& shape) { shape.west_nodes = 5; }));
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  cut_power(rig, "east");
  ASSERT_OK(rig.promote("west"));
  rig.traffic().start(simulator::kLight);
  ASSERT_OK(rig.await_movable());
  for (int losses = 0; losses < 2; ++losses) {
    rig.run_for(2s);
    const std::string owner = rig.owner();
    rig.machine(owner).power_cut();
    ASSERT_OK(rig.await_protection_without(owner));
  }
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  ASSERT_OK(rig.rejoin("east"));
  EXPECT_OK(rig.catch_up(60s));
}

TEST(Healing, NothingIsRebuiltWithoutTheSetting) {
  Rig rig(with([](auto& shape) { shape.rebuild_after.reset(); }));
  ASSERT_OK(rig.start());
  rig.machine("west-1").power_cut();
  rig.run_for(20s);
  EXPECT_EQ(rig.seats("west").version, 0);
  // rebuild-only-if-the-config-allows
  rig.hosts().start("west-1");
  EXPECT_FALSE(rig.takes(rig.rebuild_signed_by("west-0", "west-3")));
}

TEST(Healing, NothingIsRebuiltBeforeTheGroupHasAConfig) {
  Rig rig;
  rig.hosts().install("west-1", false);
  rig.hosts().start_the_dead();
  rig.run_for(15s);
  EXPECT_EQ(rig.seats("west").version, 0);
  EXPECT_THAT(rig.obstacle("west"), HasSubstr("runs on its own file"));
}

// two-nodes-sign-a-rebuild
TEST(Healing, AnOrderNeedsTheMemberThatStaysAndTheJoiner) {
  Rig rig;
  ASSERT_OK(rig.start());
  EXPECT_FALSE(rig.takes(rig.rebuild_signed_by("west-3", "west-3")));
  EXPECT_FALSE(rig.takes(rig.rebuild_signed_by("west-0", "west-0")));
  EXPECT_FALSE(rig.takes(rig.rebuild_signed_by("west-1", "west-3")));
  EXPECT_FALSE(rig.takes(rig.rebuild_signed_by("west-2", "west-3")));
  EXPECT_TRUE(rig.takes(rig.rebuild_signed_by("west-0", "west-3")));
}

// rebuild-only-what-is-missed
TEST(Healing, AMemberSignsNothingAgainstANodeThatItHears) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.run_for(5s);
  group::Rosters drafts;
  *drafts.add_all() = group::draft_rebuild(rig.config(), rig.oracle().epoch(),
                                           rig.config().shards.at("s0"), "west-1", "west-3");
  group::proto::Request request;
  request.set_drafts(drafts.SerializeAsString());
  group::Lines lines(rig.console("west").env());
  const auto replies = rig.desk().await<group::Replies>(
      [&](const auto& done) { lines.ask({"west-0"}, request, {.in_all = 1s}, done); });
  ASSERT_TRUE(replies.at("west-0").signatures().empty());
  EXPECT_THAT(replies.at("west-0").objections().at("s0"), HasSubstr("has not missed it"));
}

// a-planned-stop-heals-nothing
TEST(Healing, APlannedStopHealsNothingThoughEtcdForgetsButALaterCrashDoes) {
  Rig rig;
  ASSERT_OK(rig.start());
  const auto before = rig.world().etcd("west").snapshot();
  rig.hosts().stop("west-1");
  rig.run_for(2s);
  rig.world().etcd("west").roll_back(before);
  for (const char* node : {"west-0", "west-2", "west-3"}) rig.hosts().start(node);
  rig.run_for(20s);
  ASSERT_EQ(rig.seats("west").version, 0);
  EXPECT_EQ(rig.obstacle("west"), "it was stopped on purpose");
  rig.hosts().start("west-1");
  rig.run_for(3s);
  rig.machine("west-1").kill();
  EXPECT_OK(rig.await_protection_without("west-1"));
}

TEST(Healing, APlannedStopIsHeardThoughTheOthersStall) {
  Rig rig;
  ASSERT_OK(rig.start());
  const std::vector<std::string> others{"west-0", "west-2", "west-3"};
  for (const std::string& node : others) rig.machine(node).pause();
  rig.hosts().stop("west-1");
  rig.run_for(3s);
  ASSERT_TRUE(rig.machine("west-1").is_running());
  for (const std::string& node : others) rig.machine(node).resume();
  rig.run_for(15s);
  EXPECT_EQ(rig.obstacle("west"), "it was stopped on purpose");
}

// no-healing-in-a-wide-outage
TEST(Healing, NothingHealsWhileAQuarterIsAwayAndRebuiltNodesDoNotCount) {
  Rig rig(with([](auto& shape) { shape.west_nodes = shape.shards = 6; }));
  ASSERT_OK(rig.start());
  for (const char* node : {"west-0", "west-3"}) rig.machine(node).power_cut();
  rig.run_for(15s);
  ASSERT_EQ(rig.seats("west").version, 0);
  EXPECT_THAT(rig.obstacle("west"), HasSubstr("2 of 6 nodes are away"));
  rig.hosts().start("west-3");
  ASSERT_OK(rig.await_protection_without("west-0"));
  rig.machine("west-3").power_cut();
  EXPECT_OK(rig.await_protection_without("west-3"));
}

TEST(Healing, ANewLeaderRestartsNoClock) {
  Rig rig(with([](auto& shape) {
    shape.west_nodes = 5;
    shape.rebuild_after = 20s;
  }));
  ASSERT_OK(rig.start());
  rig.machine("west-1").power_cut();
  for (int changes = 0; changes < 5; ++changes) {
    rig.run_for(5s);
    const std::string leader = rig.fresh_status("west").leader;
    ASSERT_FALSE(leader.empty());
    rig.world().etcd("west").faults().unreachable_from = {leader};
  }
  rig.world().etcd("west").faults() = {};
  EXPECT_OK(rig.await("an order", [&] { return rig.seats("west").version != 0; }, 10s));
}

TEST(Healing, ANodeThatReturnsWhileTheJoinerIsFilledKeepsItsCopy) {
  for (const std::string site : {"east", "west"}) {
    Rig rig;
    ASSERT_OK(rig.start());
    rig.machine(site + "-1").power_cut();
    ASSERT_OK(rig.await_joiner(site));
    const std::string joiner = rig.seats(site).extra;
    rig.slow_down({joiner}, 2s);
    rig.hosts().start(site + "-1");
    ASSERT_OK(rig.await("the end", [&] { return rig.seats(site).extra.empty(); }));
    EXPECT_THAT(rig.copies(site), ElementsAre(site + "-0", site + "-1"));
    rig.slow_down({joiner}, {});
    EXPECT_OK(rig.catch_up());
  }
}

TEST(Healing, AJoinerThatIsLostIsReplaced) {
  Rig rig(with([](auto& shape) { shape.west_nodes = 5; }));
  ASSERT_OK(rig.start());
  rig.machine("west-1").power_cut();
  ASSERT_OK(rig.await_joiner("west"));
  const std::string joiner = rig.seats("west").extra;
  rig.machine(joiner).power_cut();
  ASSERT_OK(rig.await_protection_without("west-1"));
  EXPECT_THAT(rig.copies("west"), Not(Contains(joiner)));
}

TEST(Healing, ARebuildEndsOnEveryNodeThoughEtcdForgetsItAndAReloadForbidsMore) {
  Rig rig;
  ASSERT_OK(rig.start());
  const auto before = rig.world().etcd("west").snapshot();
  rig.machine("west-1").power_cut();
  ASSERT_OK(rig.await_joiner("west"));
  rig.run_for(50ms);
  rig.world().etcd("west").roll_back(before);
  config::Config file = rig.config();
  file.failover.rebuild_after.reset();
  ASSERT_OK(rig.reload(file));
  ASSERT_OK(rig.await_protection_without("west-1"));
  rig.hosts().start("west-1");
  EXPECT_OK(rig.await("its deletion", [&] { return !rig.has_files("west-1"); }));
}

TEST(Healing, TheJoinerHasRoomAndAnotherRackAndTakesAWholeDatabase) {
  config::Config config = simulator::config_of(with([](auto& shape) {
    shape.west_nodes = 6;
    shape.shards = 2;
    shape.is_split = true;
  }));
  config.shards.at("s1").home = config.shards.at("s0").home;
  for (auto& [name, node] : config.nodes) {
    if (node.site == "west") node.rack = name < "west-3" ? "a" : "b";
  }
  HandoverRig rig(1, config);
  ASSERT_OK(rig.start());
  rig.run_for(2s);
  ASSERT_THAT(config.copies_of(config.shards.at("s0"), "west"), ElementsAre("west-0", "west-3"));
  fake::Disk& disk = rig.machine("west-4").disk();
  disk.faults().capacity = disk.bytes_used() + 4 * kMiB;
  rig.machine("west-3").power_cut();
  ASSERT_OK(rig.await(
      "protection", [&] { return check_protected_without(rig, "west-3").has_value(); }, 60s));
  for (const auto& [name, shard] : rig.config().shards) {
    EXPECT_THAT(rig.config().copies_of(shard, "west"), ElementsAre("west-0", "west-5"));
  }
}

// The rebuild names a third voter, and the move then brings the shard into that voter's rack.
TEST(Healing, AShardOutlastsItsRackAfterARebuildAndAMove) {
  Rig rig(with([](auto& shape) {
    shape.east_nodes = 6;
    shape.has_racks = true;
  }));
  ASSERT_OK(rig.start());
  rig.machine("east-2").power_cut();
  ASSERT_OK(rig.await_protection_without("east-2"));
  rig.hosts().start("east-2");
  rig.run_for(3s);
  const std::string voter = rig.seats("east").third;
  ASSERT_THAT(voter, testing::AnyOf("east-4", "east-5"));
  const std::string beside = voter == "east-4" ? "east-5" : "east-4";

  config::Config moved = rig.config();
  moved.shards.at("s0").seats.at("east").members = {"east-0", beside};
  EXPECT_THAT(group::peers_of(moved, moved.shards.at("s0"), beside), Not(Contains(voter)));
  wire::SiteRecord record;
  *record.mutable_epoch() = rig.oracle().epoch();
  ASSERT_EQ(status::rack_risks_of(moved, record, "east").size(), 1);

  admin::Desk desk = rig.desk();
  auto plan = plan_move(desk, "east", {.names = {"s0"}, .to = beside});
  ASSERT_OK(plan);
  ASSERT_OK(carry_out(desk, *plan,
                      {[](const auto&) {}, [](const auto&, const auto&) { return Status{}; }}));
  ASSERT_OK(rig.await("a voter in the third rack", [&] {
    return rig.seats("east").third != voter &&
           status::rack_risks_of(rig.config(), record, "east").empty();
  }));
  rig.run_for(3s);
  for (const std::string& node : {voter, beside}) rig.machine(node).power_cut();
  EXPECT_OK(rig.await_serving("east-0"));
  EXPECT_OK(rig.read_back("east"));
}

TEST(Healing, ADrainedNodeTakesNoCopyUntilThatIsUndone) {
  Rig rig(with([](auto& shape) { shape.west_nodes = 3; }));
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.mark("west-2", true));
  admin::Desk desk = rig.desk();
  EXPECT_THAT(plan_move(desk, "west", {.names = {"s0"}, .to = "west-2"}).error().message,
              HasSubstr("west-2 is drained"));
  rig.machine("west-1").power_cut();
  rig.run_for(10s);
  EXPECT_THAT(rig.obstacle("west"), HasSubstr("no other node that answers"));
  ASSERT_OK(rig.mark("west-2", false));
  EXPECT_OK(rig.await_protection_without("west-1"));
}

TEST(Healing, AReloadGivesADrainedNodeNoCopyAndItsRemovalEndsTheMark) {
  Rig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.mark("west-3", true));
  rig.run_for(3s);
  config::Config file = rig.config();
  simulator::add_shard(file, kHealing, "s1").home = {{"east", "east-0"}, {"west", "west-3"}};
  admin::Desk desk(rig.console("east").env(), file, simulator::await_in(rig.world()), [](auto&) {});
  const Status refused = rig.hosts().reload(desk, file, {});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("west-3 is drained"));
  file.shards.at("s1").home["west"] = "west-2";
  ASSERT_OK(rig.reload(file));
  EXPECT_THAT(rig.copies("west", "s1"), ElementsAre("west-2", "west-0"));
  EXPECT_OK(rig.catch_up());

  rig.hosts().retire("west-3");
  rig.hosts().stop("west-3");
  rig.run_for(8s);
  file.nodes.erase("west-3");
  ASSERT_OK(rig.reload(file));
  rig.run_for(3s);
  EXPECT_TRUE(rig.book("west-0").all().marks().empty());
}

}  // namespace
}  // namespace tidemark::node
