#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "undo/protocol.h"

namespace tidemark::history {
namespace {

using testing::HasSubstr;

class DrillSeeds : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeded, DrillSeeds, testing::Range<std::uint64_t>(1, 5));

// In this one a drill starts just after etcd has committed a cut, before any node has heard of it.
INSTANTIATE_TEST_SUITE_P(Found, DrillSeeds, testing::Values(112));

TEST_P(DrillSeeds, ShowsOneCutWhileReplicationGoesOn) {
  Rig rig(GetParam());
  ASSERT_OK(rig.start());
  for (int round = 0; round < 3; ++round) {
    rig.run_up_to(500ms);
    const std::uint64_t committed = rig.oracle().committed_cut();
    const auto drill = rig.start_drill();
    ASSERT_OK(drill);
    EXPECT_GE(drill->point.cut().number(), committed);
    rig.run_for(1s);
    ASSERT_OK(rig.check(*drill));
    EXPECT_GT(rig.oracle().committed_cut(), drill->point.cut().number());
    ASSERT_OK(rig.stop_drill());
  }
  ASSERT_OK(rig.catch_up());
}

TEST_P(DrillSeeds, HoldsItsCutWhenStagedDataIsCommitted) {
  Rig rig(GetParam(), staging_config());
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.begin_staging());
  const auto drill = rig.start_drill();
  ASSERT_OK(drill);
  ASSERT_OK(rig.check(*drill));
  ASSERT_OK(rig.catch_up());
  ASSERT_OK(rig.check(*drill));
}

TEST(Drill, NoLaterOneTakesTheClientsOfOneThatWasWrittenTo) {
  for (const bool restarts : {false, true}) {
    Rig rig(1);
    ASSERT_OK(rig.start());
    rig.run_for(1s);
    for (const std::string& node : rig.config().nodes_of("east")) rig.machine(node).kill();
    rig.run_for(3s);
    ASSERT_OK(rig.start_drill());
    ASSERT_OK(rig.stop_drill());
    inspect::DrillStatus drill = rig.start_drill().value();
    const std::uint64_t cut = drill.point.cut().number();
    EXPECT_EQ(drill.export_name("s0", "s0.log"), fmt::format("drill-{}/s0.log", cut));
    for (int round = 0; round < 2; ++round) {
      auto log = rig.open(drill, "s0", "s0.log").value();
      ASSERT_OK(rig.wait_for<Status>([&](auto done) { log->write(0, Bytes("mail"), true, done); }));
      log.reset();
      if (restarts) rig.hosts().start(drill.node_of.at("s0"));
      rig.run_for(3s);
      ASSERT_OK(rig.stop_drill());
      const inspect::DrillStatus next = rig.start_drill().value();
      ASSERT_EQ(next.point.cut().number(), cut);
      EXPECT_FALSE(rig.open(drill, "s0", "s0.log"));
      EXPECT_OK(rig.open(rig.inspect(), "s0", "s0.log"));
      drill = next;
    }
  }
}

TEST(Drill, OneOnTheOtherCopyDoesNotTakeThoseClientsEither) {
  Rig rig(1);
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  for (const std::string& node : rig.config().nodes_of("east")) rig.machine(node).kill();
  rig.run_for(3s);
  const inspect::DrillStatus first = rig.start_drill().value();
  auto log = rig.open(first, "s0", "s0.log").value();
  ASSERT_OK(rig.wait_for<Status>([&](auto done) { log->write(0, Bytes("mail"), true, done); }));
  log.reset();
  rig.machine(first.node_of.at("s0")).kill();
  rig.run_for(3s);
  std::ignore = rig.stop_drill();
  const inspect::DrillStatus next = rig.start_drill().value();
  ASSERT_EQ(next.point.cut().number(), first.point.cut().number());
  EXPECT_NE(next.export_name("s0", "s0.log"), first.export_name("s0", "s0.log"));
}

TEST_P(DrillSeeds, KeepsItsWritesToItself) {
  Rig rig(GetParam());
  ASSERT_OK(rig.start());
  const auto drill = rig.start_drill();
  ASSERT_OK(drill);
  Images expected = rig.read(*drill).value();
  const auto log = rig.open(*drill, "s0", "s0.log").value();
  fake::Random& random = rig.world().random();
  for (int i = 0; i < 100; ++i) {
    const std::uint64_t offset = random.below(log->size());
    const std::uint64_t length = 1 + random.below(std::min(log->size() - offset, 9 * kKiB));
    const bool is_zero = random.chance(0.3);
    const Bytes data = is_zero ? Bytes(length, '\0') : simulator::fresh_bytes(random, length);
    ASSERT_OK(rig.wait_for<Status>([&](auto done) {
      is_zero ? log->zero(offset, length, false, done) : log->write(offset, data, false, done);
    }));
    expected["s0"].replace(offset, length, data);
    rig.run_for(20ms);
  }
  EXPECT_TRUE(rig.read(*drill).value() == expected);

  const auto runs = rig.wait_for<Result<std::vector<nbd::Run>>>(
      [&](auto done) { log->block_status(0, log->size(), done); });
  std::uint64_t at = 0;
  for (const nbd::Run& run : runs.value()) {
    EXPECT_TRUE(!run.is_hole || expected["s0"].substr(at, run.length) == Bytes(run.length, '\0'));
    at += run.length;
  }
  EXPECT_EQ(at, log->size());

  ASSERT_OK(rig.promote("west"));
  EXPECT_FALSE(rig.wait_for<Result<Bytes>>([&](auto done) { log->read(0, 512, done); }));
}

