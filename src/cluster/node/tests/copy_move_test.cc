// Copies that move to any node of their site, and the faults that may meet each stage.
#include "admin/move.h"
#include "group/roster_book.h"
#include "inspect/site_snapshots.h"
#include "node/tests/handover_rig.h"
#include "simulator/errand.h"
#include "simulator/held_copy.h"
#include "status/move_progress.h"
#include "wire/warrant.h"

namespace tidemark::node {
namespace {

using group::Roster;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

constexpr simulator::Shape kRoomy{
    .east_nodes = 4, .west_nodes = 4, .shards = 1, .source_copies = 2, .move_after = 1s};

// s0 is on east-0 and east-1, and on west-0 and west-1. east-2 is its third voter.
class Rig : public HandoverRig {
 public:
  explicit Rig(std::uint64_t seed = 1, const simulator::Shape& shape = kRoomy)
      : HandoverRig(seed, shape) {}

  using Planner = std::function<Result<admin::MovePlan>(admin::Desk&)>;
  // The command is killed if it outlasts `until`.
  Status run(
      const std::string& site, const Planner& planner,
      const std::function<bool()>& until = [] { return false; }) {
    hosts().follow_rosters();
    const config::Config held = config();
    Status outcome;
    std::string last_step;
    const simulator::Errand errand(world(), [&](simulator::Errand& own) {
      admin::Desk desk(
          console(site).env(), held, [&own](const auto& begin) { own.await(begin); },
          [](const std::string&) {});
      auto plan = planner(desk);
      outcome = !plan ? std::unexpected(plan.error())
                      : carry_out(desk, *plan,
                                  {[&](const std::string& step) { last_step = step; },
                                   [](auto&...) { return Status{}; }});
    });
    const Status ended = await("the command", [&] { return errand.is_done() || until(); }, 90s);
    if (!ended) return fail("{}\n{}", ended.error().message, last_step);
    hosts().follow_rosters();
    return outcome;
  }
  Status move(const admin::MoveWish& wish, const std::string& site) {
    return run(site, [&](admin::Desk& desk) { return plan_move(desk, site, wish); });
  }
  Status move_copy(const std::string& from, const std::string& to) {
    return move({.names = {"s0"}, .to = to, .from = from}, machine(to).site());
  }
  Status drain(const std::string& site, const std::set<std::string>& nodes) {
    return run(site, [&](admin::Desk& desk) { return plan_drain(desk, site, nodes); });
  }
  // The command is killed as soon as the nodes have its order.
  Status order_copy(const std::string& from, const std::string& to) {
    const std::string site = machine(to).site();
    const admin::MoveWish wish{.names = {"s0"}, .to = to, .from = from};
    return run(
        site, [&](admin::Desk& desk) { return plan_move(desk, site, wish); },
        [&] { return seats(site).extra == to; });
  }

