// A rollback meets another command, or a change that came after its point or its plan.
#include <gmock/gmock.h>

#include "inspect/site_drill.h"
#include "restore/tests/damaged.h"
#include "simulator/way_back.h"

namespace tidemark::restore {
namespace {

using testing::HasSubstr;

void keep_points(config::Config& config) {
  config.history.window = 100s;
  config.history.interval = 200ms;
}

std::set<std::uint64_t> cuts_of(Damaged& rig, const std::string& site) {
  admin::Desk desk = rig.cluster().desk();
  inspect::SiteDrill drill(desk.env(), desk.config(), site);
  std::set<std::uint64_t> cuts;
  for (const auto status =
           desk.await<inspect::DrillStatus>([&](const auto& done) { drill.inspect(done); });
       const auto& point : status.points) {
    cuts.insert(point.cut().number());
  }
  return cuts;
}

Status add_index(Damaged& rig, const std::string& shard, std::uint64_t size = 256 * kKiB) {
  return rig.reload([&](config::Config& file) {
    file.shards.at(shard).volumes.push_back({shard + ".index", size, "split"});
  });
}

Status promote_without_the_database(Damaged& rig) {
  rig.cluster().oracle().expect_handover(true);
  admin::Desk desk = rig.cluster().desk();
  std::optional<admin::Promotion> promotion;
  TRY(desk.await<Result<wire::Epoch>>([&](const auto& done) {
    promotion.emplace(rig.cluster().console("west").env(), desk.config(),
                      admin::PromotionOptions{.site = "west", .lacking_volumes = {"s1.log"}},
                      admin::Promotion::Events{[](const auto&) { return true; }, done});
  }));
  rig.run_for(2s);
  return rig.read("west") ? fail("it is served") : Status{};
}

Status halt_all(Damaged& rig, SourceLine& line) {
  proto::Request request;
  request.mutable_halt()->set_epoch(1);
  const auto told = rig.cluster().desk().await<Result<proto::Reply>>(
      [&](const auto& done) { line.ask({}, {}, done); });
  *request.mutable_halt()->mutable_volumes() = told.value().standing().layout().volumes();
  return rig.order(line, request);
}

// Both would use the front end, which is gone by then.
TEST(RollbackOverlap, ANodeThatStopsTakesNoFurtherOrderOfItsCommand) {
  Damaged rig(15);
  ASSERT_OK(rig.prepare());
  ASSERT_OK(rig.leave_half_done());
  SourceLine line(rig.cluster().console("east").env(), "s2", "east-2");
  ASSERT_OK(halt_all(rig, line));
  rig.cluster().world().etcd("east").faults().unreachable_from = {"east-2"};
  rig.hosts().node("east-2")->shut_down([] {});
  proto::Request request;
  request.mutable_carry()->add_volumes("s2.data");
  EXPECT_THAT(refusal_of(rig.order(line, request)), HasSubstr("has changed"));
  request.mutable_abandon()->add_volumes("s2.data");
  EXPECT_THAT(refusal_of(rig.order(line, request)), HasSubstr("has changed"));
}

TEST(RollbackOverlap, WhatWasWrittenToAGrownPartCountsAndNeedsRoom) {
  Damaged rig(1);
  ASSERT_OK(rig.prepare());
  ASSERT_OK(rig.reload([](auto& file) { file.shards.at("s2").volumes.at(1).size = 3 * kMiB; }));
  for (std::uint64_t at = kMiB; at < 3 * kMiB; at += 128 * kKiB) {
    ASSERT_OK(rig.write("s2.data", at, 128 * kKiB));
  }
  rig.run_for(20s);
  rig.leave_room(3 * kMiB);
  EXPECT_THAT(refusal_of(rig.run("good")), HasSubstr("can spare"));

  rig.leave_room(kGiB);
  ASSERT_OK(rig.run("good"));
  EXPECT_NEAR(rig.last_plan.parts.at(1).differing_bytes, 2 * kMiB + 248 * kKiB, 64 * kKiB);
  EXPECT_GE(rig.meter.progress.moved_bytes, 2 * kMiB);
}

// halt-only-what-was-planned
TEST(RollbackOverlap, APlanDoesNotOutliveTheRollbackThatItTookForInterrupted) {
  Damaged rig(2);
  ASSERT_OK(rig.prepare());
  ASSERT_OK(rig.leave_half_done());
  Contents written;
  bool is_overtaken = false;
  rig.stop_engines = [&]() -> Status {
    if (std::exchange(is_overtaken, true)) return {};
    TRY(rig.run("good"));
    TRY(rig.write("s1.log", 0, 4 * kKiB));
    written = rig.read("east").value();
    return {};
  };
  EXPECT_THAT(refusal_of(rig.run("good")), HasSubstr("nothing was changed"));
  rig.run_for(100ms);
  EXPECT_TRUE(rig.read("east").value() == written);
}

TEST(RollbackOverlap, ACutThatBothSitesHaveIsRefused) {
  Damaged rig(3, 448 * kKiB, [](config::Config& config) {
    config.history.window = 20s;
    config.history.interval = 50ms;
  });
  ASSERT_OK(rig.prepare());
  rig.run_for(3s);
  rig.cluster().console("west").begin_switchover();
  ASSERT_OK(rig.await("the switchover", [&] { return !rig.cluster().console("west").is_busy(); }));
  rig.run_for(3s);
  std::vector<std::uint64_t> shared;
  std::ranges::set_intersection(cuts_of(rig, "east"), cuts_of(rig, "west"),
                                std::back_inserter(shared));
  ASSERT_FALSE(shared.empty());
  EXPECT_THAT(refusal_of(rig.run(inspect::CutNumber{shared.back()})),
              HasSubstr("give its time instead"));
}

TEST(RollbackOverlap, AnAgeThatIsGivenAgainNamesThePointThatWasBegun) {
  Damaged rig(4, 448 * kKiB, keep_points);
  ASSERT_OK(rig.prepare());
  rig.run_for(3s);
  const Contents wanted = rig.damaged;
  for (const char* volume : kVolumes) ASSERT_OK(rig.write(volume, 8 * kKiB, 48 * kKiB));
  rig.run_for(1s);
  auto ago = [&](Nanos age) {
    rig.age = age;
    return inspect::PointName{rig.cluster().desk().env().clock.wall() - age};
  };
  rig.run_for(12s);
  ASSERT_OK(rig.leave_half_done(ago(14s)));
  EXPECT_THAT(refusal_of(rig.run(ago(15s))), HasSubstr("finishes it"));
  ASSERT_OK(rig.run(ago(14s)));
  EXPECT_TRUE(rig.read("east").value() == wanted);
}

TEST(RollbackOverlap, AnAgeIsRefusedAfterARunThatDiedBeforeItBegan) {
  Damaged rig(12, 448 * kKiB, keep_points);
  ASSERT_OK(rig.prepare());
  rig.run_for(2s);
  rig.age = 1s;
  auto ago = [&] { return inspect::PointName{rig.cluster().desk().env().clock.wall() - 1s}; };
  bool has_planned = false;
  rig.stop_engines = [&] {
    has_planned = true;
    rig.cluster().network().partition("east", "west");
    return Status{};
  };
  auto errand = rig.begin_for(10min, ago());
  ASSERT_OK(rig.await("its plan", [&] { return has_planned; }));
  errand.reset();
  rig.stop_engines = [] { return Status{}; };
  rig.cluster().network().heal_all();
  rig.run_for(5s);
  const std::string target = rig.last_plan.target.about.name();
  ASSERT_THAT(refusal_of(rig.run(ago())), HasSubstr("--to " + target));
  rig.age.reset();
  EXPECT_OK(rig.run(target));
}

TEST(RollbackOverlap, AnotherHostIsRestoredBesideIt) {
  for (const bool is_running : {true, false}) {
    Damaged rig(5, 4 * kMiB);
    ASSERT_OK(rig.prepare());
    std::unique_ptr<simulator::Errand> errand;
    Contents wanted = rig.good;
    if (is_running) {
      for (std::uint64_t at = 0; at < 4 * kMiB; at += 256 * kKiB) {
        ASSERT_OK(rig.write("s2.data", at, 128 * kKiB));
      }
      // Unlike "good", which is mostly holes, the undo has data that takes time to send.
      wanted = rig.read("east").value();
      ASSERT_OK(rig.run("good"));
      rig.rate = 64 * kKiB;
      errand = rig.begin_for(10min, rig.last_plan.undo.at("split"));
      ASSERT_OK(rig.await("its pull", [&] { return rig.meter.running > 0; }));
    } else {
      ASSERT_OK(rig.leave_half_done());
    }
    rig.lose_disk("east-0");
    ASSERT_OK(rig.restore(/*yes=*/false));
    EXPECT_OK(rig.open("s0.data"));
    if (is_running) {
      ASSERT_FALSE(errand->is_done());
      rig.meter.rate = 0;
      ASSERT_OK(rig.await("its end", [&] { return errand->is_done(); }));
    } else {
      ASSERT_OK(rig.run("good"));
    }
    EXPECT_TRUE(rig.read("east") == wanted);
  }
}

TEST(RollbackOverlap, ARestoreTakesBackAnotherDatabaseOfItsShard) {
  Damaged rig(5, 4 * kMiB, [](config::Config& config) {
    config.mirrors = config::Mirrors::kOff;
    config.shards.at("s2").volumes.at(0).database = "s0";
  });
  ASSERT_OK(rig.prepare());
  for (std::uint64_t at = 0; at < 4 * kMiB; at += 256 * kKiB) {
    ASSERT_OK(rig.write("s2.data", at, 128 * kKiB));
  }
  const Contents wanted = rig.read("east").value();
  ASSERT_OK(rig.run("good"));
  rig.rate = 64 * kKiB;
  const auto errand = rig.begin_for(10min, rig.last_plan.undo.at("split"));
  ASSERT_OK(rig.await("its pull", [&] { return rig.meter.running > 0; }));
  const Bytes log = rig.Rig::read("s2.log").value();
  rig.lose_disk("east-0");
  ASSERT_OK(rig.write("s2.log", 0, 4 * kKiB));
  ASSERT_OK(rig.restore(/*yes=*/true));
  EXPECT_TRUE(rig.Rig::read("s2.log") == log);
  ASSERT_FALSE(errand->is_done());
  rig.meter.rate = 0;
  ASSERT_OK(rig.await("its end", [&] { return errand->is_done(); }));
  EXPECT_OK(rig.last_outcome);
  EXPECT_TRUE(rig.read("east") == wanted);
  EXPECT_OK(rig.await_equal_sites());
}

TEST(RollbackOverlap, AVolumeThatIsAddedMidwayKeepsItsWritesAndBarsNeitherEnd) {
  for (const bool undoes : {false, true}) {
    const std::string shard = undoes ? "s0" : "s2";
    Damaged rig(6);
    ASSERT_OK(rig.prepare());
    ASSERT_OK(rig.leave_half_done());
    ASSERT_OK(add_index(rig, shard));
    ASSERT_OK(rig.write(shard + ".index", 0, 4 * kKiB));
    const Bytes index = rig.Rig::read(shard + ".index").value();
    ASSERT_OK(rig.run(undoes ? rig.last_plan.undo.at("split") : "good"));
    EXPECT_TRUE(rig.read("east") == (undoes ? rig.damaged : rig.good));
    EXPECT_TRUE(rig.Rig::read(shard + ".index") == index);
  }
}

TEST(RollbackOverlap, AVolumeThatIsNewerThanTheSnapshotGoesBackToBlank) {
  for (const std::string shard : {"s2", "s0"}) {  // The target has nothing of the second.
    Damaged rig(7);
    ASSERT_OK(rig.prepare());
    ASSERT_OK(rig.run("good"));
    const std::string target = rig.last_plan.undo.at("split");
    ASSERT_OK(add_index(rig, shard));
    ASSERT_OK(rig.write(shard + ".index", 0, 4 * kKiB));
    const Bytes index = rig.Rig::read(shard + ".index").value();
    ASSERT_OK(rig.run(target));
    EXPECT_TRUE(rig.read("east") == rig.damaged);
    EXPECT_TRUE(rig.Rig::read(shard + ".index") == Bytes(index.size(), '\0'));
    ASSERT_OK(rig.run(rig.last_plan.undo.at("split")));
    EXPECT_TRUE(rig.Rig::read(shard + ".index") == index);
  }
}

TEST(RollbackOverlap, ARefusalLeavesAVolumeInItsFirstCopyWorking) {
  Damaged rig(8);
  ASSERT_OK(rig.prepare());
  const simulator::Part added{"s2.index", "s2", {{"s2.index", 8 * kMiB, "split"}}};
  Bytes noise(8 * kMiB, '\0');  // What compresses would cross at once.
  for (char& byte : noise) byte = static_cast<char>(rig.random().next());
  rig.cluster().prefill("east-2", added, noise);
  rig.cluster().network().between_sites().bytes_per_second = kMiB;
  ASSERT_OK(add_index(rig, "s2", 8 * kMiB));
  auto is_protected = [&] {
    return rig.cluster().desk().look("east").coverage.unprotected_volumes.empty();
  };
  ASSERT_FALSE(is_protected());
  {
    SourceLine line(rig.cluster().console("east").env(), "s2", "east-2");
    ASSERT_OK(halt_all(rig, line));
  }
  rig.run_for(100ms);
  ASSERT_OK(rig.write("s2.index", 0, 4 * kKiB));
  EXPECT_OK(rig.await("its first copy", is_protected));
}

// an-attach-has-a-position
TEST(RollbackOverlap, AnAttachDoesNotOvertakeTheRepairOfAWithheldDatabase) {
  Damaged rig(9);
  ASSERT_OK(rig.prepare());
  rig.run_for(1s);
  ASSERT_OK(promote_without_the_database(rig));
  admin::Desk desk = rig.cluster().desk();
  simulator::Console& console = rig.cluster().console("east");
  console.begin_rejoin();
  rig.run_for(10s);
  // After the plan, whose questions would wait behind the backlog until that had crossed.
  rig.stop_engines = [&] {
    rig.cluster().network().between_sites().bytes_per_second = 20 * kKiB;
    Bytes backlog(256 * kKiB, '\0');
    std::ranges::generate(backlog, [&] { return static_cast<char>(rig.random().next()); });
    const auto other = rig.hosts().node(desk.look("west").node_of_shard.at("s1"))->open("s1.data");
    return desk.await<Status>(
        [&](const auto& done) { other.value()->write(0, backlog, false, done); });
  };
  ASSERT_OK(rig.run("good"));
  ASSERT_OK(rig.attach());
  rig.run_for(3s);
  EXPECT_THAT(desk.look("east").coverage.unprotected_volumes, testing::ElementsAreArray(kVolumes));

  for (const auto& node : {"west-0", "west-1"}) rig.cluster().machine(node).kill();
  console.begin_promotion();
  ASSERT_OK(rig.await("the promotion", [&] { return !console.is_busy(); }));
  ASSERT_OK(console.outcome());
  EXPECT_FALSE(rig.read("east").has_value());
}

TEST(RollbackOverlap, AnEarlierPointCanBeDrilledWhileItIsHalfDone) {
  Damaged rig(10, 448 * kKiB, keep_points);
  ASSERT_OK(rig.prepare());
  rig.run_for(2s);
  admin::Desk desk = rig.cluster().desk();
  const Nanos moment = desk.env().clock.wall() - 500ms;
  ASSERT_OK(rig.leave_half_done());
  inspect::SiteDrill drill(rig.cluster().console("west").env(), desk.config(), "west");
  const auto started = desk.await<Result<inspect::DrillStatus>>(
      [&](const auto& done) { drill.start(moment, done); });
  ASSERT_OK(started);
  const auto shown = rig.Rig::read(
      rig.hosts().node(started->node_of.at("s2"))->open(started->export_name("s2", "s2.data")));
  EXPECT_TRUE(shown == rig.damaged.at("s2.data"));
}

TEST(RollbackOverlap, NoRejoinCarriesADatabaseBackOverIt) {
  Damaged rig(11);
  ASSERT_OK(rig.prepare());
  rig.run_for(1s);
  ASSERT_OK(promote_without_the_database(rig));
  admin::Desk desk = rig.cluster().desk();
  auto to_carry = [&] {
    return rejoin::volumes_to_carry_back(desk.config(), desk.ask("east"), desk.ask("west"), {});
  };
  ASSERT_THAT(to_carry().value(), testing::ElementsAreArray(kVolumes));
  ASSERT_OK(rig.run("good"));
  const auto refused = to_carry();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("Run `tidemark attach`"));
  ASSERT_OK(rig.attach());
  EXPECT_THAT(to_carry().value(), testing::IsEmpty());
}

TEST(RollbackOverlap, APromotedSiteNeedsNoRejoinAndItsUndoOutlastsOne) {
  Damaged rig(16);
  ASSERT_OK(rig.prepare());
  rig.run_for(1s);
  rig.cluster().oracle().expect_handover(true);
  ASSERT_OK(rig.promote("west"));
  rig.run_for(2s);
  ASSERT_OK(rig.run("good"));
  const std::string undo = rig.last_plan.undo.at("split");
  EXPECT_TRUE(rig.read("west") == rig.good);
  ASSERT_OK(rig.run(undo));
  EXPECT_TRUE(rig.read("west") == rig.damaged);
  ASSERT_OK(rig.run("good"));

  rig.cluster().console("east").begin_rejoin();
  rig.run_for(15s);
  ASSERT_OK(rig.run(undo));
  EXPECT_TRUE(rig.read("west") == rig.damaged);
}

TEST(RollbackOverlap, ASealFromBeforeAFailoverDoesNotHoldItUp) {
  Damaged rig(18, 448 * kKiB, [](config::Config& config) {
    config.mirrors = config::Mirrors::kOff;
    config.source_copies = 2;
  });
  simulator::Cluster& cluster = rig.cluster();
  ASSERT_OK(cluster.start());
  ASSERT_OK(cluster.catch_up());
  for (const auto& node : cluster.config().nodes_of("east"))
    rig.hosts().node(node)->shut_down([] {});
  rig.run_for(1s);
  for (const auto& node : cluster.config().nodes_of("east")) cluster.machine(node).kill();
  ASSERT_OK(cluster.promote("west"));
  rig.hosts().start_the_dead();
  rig.run_for(3s);
  ASSERT_OK(cluster.rejoin("east"));
  ASSERT_OK(cluster.catch_up());
  ASSERT_OK(cluster.switch_over("east"));
  ASSERT_OK(rig.damage());
  ASSERT_OK(rig.run("good"));
  EXPECT_TRUE(rig.read("east") == rig.good);
}

TEST(RollbackOverlap, AWithheldDatabaseIsNotRefusedForWantOfEtcd) {
  Damaged rig(17, 448 * kKiB,
              [](config::Config& config) { config.mirrors = config::Mirrors::kOff; });
  ASSERT_OK(rig.prepare());
  rig.run_for(1s);
  ASSERT_OK(promote_without_the_database(rig));
  rig.cluster().world().etcd("west").faults().down = true;
  ASSERT_OK(rig.run("good"));
  ASSERT_OK(rig.attach());
  EXPECT_TRUE(rig.read("west") == rig.good);
}

TEST(RollbackOverlap, AnAttachThatWasPlannedBeforeItIsRefused) {
  Damaged rig(13);
  ASSERT_OK(rig.prepare());
  rig.run_for(1s);
  ASSERT_OK(promote_without_the_database(rig));
  admin::Desk desk = rig.cluster().desk();
  auto stall = [&](const auto&) { ASSERT_OK(rig.run("good")); };
  EXPECT_THAT(refusal_of(admin::attach(desk, "west", {"split"}, true, false, {}, stall)),
              HasSubstr("has changed since"));
  EXPECT_FALSE(rig.read("west").has_value());
  EXPECT_OK(rig.attach());
}

TEST(RollbackOverlap, APointOfAWithheldMixStaysUnusableAfterTheAttach) {
  Damaged rig(14, 448 * kKiB, keep_points);
  ASSERT_OK(rig.prepare());
  ASSERT_OK(rig.leave_half_done());
  rig.cluster().oracle().expect_handover(true);
  ASSERT_OK(rig.promote("west"));
  rig.run_for(2s);
  rig.cluster().console("east").begin_rejoin();
  rig.run_for(15s);
  const Nanos mixed = rig.cluster().desk().env().clock.wall() - 1s;
  ASSERT_OK(rig.run("good"));
  ASSERT_OK(rig.attach());
  rig.run_for(3s);
  EXPECT_THAT(refusal_of(rig.run(inspect::PointName{mixed})), HasSubstr("not protected then"));
}

// The withheld database of a promoted site, whose old source is gone.
class WithheldRollback : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.prepare());
    rig.run_for(1s);
    ASSERT_OK(promote_without_the_database(rig));
  }

  fake::Disk& disk_of(const std::string& shard) {
    return rig.cluster().machine(rig.cluster().desk().look("west").node_of_shard.at(shard)).disk();
  }
  // The target, with what was set aside laid over it.
  Bytes undone(const std::string& volume) {
    const std::string shard = volume.substr(0, 2);
    const std::string salvage = simulator::folder_of(shard) + "/salvage/";
    const auto folders = disk_of(shard).list(salvage.substr(0, salvage.size() - 1));
    if (!folders || folders->size() != 1) return "";
    return simulator::with_changes(disk_of(shard), salvage + folders->front(),
                                   rig.hosts().parts().at(volume == "s1.log" ? "s1" : volume),
                                   rig.good.at(volume));
  }

  Damaged rig{9};
};

