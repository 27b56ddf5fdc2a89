#include "monitor/view.h"

#include <gmock/gmock.h>

#include "monitor/metrics.h"
#include "status/block_health.h"
#include "wire/record.h"

namespace tidemark::monitor {
namespace {

using Shard = admin::proto::ShardStatus;
using testing::HasSubstr;
using testing::Not;

config::Config two_shards() {
  config::Config config{.group = "mail", .first_source = "east"};
  for (const char* site : {"east", "west"}) config.sites[site] = {site, {{}, {}, {}}};
  for (const char* name : {"a", "b"}) {
    config.nodes[name] = {.name = name, .site = "east"};
    config.shards[name] = {name, {{"east", name}}, {{.name = name, .size = 1000}}};
  }
  return config;
}

class Watching : public testing::Test {
 protected:
  // The node of that name answers with the shard of that name.
  Shard& answer(const std::string& name, std::uint64_t backlog, std::uint64_t shipped) {
    admin::proto::NodeStatus& node = answers_.nodes[name];
    *node.mutable_record() = answers_.highest = wire::first_record("east");
    Shard& shard = *node.add_shards();
    shard.set_name(name);
    shard.set_phase(Shard::SERVING);
    shard.set_is_connected(true);
    shard.set_is_in_step(true);
    shard.set_backlog_bytes(backlog);
    shard.set_shipped_bytes(shipped);
    shard.set_wire_bytes(shipped);
    return shard;
  }

  View view_at(Nanos time) {
    answers_.asked_at = answers_.answered_at = time;
    const auto answers = std::make_shared<const status::Answers>(std::exchange(answers_, {}));
    return {.now = time,
            .outlook = status::assess(config_, "east", {{answers, meter_.add(*answers)}})};
  }

  status::Progress progress_at(Nanos time) { return view_at(time).outlook->seen.here.progress; }
  std::string metrics(const View& view) { return metrics_of(config_, config_.nodes.at("a"), view); }

