// A rollback dies between the two hosts of its database, so that one volume serves.
#include <gmock/gmock.h>

#include "restore/tests/damaged.h"

namespace tidemark::restore {
namespace {

using testing::HasSubstr;

// The power of east-2 fails before it has stored an order that east-1 obeys.
Status die_between_hosts(Damaged& rig, const std::function<bool()>& is_on_the_way,
                         const std::string& to = "good") {
  auto errand = rig.begin_for(10min, to);
  if (!rig.cluster().world().run_until(std::cref(is_on_the_way)))
    return fail("no such order was given");
  rig.cluster().machine("east-2").power_cut();
  rig.run_for(10ms);
  errand.reset();
  rig.hosts().start("east-2");
  rig.run_for(15s);
  return {};
}

bool is_held(Damaged& rig) {
  return rig.hosts().node("east-1")->status({}).shards(0).half_restored_volumes_size() > 0;
}

Status finish_only_s1(Damaged& rig, const std::string& to = "good") {
  auto has_pulled = [&] { return rig.meter.progress.moved_bytes > 0 && rig.meter.running == 0; };
  TRY(die_between_hosts(rig, has_pulled, to));
  return rig.open("s1.log") && !rig.open("s2.data") ? Status{} : fail("it is not split");
}

// keep-what-a-split-rollback-served
TEST(SplitRollback, TheNextUndoHasTheWritesToTheFinishedVolume) {
  for (const bool undoes : {false, true}) {
    Damaged rig(1);
    ASSERT_OK(rig.prepare());
    ASSERT_OK(finish_only_s1(rig));
    ASSERT_OK(rig.write("s1.log", 0, 4 * kKiB));
    Contents wanted = rig.good;
    wanted["s1.log"] = rig.Rig::read("s1.log").value();

    ASSERT_OK(rig.run(undoes ? rig.last_plan.undo.at("split") : "good"));
    EXPECT_TRUE(rig.read("east") == (undoes ? rig.damaged : rig.good));
    ASSERT_OK(rig.run(rig.last_plan.undo.at("split")));
    EXPECT_TRUE(rig.read("east") == wanted);
  }
}

TEST(SplitRollback, TheNextUndoHasTheWritesToTheVolumeThatHadNotBegun) {
  Damaged rig(2);
  ASSERT_OK(rig.prepare());
  ASSERT_OK(die_between_hosts(rig, [&] { return is_held(rig); }));
  ASSERT_FALSE(rig.open("s1.log"));
  rig.stop_engines = [&] { return rig.write("s2.data", 0, 4 * kKiB); };
  ASSERT_THAT(refusal_of(rig.run("good")), HasSubstr("has taken writes since the plan"));
  rig.stop_engines = [] { return Status{}; };
  rig.run_for(100ms);
  Contents wanted = rig.damaged;
  wanted["s2.data"] = rig.Rig::read("s2.data").value();

  ASSERT_OK(rig.run("good"));
  EXPECT_TRUE(rig.read("east") == rig.good);
  ASSERT_OK(rig.run(rig.last_plan.undo.at("split")));
  EXPECT_TRUE(rig.read("east") == wanted);
}

// Or else engines that start on its word are cut off by a halt that is still on its way.
TEST(SplitRollback, SaysThatNothingWasChangedOnlyOnceEachHostHasAnsweredItsHalt) {
  Damaged rig(1);
  ASSERT_OK(rig.prepare());
  bool has_woken = false;
  rig.stop_engines = [&] {
    rig.cluster().network().reset("east-2");
    rig.run_for(500ms);
    rig.cluster().machine("east-1").pause();
    rig.cluster().world().after(500ms, [&] {
      rig.cluster().machine("east-1").resume();
      has_woken = true;
    });
    return Status{};
  };
  ASSERT_THAT(refusal_of(rig.run("good")), HasSubstr("nothing was changed: s2 on east-2"));
  EXPECT_TRUE(has_woken);
}

TEST(SplitRollback, WithNoWriteSinceItIsUndoneAtOnce) {
  Damaged rig(3);
  ASSERT_OK(rig.prepare());
  ASSERT_OK(finish_only_s1(rig));
  ASSERT_OK(rig.run(rig.last_plan.undo.at("split")));
  EXPECT_TRUE(rig.read("east") == rig.damaged);
}

TEST(SplitRollback, IsFinishedThoughItsTargetHasExpiredOnTheFinishedShard) {
  Damaged rig(4);
  ASSERT_OK(rig.prepare(/*keep=*/40s));
  ASSERT_OK(finish_only_s1(rig));
  rig.run_for(60s);
  ASSERT_OK(rig.run("good"));
  EXPECT_TRUE(rig.read("east") == rig.good);
}

// Seven days are too long to simulate, so the rollback goes to an undo with a shorter life.
TEST(SplitRollback, AnUndoExpiresOnlyOnceNoShardNeedsIt) {
  const std::string undo = "rollback-brief-undo";
  Damaged rig(4);
  ASSERT_OK(rig.prepare());
  rig.run_for(2s);
  admin::Desk desk = rig.cluster().desk();
  inspect::SiteSnapshots site(desk.env(), desk.config(), "west");
  ASSERT_OK(desk.await<Result<history::SnapshotStatus>>([&](const auto& done) {
    site.create({.name = undo, .databases = {"split"}, .keep = 30s}, done);
  }));
  auto find = [&] {
    return desk.await<history::SnapshotList>([&](const auto& done) { site.list(done); }).find(undo);
  };
  for (const char* volume : kVolumes) ASSERT_OK(rig.write(volume, 0, 48 * kKiB));
  ASSERT_OK(finish_only_s1(rig, undo));
  rig.run_for(30s);
  EXPECT_OK(find().value().check_readable(desk.config()));
  ASSERT_OK(rig.run(undo));
  rig.run_for(15s);
  EXPECT_FALSE(find());
}

}  // namespace
}  // namespace tidemark::restore
