// The history reaches as far as it should, or the status says why not.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "history/window.h"
#include "simulator/tests/scenario.h"
#include "undo/layer.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

config::Config three_hosts(Nanos interval) {
  config::Config config = simulator::config_of(
      {.east_nodes = 3, .west_nodes = 2, .shards = 3, .mirrors = config::Mirrors::kOff});
  config.history.window = 10min;
  config.history.interval = interval;
  return config;
}

class WrongWall : public testing::TestWithParam<Nanos> {};
INSTANTIATE_TEST_SUITE_P(Steps, WrongWall, testing::Values(2h, -2h));

TEST_P(WrongWall, CostsNoPointAndMisdatesNone) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(5s);
  const proto::Point first = rig.inspect().points.at(0);
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).clock().step_wall(GetParam());
  rig.run_for(2s);
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).clock().step_wall(-GetParam());
  rig.run_for(3s);
  const std::vector<proto::Point> points = rig.inspect().points;
  EXPECT_EQ(points.at(0).cut().number(), first.cut().number());
  for (const proto::Point& point : points) {
    const Nanos later{point.cut().time_ns() - first.cut().time_ns()};
    EXPECT_LT(abs((point.unix_ms() - first.unix_ms()) * 1ms - later), 500ms);
  }
}

TEST(Reach, APointThatWasDatedInTheFutureStillExpires) {
  Rig rig(1, with_history(3s));
  ASSERT_OK(rig.start(simulator::kLight));
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).clock().step_wall(2h);
  rig.run_for(2s);
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).clock().step_wall(-2h);
  rig.run_for(10s);
  EXPECT_LE(rig.inspect().points.size(), 9);
}

TEST(Reach, APointOfAnEarlierEpochOutlastsClocksThatStayAheadAndEndsInItsTime) {
  Rig rig(1, with_history(20s));
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(3s);
  ASSERT_OK(rig.promote("west"));
  auto count = [&] { return std::ranges::count(rig.inspect().points, 1U, &proto::Point::epoch); };
  const auto points = count();
  ASSERT_GT(points, 1);
  for (const char* node : {"west-0", "west-1"}) rig.machine(node).clock().step_wall(2h);
  rig.run_for(5s);
  EXPECT_EQ(count(), points);
  rig.run_for(20s);
  EXPECT_EQ(count(), 0);
}

TEST(Reach, APointKeepsTheShardsOfAGroupOfAnySize) {
  fake::Disk disk;
  ASSERT_OK(disk.make_folders("/history"));
  proto::LayerHeader header;
  for (int shard = 0; shard < 5000; ++shard) {
    header.mutable_point()->mutable_members()->add_shards(shard);
  }
  auto made = undo::Layer::create(disk, "/history", header);
  ASSERT_OK(made);
  ASSERT_OK(made->add({VolumeId{1}, 0, 3}, "old"));
  ASSERT_OK(made->seal({}));
  const auto layer = undo::Layer::open(disk, "/history/" + undo::Layer::name_of(0));
  ASSERT_OK(layer);
  EXPECT_EQ(layer->header().point().members().shards_size(), 5000);
  Bytes content;
  ASSERT_OK(layer->read_some(0, kMiB, [&](const Extent&, ByteView data) {
    content += data;
    return Status{};
  }));
  EXPECT_EQ(content, "old");
}

TEST(Reach, ANewShardHidesNoPointOfALargeGroup) {
  const simulator::Shape shape{.east_nodes = 4,
                               .shards = 401,
                               .log_bytes = 16 * kKiB,
                               .data_bytes = 64 * kKiB,
                               .standby_copies = 1,
                               .mirrors = config::Mirrors::kOff};
  config::Config config = simulator::config_of(shape);
  config.history = with_history().history;
  config.cut_period = 200ms;
  Rig rig(1, config);
  ASSERT_OK(rig.start({.chain_gap = 500ms, .longest_chain = 2, .bulk_bytes_per_second = 0}));
  rig.traffic().stop();
  rig.run_for(2s);
  const proto::Point first = rig.inspect().points.at(0);
  simulator::add_shard(config, shape, "new").home = {{"east", "east-0"}, {"west", "west-0"}};
  inspect::SiteDrill drill(rig.env(), config, "west");
  const auto status = rig.wait_for<inspect::DrillStatus>([&](auto done) { drill.inspect(done); });
  ASSERT_FALSE(status.points.empty());
  EXPECT_EQ(status.points[0].cut().number(), first.cut().number());
}