// set-aside-what-has-no-undo
TEST_F(WithheldRollback, SetsAsideWhatItOverwrites) {
  ASSERT_OK(rig.run("good"));
  ASSERT_TRUE(rig.last_plan.undo.empty());
  rig.restart("west");
  for (const char* volume : kVolumes) EXPECT_TRUE(undone(volume) == rig.damaged.at(volume));
  ASSERT_OK(rig.attach());
  EXPECT_TRUE(rig.read("west") == rig.good);
}

TEST_F(WithheldRollback, StopsShortOfAFullDiskAndGoesOnOnceThereIsRoom) {
  fake::Disk& disk = disk_of("s2");
  const std::uint64_t capacity = disk.faults().capacity;
  rig.stop_engines = [&] {
    disk.faults().capacity = disk.bytes_used() + kSpareBytes + 128 * kKiB;
    return Status{};
  };
  EXPECT_THAT(refusal_of(rig.run("good")), HasSubstr("no room to set aside"));
  rig.stop_engines = [] { return Status{}; };
  disk.faults().capacity = capacity;
  rig.restart("west");
  ASSERT_OK(rig.run("good"));
  for (const char* volume : kVolumes) EXPECT_TRUE(undone(volume) == rig.damaged.at(volume));
}

}  // namespace
}  // namespace tidemark::restore
