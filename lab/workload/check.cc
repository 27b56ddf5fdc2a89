#include "workload/check.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "workload/prefix.h"
#include "workload/system.h"

namespace tidemark::workload {
namespace {

std::string database_of(const std::string& volume) { return volume.substr(0, volume.find('.')); }

void reject(CheckReport& report, Verdict verdict, const std::string& violation) {
  if (!report.passed()) return;
  report.verdict = verdict;
  report.violation = violation;
}

Status judge_bytes(const Record& record, const Findings& findings, CheckReport& report) {
  for (const std::string& name : record.volumes()) {
    const auto found = findings.volumes.find(name);
    if (found == findings.volumes.end()) return fail("volume {} of the record was not given", name);
    const auto& [size, wrong_bytes] = found->second;
    ++report.volumes;
    report.bytes_verified += size;
    if (!wrong_bytes.empty()) reject(report, Verdict::kWrongBytes, wrong_bytes);
    for (const Manifest& manifest : record.manifests()) {
      const auto recorded = manifest.sizes.find(name);
      if (recorded == manifest.sizes.end() || recorded->second <= size) continue;
      reject(report, Verdict::kWrongBytes,
             fmt::format("{} has {} bytes, and had {}", name, size, recorded->second));
    }
  }
  return {};
}

using Selection = std::vector<bool>;  // By the record's volume.

// What the other volumes show says nothing of these.
Findings findings_of(const Record& record, Findings findings, const Selection& volumes) {
  record.for_each([&](WriteId id, const Write& write) {
    if (!volumes[write.volume]) findings.marks[record.ordinal(id)] = 0;
  });
  std::erase_if(findings.erased,
                [&](const Erased& one) { return !volumes[record[one.write].volume]; });
  return findings;
}

// Takes the suffix off the withheld exports' names, and gives their databases. A fenced site has
// only such exports, and they are one image.
std::set<std::string> take_withheld(Exports& exports) {
  constexpr std::string_view kSuffix = "@stale";
  std::set<std::string> databases;
  bool is_any_served = false;
  for (Export& one : exports) {
    is_any_served |= !one.volume.ends_with(kSuffix);
    if (!one.volume.ends_with(kSuffix)) continue;
    one.volume.resize(one.volume.size() - kSuffix.size());
    databases.insert(database_of(one.volume));
  }
  return is_any_served ? databases : std::set<std::string>{};
}

// Gives the volumes that are served.
Selection judge_withheld(const Record& record, const Findings& findings, CheckReport& report) {
  Selection served(record.volumes().size(), true);
  for (const std::string& database : report.withheld_databases) {
    Selection its(served.size());
    for (std::size_t volume = 0; volume < its.size(); ++volume) {
      its[volume] = database_of(record.volumes()[volume]) == database;
      if (its[volume]) served[volume] = false;
    }
    const Prefix prefix(record, findings_of(record, findings, its));
    if (const auto violation = prefix.first_violation()) {
      reject(report, Verdict::kOrderBroken,
             fmt::format("in withheld {}, {}", database, *violation));
    }
  }
  return served;
}

void measure_loss(const Record& record, const Prefix& prefix, const Selection& served,
                  CheckReport& report) {
  const std::vector<Manifest>& manifests = record.manifests();
  const unsigned last_run = manifests.back().run;
  std::vector<Nanos> last_acknowledged(manifests.size());
  std::vector<std::int64_t> lost(last_run + 1), held(last_run + 1);  // By run.
  record.for_each([&](WriteId id, const Write& write) {
    if (!served[write.volume]) return;
    const bool last = run_of(id) == last_run;
    if (last) ++(write.answered() ? report.acknowledged : report.unanswered);
    if (!write.answered()) return;
    Nanos& latest = last_acknowledged[record.stream(id).manifest];
    latest = std::max(latest, write.acknowledged);
    const bool holds = prefix.holds(id);
    ++(holds ? held : lost)[run_of(id)];
    if (holds) return;
    ++(last ? report.loss.writes : report.lost_in_earlier_runs);
    if (last) report.loss.bytes += write.sectors() * kSector;
  });

  for (std::size_t i = 0; i < manifests.size(); ++i) {
    const Manifest& manifest = manifests[i];
    const std::int64_t lost_before = std::reduce(lost.begin(), lost.begin() + manifest.run);
    if (held[manifest.run] > 0 && manifest.lost_before >= 0 && lost_before > manifest.lost_before) {
      reject(report, Verdict::kOrderBroken,
             fmt::format("the image holds writes of run {}, but lacks {} or more earlier ones that "
                         "were there when it began",
                         manifest.run, lost_before - manifest.lost_before));
    }
    const Prefix::Gap& gap = prefix.gap(i);
    if (manifest.run != last_run || gap.write == WriteId::kNone) continue;
    const double seconds = to_seconds(last_acknowledged[i] - gap.acknowledged);
    if (seconds < report.loss.seconds) continue;
    report.loss.seconds = seconds;
    report.loss.oldest = record.describe(gap.write);
    report.loss.oldest_acknowledged_boot_ns = gap.acknowledged.count();
  }
}

void audit_lag(const Record& record, const Prefix& prefix, CheckReport& report) {
  for (std::size_t i = 0; i < record.manifests().size(); ++i) {
    const Prefix::Gap& gap = prefix.gap(i);
    for (const LagSample& sample : record.manifests()[i].lag_samples) {
      const Nanos lag(report.withheld_databases.empty() ? sample.lag_ns : sample.newest_lag_ns);
      if (lag < 0ns) continue;
      ++report.lag_samples;
      const Nanos answered(sample.answered_at_boot_ns);
      if (gap.acknowledged >= answered - lag || !report.passed()) continue;
      reject(report, Verdict::kLagUnderstated,
             fmt::format("at {:.6f} s {} reported a lag of {:.6f} s, but it was at least {:.6f} s: "
                         "the image lacks {}",
                         to_seconds(answered), sample.site, to_seconds(lag),
                         to_seconds(answered - gap.acknowledged), record.describe(gap.write)));
    }
  }
}

}  // namespace

Result<CheckReport> run_check(const CheckOptions& options) {
  const auto record = Record::open(options.record);
  TRY(record);
  Exports exports = options.exports;
  const std::set<std::string> withheld = take_withheld(exports);
  auto findings = examine(*record, exports, options.threads);
  TRY(findings);
  for (const std::string& path : options.findings) {
    const auto encoded = read_file(path);
    TRY(encoded);
    const Status merged = merge_findings(*record, *encoded, *findings);
    if (!merged) return fail("{}: {}", path, merged.error().message);
  }

  CheckReport report{.withheld_databases = {withheld.begin(), withheld.end()}};
  TRY(judge_bytes(*record, *findings, report));
  const Selection served = judge_withheld(*record, *findings, report);
  const Prefix prefix(*record, findings_of(*record, std::move(*findings), served));
  if (const auto violation = prefix.first_violation()) {
    reject(report, Verdict::kOrderBroken, *violation);
  }
  measure_loss(*record, prefix, served, report);
  if (options.audit_lag) audit_lag(*record, prefix, report);
  if (options.expect_all && !withheld.empty()) {
    reject(report, Verdict::kWritesMissing, *withheld.begin() + " is withheld");
  }
  if (options.expect_all && report.loss.writes > 0) {
    reject(report, Verdict::kWritesMissing,
           fmt::format("{} acknowledged writes are missing, from {} on", report.loss.writes,
                       report.loss.oldest));
  }
  return report;
}

Status save_findings(const CheckOptions& options, const std::string& path) {
  const auto record = Record::open(options.record);
  TRY(record);
  const auto findings = examine(*record, options.exports, options.threads);
  TRY(findings);
  return write_file(path, encode_findings(*record, *findings));
}

}  // namespace tidemark::workload