  config::Seats seats(const std::string& site) {
    hosts().follow_rosters();
    return config::seats_of(config().shards.at("s0"), site);
  }
  std::vector<std::string> copies(const std::string& site, const std::string& shard = "s0") {
    return config().copies_of(config().shards.at(shard), site);
  }
  Status await_the_end(const std::string& site) {
    return await("the move to end", [&] { return seats(site).extra.empty(); }, 60s);
  }
  std::string waits_for(const std::string& site) {
    fresh_status(site);
    const auto moves = moves_in(config(), site, console(site).answers());
    return moves.empty() ? "" : moves.front().waits_for;
  }
  bool has_files(const std::string& node) {
    return std::ranges::any_of(machine(node).disk().files(),
                               [](const std::string& path) { return path.contains("/s0"); });
  }
  Status await_deletion(const std::string& node) {
    return await(node + " to delete its copy", [&] { return !has_files(node); });
  }
  std::string why_it_stays(const std::string& node) {
    const auto strays = hosts().node(node)->status({}).stray_copies();
    return strays.contains("s0") ? strays.at("s0") : "";
  }
  admin::proto::History history_on(const std::string& node) {
    const admin::proto::NodeStatus status = hosts().node(node)->status({});
    return (status.shards().empty() ? status.second_copies(0) : status.shards(0)).history();
  }
  // `act` runs once the site's etcd has that stage.
  void at_stage(const std::string& site, Roster::Stage stage, Nanos delay,
                std::function<void()> act) {
    world().etcd(site).on_write([=, this](const std::string& key, const env::Entry& entry) mutable {
      if (act && key == group::kRostersKey &&
          group::unpack_rosters(entry.value).all(0).stage() == stage) {
        world().after(delay, std::exchange(act, {}));
      }
    });
  }
  Status settle() {
    TRY(catch_up(60s));
    return await_local_copies();
  }
};

TEST(CopyMove, AShardGoesToAnyNodeAndItsOldLocalCopyIsDeleted) {
  for (const std::string to : {"east-2", "east-3"}) {
    Rig rig;
    ASSERT_OK(rig.start());
    ASSERT_OK(rig.move({.names = {"s0"}, .to = to}, "east"));
    EXPECT_TRUE(rig.serves(to));
    EXPECT_THAT(rig.copies("east"), ElementsAre("east-0", to));
    EXPECT_EQ(rig.key().owner().number(), 1);
    EXPECT_OK(rig.await_deletion("east-1"));
    EXPECT_OK(rig.settle());
  }
}

TEST(CopyMove, TheShardCouldBeHandedOverThroughout) {
  Rig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.order_copy("east-1", "east-3"));
  while (!rig.seats("east").extra.empty()) {
    ASSERT_EQ(rig.prospect().problem(), "");
    ASSERT_EQ(rig.key().state(), mirror::ShardKey::MIRRORED);
    rig.run_for(1ms);
  }
}

TEST(CopyMove, AStandbyKeepsTwoCopiesOfTheCommittedCutThroughout) {
  for (const std::string from : {"west-0", "west-1"}) {
    Rig rig;
    ASSERT_OK(rig.start());
    ASSERT_OK(rig.order_copy(from, "west-3"));
    const simulator::Part& part = rig.hosts().parts().at("s0");
    while (rig.has_files(from)) {
      const wire::CutName cut = rig.oracle().name_of_cut(rig.oracle().committed_cut());
      auto holds_it = [&](const std::string& node) {
        return read_held_cut(rig.machine(node).disk(), simulator::folder_of("s0"), part, cut)
            .has_value();
      };
      ASSERT_GE(std::ranges::count_if(rig.config().nodes_of("west"), holds_it), 2);
      rig.run_for(5ms);
    }
    EXPECT_OK(rig.settle());
    EXPECT_OK(rig.promote("west"));
  }
}

TEST(CopyMove, SnapshotsAndPointsGoAlongInBothSites) {
  simulator::Shape shape = kRoomy;
  shape.history_window = 10min;
  Rig rig(1, shape);
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  {
    inspect::SiteSnapshots snapshots(rig.console("west").env(), rig.config(), "west");
    ASSERT_OK(rig.desk().await<Result<history::SnapshotStatus>>(
        [&](const auto& done) { snapshots.create({.name = "kept", .lock = 1h}, done); }));
  }
  rig.run_for(3s);
  const Nanos reach{rig.history_on("west-0").reach_ns()};
  ASSERT_GT(reach, 5s);
  ASSERT_OK(rig.drain("west", {"west-0", "west-1"}));
  for (const char* node : {"west-2", "west-3"}) {
    ASSERT_EQ(rig.history_on(node).snapshots_size(), 1);
    EXPECT_TRUE(rig.history_on(node).snapshots(0).is_locked());
    EXPECT_GE(Nanos{rig.history_on(node).reach_ns()}, reach);
  }
  for (const char* node : {"west-0", "west-1"}) ASSERT_OK(rig.await_deletion(node));

  ASSERT_OK(rig.switch_over("west"));
  rig.oracle().expect_handover(true);
  ASSERT_OK(rig.await_movable());
  ASSERT_OK(rig.drain("west", {"west-2", "west-3"}));
  for (const char* node : {"west-0", "west-1"}) EXPECT_EQ(rig.history_on(node).snapshots_size(), 1);
  for (const char* node : {"west-2", "west-3"}) ASSERT_OK(rig.await_deletion(node));
  EXPECT_OK(rig.settle());
}

TEST(CopyMove, ASnapshotWhoseVolumesWereAllRemovedHoldsNothingUp) {
  Rig rig;
  ASSERT_OK(rig.start());
  auto reload = [&](const config::Config& file) -> Status {
    rig.edit(file);
    admin::Desk desk = rig.desk();
    TRY(rig.hosts().reload(desk));
    return rig.settle();
  };
  const config::Config without = rig.config();
  config::Config with = without;
  with.shards.at("s0").volumes.push_back({"spare.data", 128 * kKiB, "spare"});
  ASSERT_OK(reload(with));
  rig.run_for(3s);
  {
    inspect::SiteSnapshots snapshots(rig.console("west").env(), rig.config(), "west");
    ASSERT_OK(rig.desk().await<Result<history::SnapshotStatus>>([&](const auto& done) {
      snapshots.create({.name = "kept", .databases = {"spare"}}, done);
    }));
  }
  rig.traffic().client("east", "spare.data").stay_away();
  rig.run_for(1s);
  ASSERT_OK(reload(without));
  EXPECT_OK(rig.move_copy("west-0", "west-3"));
}

TEST(CopyMove, AnOwnerThatIsLostAtAnyMomentOfTheSwitchIsSucceeded) {
  for (const Nanos delay : {0us, 300us, 1000us, 3000us, 10'000us, 100'000us}) {
    SCOPED_TRACE(delay.count());
    Rig rig;
    ASSERT_OK(rig.start());
    rig.at_stage("east", Roster::SWITCHED, delay, [&] { rig.machine("east-0").power_cut(); });
    ASSERT_OK(rig.order_copy("east-1", "east-3"));
    ASSERT_OK(rig.await("an heir", [&] { return rig.serves("east-1") || rig.serves("east-3"); }));
    const std::string heir = rig.serves("east-1") ? "east-1" : "east-3";
    rig.hosts().start("east-0");
    ASSERT_OK(rig.await_the_end("east"));
    EXPECT_THAT(rig.copies("east"), ElementsAre("east-0", heir));
    EXPECT_OK(rig.settle());
  }
}

TEST(CopyMove, AHandoverWhileTheJoinerIsFilledUndoesTheMove) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.machine("east-3").timing().disk = 100ms;
  ASSERT_OK(rig.order_copy("east-1", "east-3"));
  ASSERT_OK(rig.order());
  ASSERT_OK(rig.await_serving("east-1"));
  ASSERT_OK(rig.await_the_end("east"));
  EXPECT_THAT(rig.copies("east"), ElementsAre("east-0", "east-1"));
  rig.machine("east-3").timing().disk = {};
  rig.run_for(2s);
  EXPECT_OK(rig.await_deletion("east-3"));
  EXPECT_OK(rig.settle());
}

