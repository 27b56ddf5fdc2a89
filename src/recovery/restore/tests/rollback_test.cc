#include "restore/rollback.h"

#include <gmock/gmock.h>

#include "inspect/site_drill.h"
#include "restore/rollback_room.h"
#include "restore/tests/damaged.h"
#include "undo/protocol.h"

namespace tidemark::restore {
namespace {

using testing::HasSubstr;

TEST(Rollback, MovesWhatDiffersAndLeavesTheOtherDatabases) {
  Damaged rig(1, 16 * kMiB);
  ASSERT_OK(rig.prepare());
  for (std::uint64_t at = 0; at < 16 * kMiB; at += 256 * kKiB) {
    ASSERT_OK(rig.write("s2.data", at, 128 * kKiB));
  }
  ASSERT_OK(rig.write("s1.data", 0, 4 * kKiB));
  ASSERT_OK(rig.await_equal_sites());
  Contents expected = rig.good;
  expected.merge(rig.served().value());
  fake::Network& network = rig.cluster().network();
  const auto eastwards = network.bytes_sent("west", "east");
  const auto westwards = network.bytes_sent("east", "west");

  ASSERT_OK(rig.run("good"));
  const std::uint64_t differing =
      rig.last_plan.parts.at(0).differing_bytes + rig.last_plan.parts.at(1).differing_bytes;
  EXPECT_NEAR(differing, 8 * kMiB, 256 * kKiB);
  EXPECT_LE(network.bytes_sent("west", "east") - eastwards, differing * 6 / 5);
  EXPECT_LE(network.bytes_sent("east", "west") - westwards, differing * 6 / 5);
  EXPECT_TRUE(rig.served().value() == expected);
  EXPECT_OK(rig.await_equal_sites());
}

// A block decays in each standby copy, and a write then makes each save what it has there.
void let_each_copy_save_a_bad_block(Damaged& rig, std::uint64_t apart) {
  ASSERT_OK(rig.prepare());
  ASSERT_OK(rig.write("s2.data", 64 * kKiB, 64 * kKiB));
  ASSERT_OK(rig.await_equal_sites());
  rig.good = rig.read("east").value();
  admin::Desk desk = rig.cluster().desk();
  inspect::SiteSnapshots snapshots(desk.env(), desk.config(), "west");
  ASSERT_OK(desk.await<Result<history::SnapshotStatus>>(
      [&](const auto& done) { snapshots.create({.name = "sound"}, done); }));
  const config::Config& config = rig.cluster().config();
  std::uint64_t offset = 72 * kKiB;
  for (const std::string& node : config.copies_of(config.shards.at("s2"), "west")) {
    const auto file = rig.cluster().machine(node).disk().open(
        simulator::folder_of("s2") + "/volumes/s2.data", env::OpenMode::kExisting);
    ASSERT_OK(file);
    ASSERT_OK((*file)->write(offset, "rot"));
    offset += apart;
  }
  ASSERT_OK(rig.write("s2.data", 64 * kKiB, 64 * kKiB));
  rig.run_for(5s);
}

TEST(Rollback, TakesEachBlockFromTheCopyThatHasIt) {
  Damaged rig(1);
  ASSERT_NO_FATAL_FAILURE(let_each_copy_save_a_bad_block(rig, 32 * kKiB));
  ASSERT_OK(rig.run("sound"));
  EXPECT_TRUE(rig.read("east").value() == rig.good);
  EXPECT_OK(rig.await_equal_sites());
}

TEST(Rollback, ChangesNothingIfNoCopyHasABlock) {
  Damaged rig(1);
  ASSERT_NO_FATAL_FAILURE(let_each_copy_save_a_bad_block(rig, 0));
  const Contents before = rig.read("east").value();
  EXPECT_THAT(refusal_of(rig.run("sound")), HasSubstr("marked as lost"));
  EXPECT_TRUE(rig.read("east").value() == before);
}

TEST(Rollback, ItsUndoHasTheLastWriteAndOldConnectionsEnd) {
  Damaged rig(2);
  ASSERT_OK(rig.prepare());
  const auto old = rig.open("s1.log").value();
  const auto other = rig.open("s1.data").value();
  rig.stop_engines = [&]() -> Status {
    TRY(rig.write("s1.log", 0, 4 * kKiB));
    rig.damaged = rig.read("east").value();
    return {};
  };
  ASSERT_OK(rig.run("good"));
  auto flush = [&](nbd::Export& volume) {
    return rig.cluster().desk().await<Status>([&](const auto& done) { volume.flush(done); });
  };
  EXPECT_FALSE(flush(*old));
  EXPECT_OK(flush(*other));
  rig.stop_engines = [] { return Status{}; };
  ASSERT_OK(rig.run(std::string(rig.last_plan.undo.at("split"))));
  EXPECT_TRUE(rig.read("east").value() == rig.damaged);
}

TEST(Rollback, ChangesNothingIfTheLastWritesCannotBeKept) {
  Damaged rig(3);
  ASSERT_OK(rig.prepare());
  rig.stop_engines = [&]() -> Status {
    rig.cluster().network().partition("east", "west");
    TRY(rig.write("s1.log", 0, 4 * kKiB));
    rig.damaged = rig.read("east").value();
    return {};
  };
  EXPECT_THAT(rig.run("good").error().message,
              HasSubstr("nothing was changed: site west does not"));
  rig.run_for(100ms);
  EXPECT_TRUE(rig.read("east").value() == rig.damaged);
}

TEST(Rollback, NoPointHasOneVolumeRolledBackBeforeTheOtherHasBegun) {
  Damaged rig(4, 448 * kKiB, [](config::Config& config) {
    config.history.window = 100s;
    config.history.interval = 200ms;
  });
  ASSERT_OK(rig.prepare());
  rig.stop_engines = [&] {
    rig.cluster().network().own_route("east-2").delay = {600ms, 601ms};
    return Status{};
  };
  ASSERT_OK(rig.run("good"));
  rig.run_for(1s);

  admin::Desk desk = rig.cluster().desk();
  inspect::SiteDrill drill(desk.env(), desk.config(), "west");
  std::set<Contents> shown;
  for (const auto status =
           desk.await<inspect::DrillStatus>([&](const auto& done) { drill.inspect(done); });
       const auto& point : status.points) {
    const std::uint64_t cut = point.cut().number();
    if (cut < rig.last_plan.target.about.point().cut().number()) continue;
    inspect::SiteSnapshots snapshots(desk.env(), desk.config(), "west");
    const auto made = desk.await<Result<history::SnapshotStatus>>([&](const auto& done) {
      snapshots.create({std::to_string(cut), {"split"}, inspect::CutNumber{cut}}, done);
    });
    if (!made) continue;
    Contents contents;
    for (const std::string name : kVolumes) {
      const auto volume = rig.hosts()
                              .node(made->nodes_of.at(name.substr(0, 2)).front())
                              ->open(undo::snapshot_export_name(made->about, name))
                              .value();
      contents[name] = desk.await<Result<Bytes>>(
                               [&](const auto& done) { volume->read(0, volume->size(), done); })
                           .value();
    }
    shown.insert(contents);
  }
  EXPECT_TRUE(shown == std::set({rig.good, rig.damaged}));
}

TEST(Rollback, ALocalCopyThatMissedItsBeginningServesNoMix) {
  for (const bool reaches_etcd : {true, false}) {
    Damaged rig(5, 4 * kMiB, [](config::Config& config) {
      config.source_copies = 2;
      config.failover.move_after = 5s;
    });
    ASSERT_OK(rig.prepare());
    for (std::uint64_t at = 0; at < 4 * kMiB; at += 256 * kKiB) {
      ASSERT_OK(rig.write("s2.data", at, 128 * kKiB));
    }
    rig.run_for(2s);
    const Bytes damaged = rig.read("east")->at("s2.data");
    rig.stop_engines = [&] {
      rig.hosts().stop("east-3");
      rig.run_for(3s);
      if (!reaches_etcd) rig.cluster().world().etcd("east").faults().unreachable_from = {"east-2"};
      return Status{};
    };
    rig.rate = 256 * kKiB;
    auto errand = rig.begin_for(10min);
    auto has_moved_some = [&] { return rig.meter.progress.moved_bytes > 64 * kKiB; };
    EXPECT_EQ(rig.cluster().world().run_until(has_moved_some, 15s), reaches_etcd);
    rig.cluster().machine("east-2").kill();
    errand.reset();
    rig.hosts().start("east-3");
    rig.run_for(12s);
    if (const auto volume = rig.hosts().node("east-3")->open("s2.data")) {
      EXPECT_TRUE(damaged == rig.cluster()
                                 .desk()
                                 .await<Result<Bytes>>(
                                     [&](const auto& done) { (*volume)->read(0, 4 * kMiB, done); })
                                 .value());
    }

    rig.cluster().world().etcd("east").faults() = {};
    rig.hosts().start("east-2");
    rig.run_for(10s);
    rig.rate = 0;
    rig.stop_engines = [] { return Status{}; };
    ASSERT_OK(rig.run("good"));
    EXPECT_TRUE(rig.read("east").value() == rig.good);
  }
}

// keep-the-snapshots-of-half-a-rollback
TEST(Rollback, ItsSnapshotsCanNeitherBeDeletedNorExpireUntilItEnds) {
  Damaged rig(6);
  ASSERT_OK(rig.prepare(20s));
  ASSERT_OK(rig.leave_half_done());
  const std::string undo = rig.last_plan.undo.at("split");
  rig.restart("west");
  rig.run_for(30s);
  EXPECT_THAT(refusal_of(rig.remove("good")), HasSubstr("a rollback is using"));
  EXPECT_THAT(refusal_of(rig.remove(undo)), HasSubstr("a rollback is using"));

  ASSERT_OK(rig.run("good"));
  EXPECT_TRUE(rig.read("east").value() == rig.good);
  rig.run_for(3s);
  EXPECT_THAT(refusal_of(rig.remove("good")), HasSubstr("its --keep has passed"));
  EXPECT_OK(rig.remove(undo));
}

// attach-no-half-rollback
TEST(Rollback, APromotedHalfIsAttachedOnlyOnceItIsFinishedOrUndone) {
  for (const bool undoes : {false, true}) {
    Damaged rig(7);
    ASSERT_OK(rig.prepare());
    ASSERT_OK(rig.leave_half_done());
    const std::string to = undoes ? rig.last_plan.undo.at("split") : "good";
    ASSERT_OK(rig.promote("west"));
    rig.restart("west");
    ASSERT_THAT(refusal_of(rig.attach()), HasSubstr("--to " + to));
    EXPECT_THAT(refusal_of(rig.remove(to)), HasSubstr("a rollback is using"));
    EXPECT_FALSE(rig.read("west"));

    ASSERT_OK(rig.run(to));
    EXPECT_TRUE(rig.last_plan.undo.contains("split"));
    ASSERT_OK(rig.attach());
    EXPECT_TRUE(rig.read("west").value() == (undoes ? rig.damaged : rig.good));
  }
}

TEST(Rollback, APointFromBeforeItCanStillBeDrilledAndPromoted) {
  Damaged rig(12, 448 * kKiB, [](config::Config& config) {
    config.history.window = 100s;
    config.history.interval = 200ms;
  });
  ASSERT_OK(rig.prepare());
  rig.run_for(2s);
  admin::Desk desk = rig.cluster().desk();
  const Nanos moment = desk.env().clock.wall() - 500ms;
  ASSERT_OK(rig.run("good"));
  rig.run_for(1s);

  inspect::SiteDrill drill(rig.cluster().console("west").env(), desk.config(), "west");
  const auto started = desk.await<Result<inspect::DrillStatus>>(
      [&](const auto& done) { drill.start(moment, done); });
  ASSERT_OK(started);
  const auto shown = rig.Rig::read(
      rig.hosts().node(started->node_of.at("s2"))->open(started->export_name("s2", "s2.data")));
  ASSERT_OK(shown);
  EXPECT_TRUE(*shown == rig.damaged.at("s2.data"));
  EXPECT_THAT(desk.look("west").coverage.lacking_at(desk.config(), started->point.cut().number()),
              testing::IsEmpty());
}

// an-attach-has-a-position
TEST(Rollback, ASecondPromotionThatLacksItsEndServesNoMix) {
  Damaged rig(8);
  ASSERT_OK(rig.prepare());
  ASSERT_OK(rig.leave_half_done());
  ASSERT_OK(rig.promote("west"));
  rig.cluster().console("east").begin_rejoin();
  rig.run_for(20s);
  rig.cluster().world().etcd("east").faults().down = true;
  ASSERT_OK(rig.run("good"));
  ASSERT_OK(rig.attach());
  rig.run_for(1s);

  simulator::Console& console = rig.cluster().console("east");
  for (const auto& node : {"west-0", "west-1"}) rig.cluster().machine(node).kill();
  console.begin_promotion(/*without_etcd=*/true);
  ASSERT_OK(rig.await("the promotion", [&] { return !console.is_busy(); }));
  ASSERT_OK(console.outcome());
  std::ignore = rig.attach();
  EXPECT_TRUE(rig.read("east").value_or(rig.good) == rig.good);
}

TEST(Rollback, AHalfIsNotAttachedUnaskedAfterARestore) {
  for (const bool loses_disks : {false, true}) {
    Damaged rig(9);
    ASSERT_OK(rig.prepare());
    ASSERT_OK(rig.leave_half_done());
    if (loses_disks) {
      for (const auto& node : {"east-1", "east-2"}) rig.lose_disk(node);
      rig.run_for(10s);
    }
    ASSERT_OK(rig.restore(true));
    rig.run_for(5s);
    ASSERT_FALSE(rig.read("east"));
    ASSERT_THAT(refusal_of(rig.attach()), HasSubstr("is half rolled back"));
    if (loses_disks) {
      ASSERT_OK(rig.run("good"));
    }
    ASSERT_OK(rig.attach(/*takes_a_mix=*/!loses_disks));
    EXPECT_EQ(rig.read("east").value() == rig.good, loses_disks);
    rig.run_for(3s);
    EXPECT_OK(rig.remove("good"));
  }
}

// reserve-room-after-the-halt
TEST(Rollback, IsRefusedIfWhatWasWrittenSinceItsPlanLeavesNoRoom) {
  Damaged rig(10, 2 * kMiB);
  ASSERT_OK(rig.prepare());
  rig.stop_engines = [&]() -> Status {
    for (std::uint64_t at = 0; at < 2 * kMiB; at += 128 * kKiB) {
      TRY(rig.write("s2.data", at, 128 * kKiB));
    }
    rig.run_for(20s);
    rig.leave_room(3 * kMiB);
    rig.damaged = rig.read("east").value();
    return {};
  };
  EXPECT_THAT(refusal_of(rig.run("good")),
              testing::ContainsRegex("nothing was changed.*west-1.*can spare"));
  rig.run_for(100ms);
  EXPECT_TRUE(rig.read("east").value() == rig.damaged);
}

TEST(Rollback, RoomIsPromisedToOneAtATime) {
  Damaged rig(11);
  ASSERT_OK(rig.prepare());
  rig.run_for(20s);
  rig.leave_room(8 * kMiB + 128 * kKiB);
  admin::Desk desk = rig.cluster().desk();
  std::optional<RollbackRoom> other(std::in_place, desk, "s0");
  ASSERT_OK(other->reserve({.node = "east-0", .differing_bytes = 4 * kMiB}));
  EXPECT_THAT(refusal_of(rig.run("good")), HasSubstr("can spare"));
  other.reset();
  EXPECT_OK(rig.run("good"));
}

class RollbackSeeds : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeded, RollbackSeeds, testing::Range<std::uint64_t>(1, 9));

TEST_P(RollbackSeeds, ServesNoMixUnderFaultsAndCanBeUndone) {
  Damaged rig(GetParam());
  ASSERT_OK(rig.prepare());
  Contents expected = rig.good;
  expected.merge(rig.served().value());
  rig.rate = kMiB;
  for (int round = 0; rig.read("east").value_or(Contents{}) != rig.good; ++round) {
    ASSERT_LT(round, 12);
    const bool is_calm = round >= 4;
    const auto errand = rig.begin_for(is_calm ? 10min : rig.random().between(300ms, 3s));
    const Nanos fault_at = rig.cluster().world().now() + rig.random().between(0ms, 2s);
    for (bool has_struck = is_calm; !errand->is_done(); rig.run_for(20ms)) {
      const auto shown = rig.read("east");
      ASSERT_TRUE(!shown || *shown == rig.good || *shown == rig.damaged);
      if (rig.cluster().world().now() < fault_at || std::exchange(has_struck, true)) continue;
      const std::string node = rig.random().pick(rig.cluster().config().nodes).first;
      if (rig.random().chance(0.5)) rig.cluster().machine(node).power_cut();
      rig.hosts().start(node);
    }
    rig.run_for(3s);
  }
  ASSERT_OK(rig.await_equal_sites());
  EXPECT_TRUE(rig.served().value() == expected);
  ASSERT_OK(rig.run(std::string(rig.last_plan.undo.at("split"))));
  EXPECT_TRUE(rig.read("east").value() == rig.damaged);
}

// In half of the runs, one host has its data long before the other.
TEST_P(RollbackSeeds, APromotionServesNoMix) {
  Damaged rig(GetParam());
  ASSERT_OK(rig.prepare());
  rig.rate = GetParam() % 2 == 0 ? 4 * kMiB : 256 * kKiB;
  auto errand = rig.begin_for(10min);
  ASSERT_OK(rig.await("the halt", [&] { return !rig.open("s1.log"); }));
  rig.run_for(rig.random().between(0ms, 1500ms));
  rig.cluster().machine("east-2").kill();
  rig.run_for(rig.random().one_of<Nanos>({0s, 3s}));
  for (const auto& node : rig.cluster().config().nodes_of("east"))
    rig.cluster().machine(node).kill();
  errand.reset();
  rig.run_for(1s);

  simulator::Console& console = rig.cluster().console("west");
  console.begin_promotion();
  ASSERT_OK(rig.await("the promotion", [&] { return !console.is_busy(); }));
  ASSERT_OK(console.outcome());
  if (const auto shown = rig.read("west")) {
    EXPECT_TRUE(*shown == rig.good || *shown == rig.damaged);
    return;
  }
  ASSERT_OK(rig.run("good"));
  ASSERT_OK(rig.attach());
  EXPECT_TRUE(rig.read("west").value() == rig.good);
}

}  // namespace
}  // namespace tidemark::restore