TEST(Reach, IsReportedAndASoundHistoryHasNoProblem) {
  Rig rig(1, three_hosts(8s));
  ASSERT_OK(rig.start(simulator::kLight));
  const Nanos began = rig.world().now();
  for (int second = 0; second < 60; ++second) {
    rig.run_for(1s);
    ASSERT_THAT(rig.outlook().history.value().problems, IsEmpty());
  }
  const Nanos passed = rig.world().now() - began;  // The questions have taken time too.
  EXPECT_NEAR(to_seconds(rig.outlook().history.value().reach.value()), to_seconds(passed), 2);
}

TEST(Reach, AFloodOfOneShardIsAProblemAndCostsTheOthersNoPoint) {
  config::Config config = with_history();
  config.history.size = 2 * kMiB;
  Rig rig(1, config);
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(3s);
  const proto::Point before = rig.inspect().points.at(1);
  for (int round = 0; round < 20; ++round) {
    rig.traffic().burst(rig.traffic().client("east", "s0"), 512 * kKiB);
    rig.run_for(500ms);
  }
  EXPECT_THAT(rig.outlook().here.problems, Contains(HasSubstr("than history.size")));
  const auto by_time = rig.start_drill(&before);
  ASSERT_FALSE(by_time);
  EXPECT_THAT(by_time.error().message, HasSubstr(fmt::format("--at {}`", before.cut().number())));
  const auto drill = rig.start_drill_at(inspect::CutNumber{before.cut().number()});
  ASSERT_OK(drill);
  EXPECT_FALSE(drill->node_of.contains("s0"));
  EXPECT_TRUE(drill->node_of.contains("s1"));
}

TEST(Reach, WithAFarHostEachTurnInWhichTheWholeImageStopsHasAPoint) {
  Rig rig(1, three_hosts(15s));
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(3s);  // A stop just after the start may leave its turn without a point.
  const int far = rig.fresh_status("east").leader == "east-2" ? 1 : 2;
  fake::Timing& timing = rig.machine(fmt::format("east-{}", far)).timing();
  // A nearer host would place its cuts, as its writes last as long as its clock's exchanges.
  timing.network = 200ms;
  std::map<std::uint64_t, wire::CutName> whole_images;
  std::map<std::uint64_t, Nanos> stood;
  for (Nanos passed{}; whole_images.size() < 5; passed += 8ms) {
    ASSERT_LT(passed, 2min);
    // A host with no requests would be part of every cut, however far it is. Reads alone are
    // answered only once in a round trip, at a receipt. Each write brings a receipt of its own.
    simulator::Client& client = rig.traffic().client("east", fmt::format("s{}", far));
    client.read({0, 0, 512});
    client.write({0, 4 * kKiB, 512}, false);
    rig.run_for(8ms);
    const wire::Whole whole = rig.hosts().node("west-0")->status({}).record().members().whole();
    // One that gives way at once is no stop: the host then takes part in the next turn's cut.
    stood[whole.cut().number()] += 8ms;
    if (whole.has_cut() && stood[whole.cut().number()] > 1s) {
      whole_images[whole.cut().number()] = whole.cut();
    }
  }
  timing.network = {};
  rig.run_for(1s);
  const std::vector<proto::Point> points = rig.inspect().points;
  for (const auto& [number, cut] : whole_images) {
    EXPECT_TRUE(std::ranges::any_of(points, [&](const proto::Point& point) {
      return is_same_turn(rig.config().history, point.cut(), cut);
    })) << number;
  }
  EXPECT_OK(rig.check_every_point());
}

TEST(Reach, ALostHostIsAProblemAndOnlyADrillTakesTheOthersPoints) {
  Rig rig(1, three_hosts(2s));
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(5s);
  rig.machine("east-2").kill();
  rig.run_for(45s);
  EXPECT_THAT(rig.outlook().here.problems, Contains(HasSubstr("s2: lacks the latest points")));
  const std::vector<proto::Point> partial = rig.inspect().partial_points;
  ASSERT_GT(partial.size(), 10);
  const inspect::CutNumber cut{partial.at(partial.size() - 2).cut().number()};
  const auto drill = rig.start_drill_at(cut);
  ASSERT_OK(drill);
  EXPECT_THAT(drill->node_of, testing::ElementsAre(testing::Key("s0"), testing::Key("s1")));
  inspect::SiteDrill site(rig.env(), rig.config(), "west");
  const auto reserved =
      rig.wait_for<Result<inspect::Reservation>>([&](auto done) { site.reserve(cut, true, done); });
  ASSERT_FALSE(reserved);
  EXPECT_THAT(reserved.error().message, HasSubstr("no copy of s2"));
}

}  // namespace
}  // namespace tidemark::history