TEST(CopyMove, APromotionAtAnyMomentOfTheSwitchLeavesTheShardServed) {
  for (const Roster::Stage stage : {Roster::SWITCHED, Roster::DONE}) {
    for (const Nanos delay : {0ms, 100ms, 190ms}) {
      Rig rig;
      ASSERT_OK(rig.start());
      const Roster::Stage before = stage == Roster::DONE ? Roster::SWITCHED : Roster::FILLING;
      bool has_begun = false;
      rig.at_stage("west", before, delay, [&] {
        cut_power(rig, "east");
        rig.console("west").begin_promotion();
        has_begun = true;
      });
      ASSERT_OK(rig.order_copy("west-0", "west-3"));
      ASSERT_OK(rig.await("the promotion", [&] { return has_begun; }));
      ASSERT_OK(rig.await_command("west"));
      ASSERT_OK(rig.read_back("west"));
      rig.hosts().start_the_dead();
      rig.run_for(3s);
      ASSERT_OK(rig.rejoin("east"));
      EXPECT_OK(rig.await_the_end("west"));
      EXPECT_OK(rig.settle());
    }
  }
}

TEST(CopyMove, OneThatAPromotionHoldsUpHindersNoHandoverBeforeTheRejoin) {
  for (const Roster::Stage stage : {Roster::FILLING, Roster::SWITCHED}) {
    SCOPED_TRACE(stage);
    Rig rig;
    ASSERT_OK(rig.start());
    ASSERT_OK(rig.catch_up());
    bool has_begun = false;
    rig.at_stage("west", stage, 0ms, [&] {
      cut_power(rig, "east");
      rig.console("west").begin_promotion();
      has_begun = true;
    });
    ASSERT_OK(rig.order_copy("west-1", "west-3"));
    ASSERT_OK(rig.await("the promotion", [&] { return has_begun; }));
    ASSERT_OK(rig.await_command("west"));
    ASSERT_OK(rig.await_movable());
    ASSERT_EQ(rig.waits_for("west"), "the other site has yet to rejoin");
    EXPECT_EQ(rig.drain("west", {"west-0"}).error().message,
              "no copy moves until site east has rejoined");
    rig.machine("west-0").kill();
    ASSERT_OK(rig.await_serving(stage == Roster::FILLING ? "west-1" : "west-3", "s0", 6s));
    rig.hosts().start_the_dead();
    rig.run_for(3s);
    ASSERT_OK(rig.rejoin("east"));
    EXPECT_OK(rig.await_the_end("west"));
    EXPECT_OK(rig.settle());
  }
}