  config::Config config_ = two_shards();
  status::ProgressMeter meter_{config_};
  status::Answers answers_;
};

TEST(Lookouts, AreNotBothInOneRack) {
  config::Config config = two_shards();
  for (const char* name : {"a", "b", "c", "d"}) {
    config.nodes[name] = {.name = name, .site = "east"};
    config.nodes[name].http_address.emplace();
  }
  EXPECT_THAT(lookouts_of(config, "east"), testing::ElementsAre("a", "b"));
  for (auto& [name, node] : config.nodes) node.rack = "one";
  EXPECT_THAT(lookouts_of(config, "east"), testing::ElementsAre("a", "b"));
  config.nodes["d"].rack = "two";
  EXPECT_THAT(lookouts_of(config, "east"), testing::ElementsAre("a", "d"));
}

TEST_F(Watching, TimeLeftGoesByTheNetDrainAndNotByWhatIsShipped) {
  answer("a", 1000, 0);
  EXPECT_FALSE(progress_at(0s).drain_rate);
  answer("a", 900, 500);
  const status::Progress progress = progress_at(1s);
  EXPECT_EQ(progress.time_left, 9s);
  EXPECT_EQ(progress.shipped_rate, 500);
  answer("a", 1200, 1000);
  EXPECT_FALSE(progress_at(2s).time_left);
}

TEST_F(Watching, TimeLeftForChecksumsIsTheSlowestCopysAndNeedsNoLink) {
  const auto lacks = [&](const char* name, std::uint64_t bytes) {
    Shard& shard = answer(name, 0, 0);
    shard.set_is_connected(false);
    shard.mutable_blocks()->set_unknown_bytes(bytes);
  };
  lacks("a", 1000);
  lacks("b", 100);
  EXPECT_FALSE(progress_at(0s).checksums_left);
  lacks("a", 500);
  lacks("b", 90);
  EXPECT_EQ(progress_at(1s).checksums_left, 9s);
}

TEST_F(Watching, BacklogOfANodeThatFellSilentOrRestartedIsNotProgress) {
  answer("a", 1000, 1);
  answer("b", 1000, 50);
  progress_at(0s);
  answer("a", 1000, 2);
  EXPECT_FALSE(progress_at(1s).time_left);
  answer("a", 1000, 3);
  answer("b", 0, 1);
  EXPECT_FALSE(progress_at(2s).time_left);
}

TEST_F(Watching, ComparisonIsTimedAcrossShardsThatFinish) {
  answer("a", 0, 1).set_compared(0.9);
  answer("b", 0, 1).set_compared(0.1);
  EXPECT_DOUBLE_EQ(*progress_at(0s).compared, 0.5);
  answer("a", 0, 2);
  answer("b", 0, 2).set_compared(0.25);
  const status::Progress progress = progress_at(1s);
  EXPECT_NEAR(to_seconds(*progress.comparing_left), 3, 1e-6);
  EXPECT_FALSE(progress.time_left);
}

TEST_F(Watching, OldViewGivesAGreaterLagAndThenNone) {
  answer("a", 0, 1).set_lag_ns(Nanos(100ms).count());
  const View view = view_at(50s);
  EXPECT_EQ(view.aged_to(53s).outlook->here.lag, 3100ms);
  EXPECT_THAT(metrics(view.aged_to(53s)), HasSubstr("tidemark_site_lag_seconds{"));
  EXPECT_THAT(metrics(view.aged_to(61s)), Not(HasSubstr("tidemark_site_lag_seconds")));
}

TEST_F(Watching, TheNewestImageAgesToo) {
  answer("a", 0, 1);
  View view = view_at(50s);
  view.outlook->here.newest = status::NewestImage{.lag = 100ms};
  EXPECT_EQ(view.aged_to(53s).outlook->newest_lag(), 3100ms);
}

TEST_F(Watching, UnknownLagIsNeitherZeroNorHealthy) {
  answer("a", 0, 1);
  answer("b", 0, 1);
  const View view = view_at(0s);
  EXPECT_THAT(metrics(view), Not(HasSubstr("tidemark_site_lag_seconds")));
  EXPECT_EQ(judge(*view.outlook, 30s).health, status::Health::kUnknown);
}

TEST_F(Watching, AnOldRecoveryPointHasItsCauseNamed) {
  auto behind_by = [&](Nanos lag, const std::string& sickness) {
    answer("a", 0, 1).set_lag_ns(lag.count());
    Shard& shard = answer("b", kMiB, 1);
    shard.set_lag_ns(lag.count());
    shard.set_sickness(sickness);
    return view_at(0s);
  };
  EXPECT_FALSE(behind_by(4s, "its disk hangs").outlook->stall);

  const View busy = behind_by(6s, "");
  EXPECT_THAT(metrics(busy), HasSubstr("cause=\"backlog\"} 1"));
  EXPECT_THAT(busy.outlook->here.problems, testing::IsEmpty());

  const View sick = behind_by(6s, "its disk hangs");
  EXPECT_THAT(metrics(sick), HasSubstr("cause=\"b\"} 1"));
  EXPECT_THAT(sick.outlook->here.problems.at(0), HasSubstr("machine b: its disk hangs"));
  EXPECT_EQ(sick.outlook->survives_one_loss, false);
}

TEST_F(Watching, SmallLagDoesNotHideAnUnprotectedVolume) {
  answer("a", 0, 1).set_lag_ns(1);
  answer("b", 0, 1).set_lag_ns(1);
  status::Outlook outlook = *view_at(0s).outlook;
  outlook.here.coverage.unprotected_volumes = {"db7.log"};
  EXPECT_THAT(headline(outlook), HasSubstr("of writes, and ALL of db7.log"));
  EXPECT_EQ(judge(outlook, 30s).health, status::Health::kCritical);
}

TEST_F(Watching, BadBlocksAreAProblemAndAScrubThatNeverEndedHasNoAge) {
  Shard& rotten = answer("a", 0, 1);
  rotten.mutable_blocks()->set_bad(3);
  rotten.mutable_blocks()->set_first_bad("a at 4096");
  answer("b", 0, 1).mutable_blocks()->set_scrub_age_ns(1);
  const admin::proto::NodeStatus own = answers_.nodes.at("a");
  EXPECT_FALSE(status::total_blocks(answers_).scrub_age);
  View view = view_at(0s);
  view.own = own;
  EXPECT_THAT(view.outlook->here.problems, testing::Contains(HasSubstr("3 bad blocks in a")));
  EXPECT_THAT(metrics(view), testing::ContainsRegex("tidemark_shard_bad_blocks\\{.*\\} 3"));
  EXPECT_THAT(metrics(view), Not(HasSubstr("scrub_age")));
}

TEST_F(Watching, AScrubThatIsBehindIsAProblem) {
  answer("a", 0, 1).mutable_blocks()->set_scrub_age_ns(Nanos(29 * 24h).count());
  answer("b", 0, 1).mutable_blocks()->set_scrub_age_ns(Nanos(31 * 24h).count());
  const auto problems = view_at(0s).outlook->here.problems;
  EXPECT_THAT(problems, testing::Contains(HasSubstr("behind with the scrub of b")));
  EXPECT_THAT(problems, Not(testing::Contains(HasSubstr("behind with the scrub of a"))));
}

TEST_F(Watching, NameCannotBreakOutOfItsLabel) {
  config_.group = "x\"} 1\nforged\\";
  EXPECT_THAT(metrics({}), HasSubstr(R"({group="x\"} 1\nforged\\",site="east")"));
}

TEST_F(Watching, TimelineKeepsTheWorstOfEachStepAndOneHour) {
  Timeline timeline;
  for (Nanos time{}; time < 2h; time += 1s) {
    answer("a", 0, 1).set_lag_ns(time % 2s == 0s ? 1 : 7);
    timeline.add(*view_at(time).outlook);
  }
  EXPECT_EQ(timeline.points().size(), 1800);
  EXPECT_EQ(timeline.points().back().lag, 7ns);
}

}  // namespace
}  // namespace tidemark::monitor
