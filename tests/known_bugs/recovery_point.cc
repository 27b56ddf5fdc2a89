// One machine's trouble holds the whole image back. test_open_recovery_point.py says why each
// fails.
#include "node/tests/group.h"
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

// With no oracle, which would read volumes of this size at each commit.
constexpr Shape kLarge{.data_bytes = 32 * kMiB,
                       .journal_bytes = 16 * kMiB,
                       .cut_period = 100ms,
                       .mirrors = config::Mirrors::kOn};

// Writes 640 KiB a second to east-1 alone, for 45 s.
void expect_the_image_to_follow(node::Group& group) {
  constexpr std::uint64_t kBytes = 64 * kKiB;
  const auto volume = group.open("east", "s1.data").value();
  for (std::uint64_t step = 0; step < 450; ++step) {
    Bytes data(kBytes, '\0');
    for (char& byte : data) byte = static_cast<char>(group.world.random().next());
    volume->write(step * kBytes, data, false, [](const Status&) {});
    group.world.run_for(100ms);
  }
  SCOPED_TRACE("the promise");
  EXPECT_LT(group.look("west").lag.value_or(1h) / 1s, 30);
}

Status start_and_rest(node::Group& group) {
  TRY(group.start_all());
  TRY(group.await_protection());
  group.stop_writes();
  group.world.run_for(2s);
  return {};
}

// Writes are journaled many to a job, so they keep up.
TEST(KnownBug, AHostThatShipsSlowlyAtAnyPriorityHoldsNoImageBack) {
  node::Group group(1, kLarge);
  ASSERT_OK(start_and_rest(group));
  fake::Timing& timing = group.machine("east-1").timing();
  timing.urgent_job = timing.background_job = {300ms, 300ms};
  expect_the_image_to_follow(group);
}

// A volume is removed, and the standby is promoted before it has heard of that.
TEST(KnownBug, ARejoinProtectsAVolumeThatItsConfigLacked) {
  node::Group group(1, {.east_nodes = 2, .shards = 2});
  ASSERT_OK(start_and_rest(group));
  const config::Config whole = group.file;
  group.file.shards.at("s1").volumes.pop_back();
  group.leave_alone("s1.data");
  for (const std::string& node : whole.nodes_of("west")) group.machine(node).kill();
  ASSERT_OK(group.spread_from("east-0"));
  for (const std::string& node : whole.nodes_of("east")) group.machine(node).kill();
  group.file = whole;
  for (const std::string& node : whole.nodes_of("west")) group.start(node);
  group.world.run_for(3s);
  ASSERT_OK(group.fail_over());
  std::ignore = group.rejoin_east();  // It cannot end without the volume.
  ASSERT_OK(group.reload());
  SCOPED_TRACE("the promise");
  EXPECT_OK(group.await_protection("east"));
}

}  // namespace
}  // namespace tidemark::simulator