TEST(Drill, RunsOnSecondCopiesWhileANodeIsDown) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  rig.machine("west-0").power_cut();
  const auto drill = rig.start_drill();
  ASSERT_OK(drill);
  rig.run_for(5s);
  ASSERT_OK(rig.check(*drill));
}

TEST(Drill, EndsWhenTheDiskRunsShortAndReplicationDoesNot) {
  Rig rig;
  ASSERT_OK(rig.start());
  ASSERT_OK(rig.start_drill());
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used() + 4 * kMiB;
  rig.run_for(3s);
  const inspect::DrillStatus status = rig.inspect();
  EXPECT_FALSE(status.is_whole);
  ASSERT_FALSE(status.problems.empty());
  EXPECT_THAT(status.problems.front(), HasSubstr("the disk is nearly full"));
  ASSERT_OK(rig.catch_up());
}

TEST(Drill, AnInterruptedStartLeavesNothingInTheWay) {
  Rig rig;
  ASSERT_OK(rig.start());
  for (Nanos delay = 100us; delay < 1s; delay *= 2) {
    {
      inspect::SiteDrill drill(rig.env(), rig.config(), "west");
      drill.start(std::nullopt, [](const auto&) {});
      rig.run_for(delay);
    }
    const auto drill = rig.start_drill();
    ASSERT_OK(drill);
    ASSERT_OK(rig.check(*drill));
    ASSERT_OK(rig.stop_drill());
  }
  ASSERT_OK(rig.catch_up());
}

// The holds run out while the command is paused, and the shards move on, each at its own pace.
TEST(Drill, ACommandThatStallsStillGetsOneCut) {
  Rig rig;
  fake::Machine& laptop = rig.world().add_operator("laptop", "west");
  ASSERT_OK(rig.start());
  for (Nanos delay = 100us; delay < 20ms; delay += delay / 4) {
    rig.world().after(delay, [&] { laptop.pause(); });
    rig.world().after(delay + 2s, [&] { laptop.resume(); });
    inspect::SiteDrill site(laptop.env(), rig.config(), "west");
    const auto drill = rig.wait_for<Result<inspect::DrillStatus>>(
        [&](auto done) { site.start(std::nullopt, done); });
    ASSERT_OK(drill);
    ASSERT_OK(rig.check(*drill));
    ASSERT_OK(rig.stop_drill());
    ASSERT_OK(rig.await("the command to go on", [&] { return !laptop.is_paused(); }));
  }
}

TEST(Drill, ANodesCertificateGivesNoOrders) {
  Rig rig;
  ASSERT_OK(rig.start());
  inspect::SiteDrill drill(rig.machine("west-1").env(), rig.config(), "west");
  const auto started = rig.wait_for<Result<inspect::DrillStatus>>(
      [&](auto done) { drill.start(std::nullopt, done); });
  ASSERT_FALSE(started);
  EXPECT_THAT(started.error().message, HasSubstr("operator's certificate"));
}

TEST(HistoryService, RefusesRangesThatItDoesNotHave) {
  Rig rig;
  ASSERT_OK(rig.start());
  rig.run_for(1s);
  Line line(rig.env(), "s0", "west-0");
  auto ask = [&](const proto::Request& request) {
    return rig.wait_for<Result<Answer>>([&](auto done) { line.ask(request, {}, 5s, done); });
  };
  proto::Request request;
  *request.mutable_read() = undo::range_of({volume_id("s0.log"), 0, 512});
  EXPECT_THAT(ask(request).error().message, HasSubstr("no view"));
  request.mutable_pin();
  ASSERT_OK(ask(request));
  for (const Extent& bad :
       {Extent{volume_id("s1.log"), 0, 512}, Extent{volume_id("s0.log"), 512, UINT64_MAX}}) {
    *request.mutable_read() = undo::range_of(bad);
    EXPECT_THAT(ask(request).error().message, HasSubstr("no such range"));
  }
}

}  // namespace
}  // namespace tidemark::history
