// A point that is listed can be promoted, and is what its drill showed.
#include <gmock/gmock.h>

#include <ranges>

#include "env/whole_file.h"
#include "history/tests/rig.h"
#include "inspect/moment.h"
#include "inspect/timetable.h"
#include "simulator/commands.h"
#include "simulator/tests/scenario.h"

namespace tidemark::history {
namespace {

using testing::HasSubstr;

class Points : public testing::Test {
 protected:
  void start(config::Config config = with_history()) {
    rig_.emplace(1, std::move(config));
    ASSERT_OK(rig().start(simulator::kLight));
    rig().run_for(3s);
  }
  Rig& rig() { return *rig_; }
  proto::Point newest() { return rig().inspect().points.back(); }

  void reload(const std::function<void(config::Config&)>& change) {
    config::Config file = rig().config();
    change(file);
    rig().edit(std::move(file));
    admin::Desk desk = rig().desk();
    ASSERT_OK(rig().hosts().reload(desk));
    rig().run_for(3s);
  }
  // A file takes the place of the folder of overlays.
  void keep_from_regaining(const std::string& node) {
    for (const std::string& shard : std::views::keys(rig().config().shards)) {
      const std::string path = simulator::folder_of(shard) + "/history/regained";
      std::ignore = rig().machine(node).disk().remove(path);
      ASSERT_OK(env::replace_file(rig().machine(node).disk(), path, ""));
    }
  }
  void add_volume(std::uint64_t size) {
    reload([&](auto& file) { file.shards.at("s0").volumes.push_back({"new", size, "new"}); });
  }

  Status promote_at(const proto::Point& point) {
    rig().oracle().expect_handover(true);
    simulator::Chores chores(rig());
    chores.calm_down();
    Status outcome = fail("it has not ended");
    chores.begin(
        [&](simulator::Chore& chore) { outcome = promote_at_time(chore, point.unix_ms() * 1ms); });
    TRY(rig().await("the promotion", [&] { return chores.check_all_done().has_value(); }, 2min));
    TRY(outcome);
    EXPECT_EQ(rig().oracle().epoch().back_to().number(), point.cut().number());
    return {};
  }
  bool serves(const std::string& volume) {
    return std::ranges::any_of(rig().config().nodes_of("west"), [&](const std::string& node) {
      return rig().hosts().node(node)->open(volume).has_value();
    });
  }

 private:
  Status promote_at_time(simulator::Chore& chore, Nanos moment) {
    return simulator::promote_at(chore, rig().console("west"), rig().config(), moment);
  }

