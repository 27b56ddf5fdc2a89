#include <filesystem>
#include <future>
#include <thread>

#include "workload/schedule.h"
#include "workload/tests/rig.h"

namespace tidemark::workload {
namespace {

using testing::HasSubstr;

using Load = Rig;

TEST_F(Load, KeepsItsScheduleAndWritesEachLogRecordBeforeItsPage) {
  options_.phases = {{4000, 500ms}, {0, 20ms}, {8000, 250ms}};
  const LoadReport report = must(run_load(options_));
  EXPECT_NEAR(report.acknowledged, 4000, 300);
  EXPECT_EQ(report.latency.count, report.acknowledged);
  EXPECT_EQ(report.by_host.size(), kHosts);
  EXPECT_GE(report.latency.max, report.service.max);

  const Record record = must(Record::open(options_.record));
  std::uint64_t chained = 0;
  record.for_each([&](WriteId, const Write& write) {
    if (write.kind == WriteKind::kLog) {
      chained += write.depends_on != WriteId::kNone ? 1 : 0;
      return;
    }
    ASSERT_TRUE(record.contains(write.depends_on));
    EXPECT_EQ(record[write.depends_on].kind, WriteKind::kLog);
    EXPECT_LE(record[write.depends_on].acknowledged, write.submitted);
  });
  EXPECT_GT(chained, 0);
  EXPECT_EQ(check_volumes().violation, "");
}

TEST(BurstySchedule, KeepsTheMeanRateAndSurges) {
  int all = 0;
  int in_surges = 0;
  for (Schedule due({{10'000, 20s}}, true, 1, 0ns, 7); due.due() != kNever; due.advance(), ++all) {
    in_surges += due.due() % 5s >= 4750ms ? 1 : 0;
  }
  EXPECT_NEAR(all, 200'000, 2000);
  EXPECT_NEAR(in_surges, 15'000, 500);
}

TEST_F(Load, BulkWritesAndRewrittenTailsAreCheckedToo) {
  options_.phases = {{4000, 500ms}};
  options_.mix = kBulkMix;
  options_.mix.bulk_share = 0.1;
  const Record record = load();
  std::optional<WriteId> last_bulk;
  std::map<std::uint64_t, std::uint64_t> log_ends;
  int rewrites = 0;
  record.for_each([&](WriteId id, const Write& write) {
    if (write.sectors() > 256) last_bulk = id;
    if (write.kind != WriteKind::kLog) return;
    rewrites += std::exchange(log_ends[write.volume], write.end()) == write.sector + 1U ? 1 : 0;
  });
  EXPECT_GT(rewrites, 0);
  ASSERT_TRUE(last_bulk);
  EXPECT_EQ(check_volumes().violation, "");
  const Write& bulk = record[*last_bulk];
  const auto but_the_bulk = [&](WriteId id, const Write& write) {
    return id != *last_bulk && (write.volume != bulk.volume || write.submitted < bulk.submitted);
  };
  const CheckReport lacking = check_image(record, but_the_bulk);
  EXPECT_TRUE(!lacking.passed() || lacking.loss.writes > 0);
}

TEST_F(Load, EveryModeLeavesARightImage) {
  options_.phases = {{1000, 200ms}};
  options_.mix = kLargePageMix;
  options_.content = Content::kEncrypted;
  for (const auto mode : {Durability::kLogFua, Durability::kFua, Durability::kFlush}) {
    options_.durability = mode;
    load();
    const CheckReport report = check_volumes();
    EXPECT_EQ(report.violation, "");
    EXPECT_GT(report.acknowledged, 150);
    options_.after = options_.record;
  }
}

TEST_F(Load, RecordsWhatAKilledHostLeftUnansweredAndGoesOnWhenItReturns) {
  kill_host(0);
  start_host(0, {"--filter=delay", "file", "dir=" + volumes_, "wdelay=1000"});
  std::atomic<bool> stop = false;
  std::promise<void> silent;
  std::once_flag once;
  options_.stop = &stop;
  options_.phases = {{500, 600s}};
  options_.relocate = [&] {
    std::call_once(once, [&] { silent.set_value(); });
    return options_.exports;
  };
  auto running = std::async(std::launch::async, run_load, options_);
  silent.get_future().wait();
  kill_host(0);
  const std::string log = volumes_ + "/db0.log";
  const auto untouched = std::filesystem::last_write_time(log);
  start_host(0);
  while (std::filesystem::last_write_time(log) == untouched) std::this_thread::sleep_for(5ms);
  stop = true;

  const LoadReport report = must(running.get());
  EXPECT_GT(report.unanswered, 0);
  EXPECT_GT(report.disconnects, 0);
  const CheckReport check = check_volumes();
  EXPECT_EQ(check.violation, "");
  EXPECT_EQ(check.unanswered, report.unanswered);
}

TEST_F(Load, NoticesReadsThatMissAnAcknowledgedWrite) {
  for (int host = 0; host < kHosts; ++host) {
    kill_host(host);
    start_host(host, {"null", "16M"});
  }
  options_.read_share = 1;
  EXPECT_GT(must(run_load(options_)).wrong_reads, 0);
}

TEST_F(Load, PageReadsAreRightOnASoundServerAndWrongOnOneThatForgets) {
  options_.phases = {{4000, 500ms}};
  options_.read_share = 0;
  options_.page_reads = 0.6;
  const LoadReport sound = must(run_load(options_));
  EXPECT_GT(sound.reads, 0);
  EXPECT_LE(sound.reads, 1200);
  EXPECT_EQ(sound.read_latency.count, sound.reads);
  EXPECT_EQ(sound.wrong_reads, 0);

  for (int host = 0; host < kHosts; ++host) {
    kill_host(host);
    start_host(host, {"null", "16M"});
  }
  options_.record += "-2";
  const LoadReport forgetful = must(run_load(options_));
  EXPECT_GT(forgetful.reads, 0);
  EXPECT_EQ(forgetful.wrong_reads, forgetful.reads);
}

TEST_F(Load, TimesOnlyItsWindowAndRecordsAll) {
  const Window never;
  options_.window = &never;
  const LoadReport report = must(run_load(options_));
  EXPECT_GT(report.acknowledged, 0);
  EXPECT_EQ(report.latency.count + report.acknowledged_in_window, 0);
  EXPECT_EQ(check_volumes().acknowledged, report.acknowledged);
}

TEST_F(Load, RefusesAnUnreachableVolumeAndARecordInUse) {
  kill_host(1);
  EXPECT_THAT(run_load(options_).error().message, HasSubstr("cannot reach volume"));
  start_host(1);
  load();
  EXPECT_THAT(run_load(options_).error().message, HasSubstr("--after"));
}

}  // namespace
}  // namespace tidemark::workload