TEST(CopyMove, ALeaverThatAPromotionChoseAsTheMoveEndedComesBack) {
  Rig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.catch_up());
  cut_power(rig, "east");
  rig.run_for(2s);
  ASSERT_OK(rig.move_copy("west-0", "west-3"));
  rig.run_for(20s);
  ASSERT_TRUE(rig.has_files("west-0"));
  EXPECT_EQ(rig.why_it_stays("west-0"), "no cut is being committed");

  wire::Epoch epoch;
  epoch.set_number(2);
  epoch.set_source_site("west");
  *epoch.mutable_parent_cut() = rig.oracle().name_of_cut(rig.oracle().committed_cut());
  (*epoch.mutable_owners())["s0"] = "west-0";
  ASSERT_OK(wire::add_warrant(rig.console("west").env().network, epoch));
  admin::proto::Request order;
  *order.mutable_enter() = epoch;
  ASSERT_OK(rig.desk().order("west", order));
  EXPECT_OK(rig.await_serving("west-0"));
  EXPECT_THAT(rig.seats("west").members, ElementsAre("west-0", "west-1"));
}

TEST(CopyMove, AnOldHomeThatMissedItsMoveDoesNotServeAfterAPromotion) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.network().isolate("west-0");
  ASSERT_OK(rig.move_copy("west-0", "west-3"));
  cut_power(rig, "east");
  rig.network().heal_all();
  rig.console("west").begin_promotion();
  for (const Nanos end = rig.world().now() + 10s; rig.world().now() < end; rig.run_for(5ms)) {
    ASSERT_FALSE(rig.serves("west-0"));
  }
  EXPECT_OK(rig.read_back("west"));
}

TEST(CopyMove, TheStandbyAdmitsAnHeirThatJoinedInAnOutage) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.network().partition("east", "west");
  ASSERT_OK(rig.drain("east", {"east-0", "east-1"}));
  EXPECT_THAT(rig.copies("east"), UnorderedElementsAre("east-2", "east-3"));
  rig.network().heal_all();
  EXPECT_OK(rig.settle());
}

TEST(CopyMove, ADeadHostsCopiesAreMadeAnewAndItKeepsWhatOnlyItMayHave) {
  Rig rig;
  ASSERT_OK(rig.start());
  for (const char* node : {"east-0", "west-0"}) rig.machine(node).power_cut();
  ASSERT_OK(rig.await_serving("east-1"));
  ASSERT_OK(rig.drain("east", {"east-0"}));
  ASSERT_OK(rig.drain("west", {"west-0"}));
  rig.hosts().start_the_dead();
  EXPECT_OK(rig.await_deletion("west-0"));
  EXPECT_OK(rig.await("east-0 to let go", [&] {
    return !rig.has_files("east-0") || rig.why_it_stays("east-0").contains("Delete");
  }));
  EXPECT_OK(rig.settle());
}