  std::optional<Rig> rig_;
};

TEST_F(Points, EachListedTimeNamesItsOwnPointAndIsTheOneThatItsDrillGives) {
  ASSERT_NO_FATAL_FAILURE(start());
  rig().machine("west-1").clock().step_wall(30ms);
  rig().run_for(2s);
  // One commit then brings several points.
  rig().world().etcd("west").faults().down = true;
  rig().run_for(3s);
  rig().world().etcd("west").faults().down = false;
  rig().run_for(3s);
  std::vector<proto::Point> points = rig().inspect().points;
  points.pop_back();  // A copy may have yet to date it.
  for (const proto::Point& point : points) {
    const auto drill = rig().start_drill(&point);
    ASSERT_OK(drill);
    EXPECT_EQ(drill->point.cut().number(), point.cut().number());
    EXPECT_EQ(drill->point.unix_ms(), point.unix_ms());
    EXPECT_EQ(rig().inspect().point.unix_ms(), point.unix_ms());
  }
}

TEST_F(Points, ATimeThatWasListedWhileANodeWasAwayKeepsItsPoint) {
  ASSERT_NO_FATAL_FAILURE(start());
  rig().machine("west-1").clock().step_wall(30ms);
  rig().run_for(3s);
  rig().machine("west-1").kill();
  const auto points = rig().inspect().points;
  rig().hosts().start("west-1");
  rig().run_for(3s);
  EXPECT_OK(promote_at(points.at(points.size() - 3)));
}

// West-1 misses cuts, and so makes some of its points later than west-0.
class UnevenPoints : public Points {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(start());
    const auto usual = std::exchange(rig().machine("west-1").timing().disk, 400ms);
    rig().run_for(4s);
    rig().machine("west-1").timing().disk = usual;
    rig().run_for(3s);
  }
  std::vector<proto::Point> list() {
    std::vector<proto::Point> points = rig().inspect().points;
    points.pop_back();             // A copy may have yet to date it.
    points.erase(points.begin());  // A copy's history may have begun after it.
    return points;
  }
  void lose(const std::string& node) {
    rig().machine(node).kill();
    rig().run_for(3s);
  }
  // Gives how many are refused.
  int expect_no_other_point_for(const std::vector<proto::Point>& points) {
    int refused = 0;
    for (const proto::Point& point : points) {
      const auto drill = rig().start_drill(&point);
      if (drill) {
        EXPECT_EQ(drill->point.cut().number(), point.cut().number());
      } else {
        EXPECT_THAT(drill.error().message, HasSubstr("has a gap"));
        ++refused;
      }
    }
    return refused;
  }
  std::vector<proto::Point> list_without(const std::string& node) {
    lose(node);
    std::vector<proto::Point> points = list();
    rig().hosts().start(node);
    rig().run_for(6s);
    return points;
  }
};

TEST_F(UnevenPoints, ATimeKeepsItsPointOnceASlowCopyIsAway) {
  const auto points = list();
  lose("west-1");
  EXPECT_EQ(expect_no_other_point_for(points), 0);
}

TEST_F(UnevenPoints, ATimeNamesNoOtherPointOnceOnlyASlowCopyIsLeft) {
  const auto points = list();
  lose("west-0");
  EXPECT_LT(expect_no_other_point_for(points), std::ssize(points));
}

TEST_F(UnevenPoints, ATimeThatOnlyASlowCopyListedKeepsItsPoint) {
  EXPECT_EQ(expect_no_other_point_for(list_without("west-0")), 0);
}

TEST_F(UnevenPoints, ANumberNamesItsPointOrNoneThoughTheCopiesAreAwayInTurn) {
  keep_from_regaining("west-0");
  const auto points = list_without("west-0");
  lose("west-1");
  int refused = 0;
  for (const proto::Point& point : points) {
    const auto drill = rig().start_drill_at(inspect::CutNumber{point.cut().number()});
    if (drill) {
      EXPECT_EQ(drill->point.cut().number(), point.cut().number());
    } else {
      EXPECT_THAT(drill.error().message, HasSubstr("has no point at cut"));
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, std::ssize(points));
}

// One copy of the only shard answers. A cut comes every 25 ms, and a turn has 20.
TEST(Timetable, RefusesATimeWhoseTurnASilentCopyMayHaveBegunEarlier) {
  config::Config config = simulator::config_of({.shards = 1});
  config.history = with_history().history;
  auto cut_at = [&](std::uint64_t next_point, Nanos time) -> Result<std::uint64_t> {
    proto::State state;
    for (const std::uint64_t number : {std::uint64_t{20}, next_point}) {
      proto::Point& point = *state.add_points();
      point.mutable_cut()->set_number(number);
      point.set_unix_ms(static_cast<std::int64_t>(number) * 25);
      point.mutable_cut()->set_time_ns(point.unix_ms() * 1'000'000);
    }
    inspect::Timetable timetable;
    timetable.add("s0", state);
    timetable.add_silent({"west-1 does not answer"});
    const auto point = timetable.point_at(config, "west", time);
    TRY(point);
    return point->cut().number();
  };
  EXPECT_EQ(cut_at(40, 999ms), 20);
  EXPECT_FALSE(cut_at(42, 1000ms));
  EXPECT_EQ(cut_at(42, 1050ms), 42);
}

TEST(Timetable, RefusesANumberThatTwoEpochsHave) {
  config::Config config = simulator::config_of({.shards = 1});
  config.history = with_history().history;
  proto::State state;
  for (const int epoch : {1, 3}) {
    proto::Point& point = *state.add_points();
    point.set_epoch(epoch);
    point.set_unix_ms(epoch);
    point.mutable_cut()->set_term(epoch);
    point.mutable_cut()->set_number(32);
  }
  inspect::Timetable timetable;
  timetable.add("s0", state);
  EXPECT_FALSE(timetable.point_at(config, "west", inspect::CutNumber{32}));
  EXPECT_EQ(timetable.point_at(config, "west", 1ms).value().epoch(), 1);
}

TEST_F(Points, NoEarlierOneIsTakenForOneThatASilentNodeMayHold) {
  ASSERT_NO_FATAL_FAILURE(start());
  keep_from_regaining("west-0");
  rig().machine("west-0").kill();
  rig().run_for(6s);
  const proto::Point wanted = newest();
  rig().run_for(1s);
  rig().hosts().start("west-0");
  rig().run_for(6s);
  rig().machine("west-1").kill();
  rig().run_for(3s);
  const auto reserved = rig().reserve(wanted);
  ASSERT_FALSE(reserved) << "it took cut " << reserved->cut().number();
  EXPECT_THAT(reserved.error().message, HasSubstr("west-1"));
  EXPECT_FALSE(rig().start_drill(&wanted));

  const std::string& advice = reserved.error().message;
  const auto named =
      inspect::parse_moment(advice.substr(advice.rfind(' ') + 1), rig().env().clock.wall());
  ASSERT_OK(named);
  proto::Point earlier;
  earlier.set_unix_ms(*named / 1ms);
  EXPECT_OK(rig().reserve(earlier));
}

TEST_F(Points, APromotionWaitsForTheOnlyHolderToCatchUp) {
  ASSERT_NO_FATAL_FAILURE(start());
  rig().machine("west-0").kill();
  rig().run_for(4s);
  const proto::Point wanted = newest();
  rig().run_for(1s);
  rig().hosts().start("west-0");
  rig().run_for(6s);
  rig().machine("west-1").timing().disk = 400ms;
  rig().run_for(4s);
  const auto heal = rig().env().loop.timer([&] { rig().machine("west-1").timing().disk = 0ms; });
  heal->set(6s);
  ASSERT_OK(promote_at(wanted));
  EXPECT_OK(rig().read_back("west"));
}

TEST_F(Points, ANewShardHidesNoneAndIsWithheld) {
  ASSERT_NO_FATAL_FAILURE(start());
  const proto::Point wanted = rig().inspect().points.at(1);
  ASSERT_NO_FATAL_FAILURE(reload([](config::Config& file) {
    simulator::add_shard(file, {}, "s10").home = {{"east", "east-1"}, {"west", "west-0"}};
  }));
  ASSERT_OK(rig().catch_up());
  const auto drill = rig().start_drill(&wanted);
  ASSERT_OK(drill);
  EXPECT_EQ(drill->point.cut().number(), wanted.cut().number());
  EXPECT_FALSE(drill->node_of.contains("s10"));
  EXPECT_TRUE(rig().inspect().is_whole);
  ASSERT_OK(promote_at(wanted));
  EXPECT_TRUE(serves("s0.data"));
  EXPECT_FALSE(serves("s10.data"));
  EXPECT_OK(rig().hosts().node("west-0")->open("s10.data@stale"));
  EXPECT_OK(rig().oracle().verdict());
}

TEST_F(Points, ANewCopyDoesNotCostAVolumeThatTheOtherHasAtThePoint) {
  ASSERT_NO_FATAL_FAILURE(start());
  ASSERT_NO_FATAL_FAILURE(add_volume(128 * kKiB));
  const proto::Point wanted = newest();
  rig().run_for(1s);
  rig().hosts().wipe("west-1");
  rig().hosts().start("west-1");
  ASSERT_OK(rig().catch_up());
  ASSERT_OK(promote_at(wanted));
  EXPECT_TRUE(serves("new"));
}

TEST_F(Points, ADrillShowsAVolumeAtTheSizeThatItHadThen) {
  ASSERT_NO_FATAL_FAILURE(start());
  const proto::Point wanted = rig().inspect().points.at(1);
  const std::uint64_t size = rig().config().shards.at("s0").volumes[1].size;
  ASSERT_NO_FATAL_FAILURE(reload([](auto& file) { file.shards.at("s0").volumes[1].size *= 2; }));
  const auto drill = rig().start_drill(&wanted);
  ASSERT_OK(drill);
  const auto volume = rig().open(*drill, "s0", "s0.data");
  ASSERT_OK(volume);
  EXPECT_EQ((*volume)->size(), size);
}

TEST_F(Points, NoneIsDatedEarlyAfterALongOutage) {
  config::Config config = with_history(3h);
  config.cut_period = 200ms;
  ASSERT_NO_FATAL_FAILURE(start(config));
  rig().run_for(10s);
  const proto::Point first = newest();
  rig().network().partition("east", "west");
  rig().run_for(50s);
  rig().traffic().stop();
  for (const auto& [name, node] : config.nodes) rig().machine(name).pause();
  rig().run_for(1h);
  for (const auto& [name, node] : config.nodes) rig().machine(name).resume();
  rig().network().heal_all();
  rig().run_for(30s);
  int of_the_outage = 0;
  for (const proto::Point& point : rig().inspect().points) {
    const Nanos later{point.cut().time_ns() - first.cut().time_ns()};
    if (point.cut().term() != first.cut().term() || later <= 0ns || later > 1min) continue;
    ++of_the_outage;
    EXPECT_GT((point.unix_ms() - first.unix_ms()) * 1ms, later - 1s);
    EXPECT_LT((point.unix_ms() - first.unix_ms()) * 1ms, later + 15s);
  }
  EXPECT_GT(of_the_outage, 0);
}

}  // namespace
}  // namespace tidemark::history
