// The history ends only by its window, its size, a failure that status reports, or an order.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

TEST(Ending, ASlowDiskCostsLagAndNoPoint) {
  config::Config config = simulator::config_of({.west_nodes = 1, .shards = 1, .standby_copies = 1});
  config.history = with_history().history;
  Rig rig(1, config);
  ASSERT_OK(rig.start());
  rig.run_for(3s);
  const proto::Point first = rig.inspect().points.at(0);
  // The journal fills with cuts, which are then committed all at once.
  rig.world().etcd("west").faults().down = true;
  ASSERT_OK(rig.await("a full journal", [&] {
    const auto copy = simulator::first_shard_of(rig, "west-0");
    return copy.is_standby_full() ||
           copy.journal_used_bytes() > copy.journal_capacity_bytes() / 5 * 4;
  }));
  rig.run_for(1s);  // Some of that may only have awaited a checkpoint.
  fake::Timing& timing = rig.machine("west-0").timing();
  const fake::Timing usual = timing;
  timing.background_job = {8s, 8s};
  rig.world().etcd("west").faults().down = false;
  EXPECT_OK(rig.await("the cause", [&] {
    return testing::Value(rig.console("west").status().problems, Contains(HasSubstr("history")));
  }));
  rig.run_for(10s);
  timing = usual;
  ASSERT_OK(rig.catch_up(2min));
  const auto drill = rig.start_drill(&first);
  ASSERT_OK(drill);
  EXPECT_OK(rig.check(*drill));
  EXPECT_THAT(rig.fresh_status("west").problems, Not(Contains(HasSubstr("history"))));
}

TEST(Ending, ALossIsReportedUntilTheWindowHasPassed) {
  Rig rig(1, with_history(20s));
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(3s);
  fake::Disk& disk = rig.machine("west-0").disk();
  disk.faults().capacity = disk.bytes_used();
  rig.run_for(5s);
  disk.faults() = {};
  rig.run_for(11s);
  const auto is_reported = Contains(HasSubstr("west-0 has lost history"));
  EXPECT_THAT(rig.fresh_status("west").problems, is_reported);
  rig.hosts().start("west-0");
  rig.run_for(3s);
  EXPECT_THAT(rig.fresh_status("west").problems, is_reported);
  rig.run_for(8s);
  EXPECT_THAT(rig.fresh_status("west").problems, Not(is_reported));
}

TEST(Ending, AReloadShortensItOnlyByOrder) {
  Rig rig(1, with_history());
  ASSERT_OK(rig.start(simulator::kLight));
  rig.run_for(3s);
  const config::Config right = rig.config();
  auto reload = [&](const config::History& history, bool may_remove) {
    config::Config file = right;
    file.history = history;
    rig.edit(file);
    admin::Desk desk = rig.desk();
    return rig.hosts().reload(desk, {.may_remove = may_remove});
  };
  const std::uint64_t first = rig.inspect().points.at(0).cut().number();
  for (const config::History& less :
       {config::History{}, {.window = 1s}, {.window = 4min, .size = 1 * kMiB}}) {
    const Status refused = reload(less, false);
    EXPECT_THAT(refused ? "" : refused.error().message, HasSubstr("--yes"));
  }
  ASSERT_OK(reload({.window = 5min}, false));
  ASSERT_THAT(rig.inspect().points, Not(testing::IsEmpty()));
  EXPECT_EQ(rig.inspect().points.at(0).cut().number(), first);
  ASSERT_OK(reload({}, true));
  EXPECT_THAT(rig.inspect().points, testing::IsEmpty());
}

}  // namespace
}  // namespace tidemark::history