TEST(CopyMove, AShardsOnlyGoodCopyLeavesOnlyOnceAnotherHasItAll) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.machine("west-0").kill();
  rig.run_for(5s);
  ASSERT_OK(rig.move_copy("west-1", "west-3"));
  rig.run_for(15s);
  EXPECT_TRUE(rig.has_files("west-1"));
  rig.machine("west-1").kill();
  const std::uint64_t cut = rig.oracle().committed_cut();
  EXPECT_OK(rig.await("commits", [&] { return rig.oracle().committed_cut() > cut + 10; }));
  EXPECT_OK(rig.promote("west"));
  EXPECT_OK(rig.read_back("west"));
}

TEST(CopyMove, AnOldCopyStaysWhileAMemberIsAwayOrItHasSalvage) {
  Rig rig;
  ASSERT_OK(rig.start());
  fake::Disk& disk = rig.machine("west-1").disk();
  const std::string salvage = simulator::folder_of("s0") + "/salvage";
  ASSERT_OK(disk.make_folders(salvage + "/epoch-1"));
  ASSERT_OK(rig.move_copy("west-1", "west-2"));
  rig.run_for(15s);
  EXPECT_THAT(rig.why_it_stays("west-1"), HasSubstr("salvage has files"));
  rig.machine("west-2").kill();
  ASSERT_OK(disk.remove(salvage));
  rig.run_for(15s);
  EXPECT_EQ(rig.why_it_stays("west-1"), "west-2 does not answer");
  rig.hosts().start("west-2");
  EXPECT_OK(rig.await_deletion("west-1"));
}

TEST(CopyMove, OneThatStandsStillSaysWhyAndCanBeCancelled) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.at_stage("west", Roster::FILLING, 5ms, [&] { rig.machine("west-3").kill(); });
  ASSERT_OK(rig.order_copy("west-1", "west-3"));
  rig.run_for(20s);
  EXPECT_EQ(rig.waits_for("west"), "west-3 does not answer");
  EXPECT_THAT(rig.move_copy("west-1", "west-2").error().message, HasSubstr("--cancel"));
  ASSERT_OK(rig.move({.names = {"s0"}, .cancels = true}, "west"));
  ASSERT_OK(rig.move_copy("west-1", "west-2"));
  rig.hosts().start("west-3");
  rig.run_for(3s);
  EXPECT_OK(rig.await_deletion("west-3"));
  EXPECT_OK(rig.settle());
}

TEST(CopyMove, OneToADiskWithNoRoomIsUndone) {
  for (const std::string site : {"east", "west"}) {
    Rig rig;
    ASSERT_OK(rig.start());
    fake::Disk& disk = rig.machine(site + "-3").disk();
    disk.faults().capacity = disk.bytes_used() + 2 * kMiB;
    const Status moved = rig.move_copy(site + "-1", site + "-3");
    ASSERT_FALSE(moved);
    EXPECT_THAT(moved.error().message, HasSubstr("has no room"));
    EXPECT_OK(rig.await_deletion(site + "-3")) << rig.why_it_stays(site + "-3");
    EXPECT_OK(rig.settle());
  }
}

TEST(CopyMove, NoNodeTakesARosterThatNoOperatorHasSigned) {
  Rig rig;
  ASSERT_OK(rig.start());
  group::Rosters forged;
  Roster& roster = *forged.add_all() =
      group::next_roster(rig.config(), rig.config().shards.at("s0"), "east");
  roster.set_leaver("east-1");
  roster.set_joiner("east-3");
  ASSERT_OK(group::add_warrant(rig.machine("east-3").env().network, roster));
  rig.hosts().host("east-0")->keeper().rosters().learn(forged);
  rig.run_for(3s);
  EXPECT_EQ(rig.seats("east").version, 0);
}

