// A reload that gives up the only copy of a point or a snapshot says so, and asks.
#include <gmock/gmock.h>

#include "history/tests/rig.h"
#include "simulator/tests/scenario.h"

namespace tidemark::history {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

config::Config one_shard() {
  config::Config config = simulator::config_of({.shards = 1});
  config.history = with_history().history;
  return config;
}

class LostPast : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(rig.start(simulator::kLight));
    rig.run_for(5s);
  }
  // The second copies go.
  std::set<std::string> removals() {
    config::Config one_copy = rig.config();
    one_copy.standby_copies = 1;
    rig.hosts().edit(one_copy);
    admin::Desk desk = rig.desk();
    std::optional<admin::ReloadPlan> plan;
    EXPECT_OK(rig.hosts().reload(desk, {.is_dry_run = true, .plan = &plan}));
    return plan.value_or(admin::ReloadPlan{}).removals;
  }
  // It has no room to regain it.
  void lose_the_past_of_the_home() {
    rig.machine("west-0").kill();
    fake::Disk& disk = rig.machine("west-0").disk();
    ASSERT_OK(disk.remove(simulator::folder_of("s0") + "/history"));
    disk.faults().capacity = disk.bytes_used() + 3 * kMiB;
    rig.hosts().start("west-0");
    rig.run_for(5s);
  }

  Rig rig{1, one_shard()};
};

TEST_F(LostPast, APlanNamesPointsThatNoCopyWhichStaysHas) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_THAT(removals(), Not(Contains(HasSubstr("history"))));
    rig.run_for(130ms);
  }
  lose_the_past_of_the_home();
  EXPECT_THAT(removals(), Contains(HasSubstr("part of the history that site west has of s0")));
}

TEST_F(LostPast, APlanSaysThatASilentCopyMayHaveMore) {
  rig.machine("west-1").kill();
  rig.run_for(5s);
  EXPECT_THAT(removals(), Contains(HasSubstr("cannot be asked")));
}

TEST_F(LostPast, AtASourceToo) {
  ASSERT_OK(rig.create({"kept"}));
  ASSERT_OK(rig.switch_over("west"));
  ASSERT_OK(rig.catch_up());
  lose_the_past_of_the_home();
  const std::set<std::string> plan = removals();
  EXPECT_THAT(plan, Contains(HasSubstr("part of the history that site west has of s0")));
  EXPECT_THAT(plan, Contains(HasSubstr("snapshot kept of site west has of s0")));
}

}  // namespace
}  // namespace tidemark::history
