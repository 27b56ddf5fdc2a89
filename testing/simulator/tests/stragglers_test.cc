// Hosts that hold the commits back in less usual ways are left behind too.
#include "simulator/tests/scenario.h"

namespace tidemark::simulator {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

// The batch that does not fit comes after the last cut that did has been reported.
TEST(Stragglers, OneIsLeftBehindThoughTheOthersJournalsFillUnseen) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Cluster cluster(seed, {.east_nodes = 2, .shards = 2, .mirrors = config::Mirrors::kOff});
    ASSERT_OK(cluster.start(kLight));
    cluster.run_for(2s);
    cluster.traffic().stop();
    cluster.machine("east-1").timing().background_job = {1h, 1h};
    for (int write = 0; write < 16; ++write) {
      cluster.traffic().client("east", "s0").write({1, 0, 100 * kKiB}, false);
      cluster.run_for(150ms);
    }
    EXPECT_OK(cluster.await(
        "a newest image", [&] { return cluster.fresh_status("west").newest.has_value(); }, 5s))
        << seed;
  }
}

TEST(Stragglers, AHostThatShipsSlowerThanItWritesIsOne) {
  Cluster cluster(1, {.journal_bytes = 128 * kMiB});
  ASSERT_OK(cluster.start(kLight));
  fake::Timing& timing = cluster.machine("east-2").timing();
  timing.background_job = {400ms, 400ms};
  Nanos worst{};
  for (int write = 0; write < 240; ++write) {
    cluster.traffic().client("east", "s2").write({1, 0, 256 * kKiB}, false);
    cluster.run_for(250ms);
    const status::SiteStatus& status = cluster.fresh_status("west");
    worst = std::max(worst, (status.newest ? status.newest->lag : status.lag).value_or(1h));
  }
  EXPECT_LT(worst / 1s, 10);
  EXPECT_THAT(cluster.fresh_status("east").problems, Contains(HasSubstr("s2: ships slower")));
  timing = {};
  EXPECT_OK(cluster.catch_up());
}

TEST(Stragglers, AHostThatShipsSlowerThanItWritesHoldsNoImageBack) {
  Cluster cluster(1, {.journal_bytes = 32 * kMiB, .mirrors = config::Mirrors::kOn});
  ASSERT_OK(cluster.start(kLight));
  cluster.machine("east-2").timing().background_job = {400ms, 400ms};
  for (int write = 0; write < 100; ++write) {
    cluster.traffic().client("east", "s2").write({1, 0, 256 * kKiB}, false);
    cluster.run_for(400ms);
  }
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h) / 1s, 30);
}

TEST(Stragglers, AHostShipsInTheBackgroundAgainOnceThatIsPrompt) {
  Cluster cluster(1, {.journal_bytes = 32 * kMiB, .cut_period = 250ms});
  ASSERT_OK(cluster.start(kLight));
  fake::Timing& timing = cluster.machine("east-2").timing();
  timing.background_job = {600ms, 600ms};
  cluster.run_for(55s);
  EXPECT_LT(cluster.fresh_status("west").lag.value_or(1h), 1s);
  EXPECT_THAT(cluster.fresh_status("east").problems, Contains(HasSubstr("its usual priority")));
  timing = {};
  cluster.traffic().stop();
  cluster.run_for(33s);
  EXPECT_THAT(cluster.fresh_status("east").problems, testing::IsEmpty());
}

TEST(Stragglers, AHostThatWritesMoreThanTheLinkCarriesIsNone) {
  Cluster cluster(1, with_data_bytes({}, 8 * kMiB));
  ASSERT_OK(cluster.start(kLight));
  cluster.network().between_sites().bytes_per_second = 200 * kKiB;
  for (std::uint64_t at = 0; at < 8 * kMiB; at += 128 * kKiB) {
    cluster.traffic().client("east", "s0").write({1, at, 128 * kKiB}, false);
    cluster.run_for(300ms);
    ASSERT_THAT(cluster.fresh_status("east").problems,
                testing::Not(Contains(HasSubstr("ships slower"))));
  }
}

}  // namespace
}  // namespace tidemark::simulator