TEST(CopyMove, AHostThatDiesWithinAReloadOfRacksIsHandedOver) {
  Rig rig(1, kOneToMove);
  ASSERT_OK(rig.start());
  config::Config file = rig.config();
  for (const char* node : {"east-0", "east-1"}) file.nodes.at(node).rack = "a";
  file.nodes.at("east-2").rack = "b";
  rig.edit(file);
  bool has_died = false;
  rig.etcd().on_write([&](const std::string& key, const auto&) {
    if (key != group::kKey || std::exchange(has_died, true)) return;
    rig.world().after(0ns, [&] { rig.machine("east-0").power_cut(); });
  });
  admin::Desk desk = rig.desk();
  std::ignore = rig.hosts().reload(desk);
  ASSERT_TRUE(has_died);
  EXPECT_OK(rig.await_serving("east-1"));
}

TEST(CopyMove, ASwitchoverBesideAReloadOfRacksLeavesEveryShardServed) {
  for (const Nanos delay : {50ms, 80ms, 120ms}) {
    Rig rig(1, {.west_nodes = 4, .source_copies = 2});
    ASSERT_OK(rig.start());
    config::Config file = rig.config();
    for (auto& [name, node] : file.nodes) {
      node.rack = name.ends_with('0') || name.ends_with('1') ? "a" : name.substr(5);
    }
    rig.edit(file);
    rig.world().after(delay, [&] { rig.console("west").begin_switchover(); });
    admin::Desk desk = rig.desk();
    std::ignore = rig.hosts().reload(desk);
    std::ignore = rig.await_command("west");
    rig.run_for(15s);
    EXPECT_TRUE(rig.fresh_status(rig.source()).is_serving);
  }
}

TEST(CopyMove, SixHostsAreReplacedByThreeInBothSites) {
  Rig rig(
      1,
      {.east_nodes = 6, .west_nodes = 6, .shards = 6, .source_copies = 2, .history_window = 10min});
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  {
    inspect::SiteSnapshots snapshots(rig.console("west").env(), rig.config(), "west");
    ASSERT_OK(rig.desk().await<Result<history::SnapshotStatus>>(
        [&](const auto& done) { snapshots.create({.name = "kept"}, done); }));
  }
  const Nanos first_point = rig.world().now() - Nanos{rig.history_on("west-0").reach_ns()};
  config::Config file = rig.config();
  const config::Config old = file;
  for (const auto& [site, unused] : old.sites) {
    for (const char* name : {"-a", "-b", "-c"}) simulator::add_node(file, site, site + name);
  }
  rig.edit(file);
  admin::Desk adding = rig.desk();
  ASSERT_OK(rig.hosts().reload(adding, {}));  // It needs no --yes.
  for (const auto& [name, node] : file.nodes) rig.hosts().install(name, true);
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  for (const auto& [site, unused] : old.sites) {
    const std::vector<std::string> nodes = old.nodes_of(site);
    ASSERT_OK(rig.drain(site, {nodes.begin(), nodes.end()}));
  }
  for (const char* node : {"east-a", "east-b", "east-c"}) {
    EXPECT_EQ(rig.hosts().node(node)->status({}).shards_size(), 2);
  }

  file = rig.config();
  for (auto& [name, shard] : file.shards) {
    for (auto& [site, home] : shard.home) home = rig.copies(site, name).front();
  }
  for (const auto& [name, node] : old.nodes) {
    rig.hosts().retire(name);
    rig.hosts().stop(name);
    file.nodes.erase(name);
  }
  rig.run_for(8s);
  const config::Config drained = rig.config();
  rig.edit(file);
  admin::Desk removing = rig.desk();
  ASSERT_OK(rig.hosts().reload(removing));
  for (const auto& [name, shard] : drained.shards) {
    for (const char* site : {"east", "west"}) {
      EXPECT_EQ(rig.copies(site, name), drained.copies_of(shard, site));
    }
  }
  EXPECT_OK(rig.settle());
  for (const char* node : {"west-a", "west-b", "west-c"}) {
    const admin::proto::NodeStatus status = rig.hosts().node(node)->status({});
    for (const admin::proto::ShardStatus& copy : status.shards()) {
      EXPECT_EQ(copy.history().snapshots_size(), 1);
      EXPECT_LE(rig.world().now() - Nanos{copy.history().reach_ns()},
                first_point + rig.config().history.interval);
    }
  }
  EXPECT_OK(rig.switch_over("west"));
}

}  // namespace
}  // namespace tidemark::node
