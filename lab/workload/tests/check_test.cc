#include <filesystem>

#include "workload/system.h"
#include "workload/tests/rig.h"

namespace tidemark::workload {
namespace {

using testing::HasSubstr;

class Checker : public Rig {
 protected:
  void flip_bit(const std::string& path, std::uint64_t offset) {
    const auto at = static_cast<std::streamoff>(offset);
    std::fstream file(path);
    const int byte = file.seekg(at).get();
    file.seekp(at).put(static_cast<char>(byte ^ 4));
  }

  WriteId first(const Record& record, const Choice& chosen) {
    WriteId found = WriteId::kNone;
    record.for_each([&](WriteId id, const Write& write) {
      if (found == WriteId::kNone && chosen(id, write)) found = id;
    });
    if (found == WriteId::kNone) throw std::runtime_error("the record has no such write");
    return found;
  }
};

TEST_F(Checker, PassesEveryTruePrefixAndCountsItsLoss) {
  const Record record = load();
  for (const double share : {0.0, 0.1, 0.5, 0.9}) {
    const Nanos cut = moment(record, share);
    std::uint64_t lost = 0;
    Nanos oldest = kNever;
    record.for_each([&](WriteId, const Write& write) {
      if (write.submitted < cut) return;
      ++lost;
      oldest = std::min(oldest, write.acknowledged);
    });
    const CheckReport report = check_image(record, submitted_before(cut));
    EXPECT_TRUE(report.passed()) << report.violation;
    // A write that raced with the one that overwrote it cannot be shown to be lost.
    EXPECT_LE(report.loss.writes, lost);
    EXPECT_GT(report.loss.writes, lost / 2);
    EXPECT_GE(report.loss.oldest_acknowledged_boot_ns, oldest.count());
  }
}

TEST_F(Checker, CountsTheLossExactlyWhenNothingIsOverwritten) {
  options_.overwrite = false;
  const Record record = load();
  const Nanos cut = moment(record, 0.5);
  std::uint64_t bytes = 0;
  record.for_each([&](WriteId, const Write& write) {
    if (write.submitted >= cut) bytes += write.sectors() * kSector;
  });
  make_image(volumes_, record, submitted_before(cut));
  EXPECT_EQ(check_volumes(false).loss.bytes, bytes);
  EXPECT_EQ(check_volumes(true).verdict, Verdict::kWritesMissing);
}

TEST_F(Checker, PassesPrefixesWithTrimsAndFailsALostTrim) {
  options_.zeroing_share = 0.2;
  const Record record = load();
  EXPECT_EQ(check_volumes().violation, "");
  for (const double share : {0.2, 0.5, 0.8}) {
    EXPECT_EQ(check_image(record, submitted_before(moment(record, share))).violation, "");
  }
  const auto data_only = [](WriteId, const Write& write) { return !write.zeroes(); };
  EXPECT_EQ(check_image(record, data_only).verdict, Verdict::kOrderBroken);
}

TEST_F(Checker, FailsACopyMadeVolumeByVolume) {
  const Record record = load();
  std::vector<Nanos> copied_at(record.volumes().size());
  for (double share = 0.05; Nanos & time : copied_at) time = moment(record, share += 0.07);
  const auto copied = [&](WriteId, const Write& write) {
    return write.submitted < copied_at[write.volume];
  };
  EXPECT_EQ(check_image(record, copied).verdict, Verdict::kOrderBroken);
}

TEST_F(Checker, FailsACopyThatLacksOneLogWriteAndNamesIt) {
  const Record record = load();
  const WriteId page =
      first(record, [](WriteId, const Write& write) { return write.kind == WriteKind::kPage; });
  const WriteId log = record[page].depends_on;
  const CheckReport report = check_image(record, [&](WriteId id, auto&) { return id != log; });
  EXPECT_EQ(report.verdict, Verdict::kOrderBroken);
  EXPECT_THAT(report.violation, HasSubstr(record.describe(log)));
}

TEST_F(Checker, FailsAFlippedBitAndAStrayByteInUnwrittenSpace) {
  load();
  for (const std::uint64_t offset : {std::uint64_t{600}, 16 * kMiB - 1}) {
    EXPECT_TRUE(check_volumes().passed());
    flip_bit(volumes_ + "/db2.log", offset);
    const CheckReport report = check_volumes();
    EXPECT_EQ(report.verdict, Verdict::kWrongBytes);
    EXPECT_THAT(report.violation, HasSubstr(fmt::format("byte {} of db2.log", offset / 512 * 512)));
    flip_bit(volumes_ + "/db2.log", offset);
  }
}

TEST_F(Checker, FailsVolumesThatWereSwapped) {
  load();
  std::swap(options_.exports[0].uri, options_.exports[2].uri);
  EXPECT_THAT(check_volumes().violation, HasSubstr("misplaced"));
}

TEST_F(Checker, FailsAnUnderstatedLag) {
  const Record record = load();
  make_image(volumes_, record, submitted_before(moment(record, 0.5)));
  const std::int64_t oldest = check_volumes(false).loss.oldest_acknowledged_boot_ns;
  const auto verdict_on = [&](std::int64_t lag_ns) {
    Manifest manifest = record.manifests()[0];
    manifest.lag_samples = {{"west", oldest, oldest + 1000, lag_ns}};
    must(write_manifest(options_.record, manifest));
    return check_volumes(false).verdict;
  };
  EXPECT_EQ(verdict_on(1000), Verdict::kPassed);
  EXPECT_EQ(verdict_on(999), Verdict::kLagUnderstated);
  EXPECT_EQ(verdict_on(-1), Verdict::kPassed);
}

TEST_F(Checker, JudgesANewestImageByItsOwnLagAndEachWithheldDatabaseByItself) {
  const Record record = load();
  const std::string withheld = record.volumes()[0].substr(0, record.volumes()[0].find('.') + 1);
  const auto check = [&](double log_share, double data_share, double served_share) {
    const Nanos log = moment(record, log_share), data = moment(record, data_share);
    const Nanos served = moment(record, served_share);
    make_image(volumes_, record, [&](WriteId, const Write& write) {
      const std::string& name = record.volumes()[write.volume];
      const bool is_log = name.ends_with("log");
      return write.submitted < (!name.starts_with(withheld) ? served : is_log ? log : data);
    });
    Exports exports = must(image_files(volumes_));
    for (Export& one : exports) one.volume += one.volume.starts_with(withheld) ? "@stale" : "";
    return must(run_check({.exports = exports, .record = options_.record}));
  };
  EXPECT_THAT(check(0.2, 0.4, 0.8).violation, HasSubstr("in withheld"));
  const CheckReport right = check(0.2, 0.2, 0.8);
  EXPECT_EQ(right.violation, "");
  EXPECT_EQ(right.withheld_databases.size(), 1);

  const std::int64_t oldest = right.loss.oldest_acknowledged_boot_ns;
  for (const std::int64_t newest_lag_ns : {1000, 999}) {
    Manifest manifest = record.manifests()[0];
    manifest.lag_samples = {{"west", oldest, oldest + 1000, oldest, 0, newest_lag_ns}};
    must(write_manifest(options_.record, manifest));
    EXPECT_EQ(check(0.2, 0.2, 0.8).passed(), newest_lag_ns == 1000);
  }
}

TEST_F(Checker, VerifiesARunThatContinuesAfterAFailover) {
  const Record before = load();
  const Nanos cut = moment(before, 0.6);
  make_image(volumes_, before, submitted_before(cut));
  options_.after = std::exchange(options_.record, folder_ + "/second");
  const Record both = load();
  const CheckReport report = check_volumes();
  EXPECT_EQ(report.violation, "");
  EXPECT_GT(report.lost_in_earlier_runs, 0);

  const Nanos too_early = moment(before, 0.1);
  const auto rolled_back = [&](WriteId id, const Write& write) {
    return run_of(id) == 2 || write.submitted < too_early;
  };
  EXPECT_EQ(check_image(both, rolled_back).verdict, Verdict::kOrderBroken);
}

TEST_F(Checker, TrustsOnlyDependenciesAcrossParts) {
  options_.chain_share = 0.8;
  options_.part = {0, 2};
  must(run_load(options_));
  EXPECT_THAT(run_check({options_.exports, options_.record}).error().message,
              HasSubstr("run-1.part-1.manifest"));
  options_.part = {1, 2};
  const Record record = load();
  EXPECT_EQ(check_volumes().violation, "");
  const auto part = [&](std::size_t wanted) {
    return [&, wanted](WriteId id, const Write&) { return record.stream(id).manifest == wanted; };
  };
  EXPECT_EQ(check_image(record, part(0)).violation, "");
  EXPECT_THAT(check_image(record, part(1)).violation, HasSubstr("depends on beacon write"));
}

TEST_F(Checker, MergesFindingsFromSeveralMachines) {
  const Record record = load();
  const Exports& all = options_.exports;
  const CheckOptions merge{.record = options_.record, .findings = {folder_ + "/a", folder_ + "/b"}};
  make_image(volumes_, record, submitted_before(moment(record, 0.7)));
  must(save_findings({{all.begin(), all.begin() + 6}, options_.record}, merge.findings[0]));
  must(save_findings({{all.begin() + 6, all.end()}, options_.record}, merge.findings[1]));
  EXPECT_EQ(must(run_check(merge)).violation, "");
  EXPECT_EQ(must(run_check(merge)).loss.writes, check_volumes(false).loss.writes);
  EXPECT_FALSE(run_check({.record = options_.record, .findings = {merge.findings[0]}}));

  make_image(volumes_, record, submitted_before(moment(record, 0.1)));
  must(save_findings({{all.begin() + 6, all.end()}, options_.record}, merge.findings[1]));
  EXPECT_EQ(must(run_check(merge)).verdict, Verdict::kOrderBroken);
}

TEST_F(Checker, RefusesADamagedRecordAndAnUnknownVersion) {
  const Manifest manifest = load().manifests()[0];
  flip_bit(manifest.stream_path(options_.record, 0), 3);
  EXPECT_THAT(Record::open(options_.record).error().message, HasSubstr("checksum"));
  EXPECT_THAT(parse_manifest(R"({"load_record_version": 2})").error().message,
              HasSubstr("version 2"));
}

}  // namespace
}  // namespace tidemark::workload
