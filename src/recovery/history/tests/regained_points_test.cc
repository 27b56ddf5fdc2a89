// A site's two copies come to hold the same points, whatever one of them has missed or lost.
#include <gmock/gmock.h>

#include "history/tests/rig.h"

namespace tidemark::history {
namespace {

using testing::IsEmpty;
using testing::IsSupersetOf;

class RegainedPoints : public testing::TestWithParam<std::uint64_t> {
 protected:
  static config::Config some_config() {
    config::Config config = simulator::config_of({.east_nodes = 1, .shards = 1});
    config.history.window = 5min;
    config.history.interval = 1s;
    return config;
  }

  void SetUp() override {
    ASSERT_OK(rig.start());
    rig.run_for(6s);
  }

  std::vector<proto::Point> points_on(const std::string& node) {
    Line line(rig.env(), "s0", node);
    const auto answer =
        rig.wait_for<Result<Answer>>([&](auto done) { line.ask({}, {}, 5s, done); });
    if (!answer) return {};
    return {answer->reply.state().points().begin(), answer->reply.state().points().end()};
  }
  std::vector<std::uint64_t> cuts_on(const std::string& node) {
    std::vector<std::uint64_t> cuts;
    for (const proto::Point& point : points_on(node)) cuts.push_back(point.cut().number());
    return cuts;
  }
  std::uint64_t last_cut_of_the_first_epoch_on(const std::string& node) {
    std::uint64_t last = 0;
    for (const proto::Point& point : points_on(node)) {
      if (point.epoch() == 1) last = std::max(last, point.cut().number());
    }
    return last;
  }
  Status await_cuts_on(const std::string& node, const std::vector<std::uint64_t>& cuts) {
    for (int tries = 0; tries < 60; ++tries) {
      if (testing::Value(cuts_on(node), IsSupersetOf(cuts))) return {};
      rig.run_for(500ms);
    }
    return fail("{} still lacks a point", node);
  }
  // West-0 has points of its own on both sides of some that it has regained. Gives one of those.
  proto::Point regain_a_gap() {
    rig.machine("west-0").kill();
    rig.run_for(6s);
    const std::vector<proto::Point> missed = points_on("west-1");
    rig.hosts().start("west-0");
    EXPECT_OK(await_cuts_on("west-0", cuts_on("west-1")));
    return missed.end()[-2];
  }
  void restart(const std::string& node) {
    rig.run_for(1s);
    rig.machine(node).power_cut();
    rig.hosts().start(node);
    rig.run_for(3s);
  }
  std::vector<std::string> overlay_files() {
    std::vector<std::string> files = rig.machine("west-0").disk().files();
    std::erase_if(files, [](const std::string& path) { return !path.contains("/regained"); });
    return files;
  }

  Rig rig{GetParam(), some_config()};
};
INSTANTIATE_TEST_SUITE_P(Seeded, RegainedPoints, testing::Range<std::uint64_t>(1, 4));

TEST_P(RegainedPoints, OutlastTheReplacementOfBothDisksInTurn) {
  const std::vector<std::uint64_t> before = cuts_on("west-0");
  for (const char* node : {"west-1", "west-0"}) {
    rig.hosts().wipe(node);
    rig.hosts().start(node);
    ASSERT_OK(await_cuts_on(node, before));
  }
  rig.machine("west-1").kill();
  restart("west-0");
  EXPECT_THAT(cuts_on("west-0"), IsSupersetOf(before));
  EXPECT_OK(rig.check_every_point());
}

TEST_P(RegainedPoints, OutlastCrashesWhileTheyAreRegained) {
  const std::vector<std::uint64_t> before = cuts_on("west-1");
  rig.hosts().wipe("west-0");
  rig.hosts().start("west-0");
  for (int crashes = 0; crashes < 3; ++crashes) {
    const std::size_t files = overlay_files().size();
    rig.world().run_until([&] { return overlay_files().size() > files + 2; }, 10s);
    rig.crash(crashes == 1 ? "west-1" : "west-0");
  }
  ASSERT_OK(await_cuts_on("west-0", before));
  rig.machine("west-1").kill();
  EXPECT_OK(rig.check_every_point());
}

TEST_P(RegainedPoints, OneIsPromotedAndTheEarlierOnesStayRight) {
  ASSERT_OK(rig.create({"early"}));
  const proto::Point point = regain_a_gap();
  ASSERT_OK(rig.reserve(point));
  const auto drill = rig.start_drill(&point);
  ASSERT_OK(drill);
  ASSERT_OK(rig.check(*drill));
  rig.machine("east-0").kill();
  const auto epoch = rig.promote_at(point.cut());
  ASSERT_OK(epoch);
  ASSERT_EQ(epoch->owners().at("s0"), "west-0");
  rig.world().run_for(10s);
  std::vector<inspect::Finding> findings;
  EXPECT_TRUE(rig.verify({}, findings).has_finished);
  EXPECT_THAT(findings, IsEmpty());
  rig.machine("west-1").kill();
  restart("west-0");
  EXPECT_EQ(last_cut_of_the_first_epoch_on("west-0"), point.cut().number());
  EXPECT_OK(rig.check_snapshot("early"));
  EXPECT_OK(rig.check_every_point());
}

TEST_P(RegainedPoints, NoneThatAPromotionUndidComesBackFromACopyThatCouldNotGoBack) {
  ASSERT_OK(rig.create({"early"}));
  rig.machine("west-0").kill();
  rig.run_for(12s);
  const proto::Point point = points_on("west-1").end()[-2];
  rig.machine("west-1").kill();
  rig.hosts().start("west-0");
  rig.run_for(20s);
  ASSERT_OK(rig.create({"later"}));
  ASSERT_THAT(cuts_on("west-0"), testing::Not(testing::Contains(point.cut().number())));
  ASSERT_GT(cuts_on("west-0").back(), point.cut().number());
  rig.machine("west-0").kill();
  rig.hosts().start("west-1");
  rig.run_for(20s);
  ASSERT_OK(rig.reserve(point));
  rig.machine("east-0").kill();
  ASSERT_OK(rig.promote_at(point.cut()));
  rig.hosts().start("west-0");
  rig.world().run_for(15s);
  restart("west-0");
  for (const char* node : {"west-0", "west-1"}) {
    EXPECT_LE(last_cut_of_the_first_epoch_on(node), point.cut().number()) << node;
  }
  EXPECT_FALSE(rig.snapshots().find("later"));
  EXPECT_OK(rig.check_snapshot("early"));
}

TEST_P(RegainedPoints, APromotedSitesSecondCopyGetsThemToo) {
  rig.machine("east-0").kill();
  ASSERT_OK(rig.promote("west"));
  const std::vector<std::uint64_t> before = cuts_on("west-0");
  ASSERT_FALSE(before.empty());
  rig.hosts().wipe("west-1");
  rig.hosts().start("west-1");
  ASSERT_OK(await_cuts_on("west-1", before));
  rig.machine("west-0").kill();
  EXPECT_OK(rig.check_every_point());
}

TEST_P(RegainedPoints, LeaveNoFileOnceTheyHaveLeftTheWindow) {
  regain_a_gap();
  ASSERT_FALSE(overlay_files().empty());
  config::Config file = rig.config();
  file.history.window = 3s;
  rig.edit(file);
  admin::Desk desk = rig.desk();
  ASSERT_OK(rig.hosts().reload(desk, {.may_remove = true}));
  rig.run_for(20s);
  EXPECT_THAT(overlay_files(), IsEmpty());
}

}  // namespace
}  // namespace tidemark::history
