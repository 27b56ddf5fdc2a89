#include "workload/check.h"

#include <algorithm>
#include <numeric>

#include "workload/prefix.h"
#include "workload/system.h"

namespace tidemark::workload {
namespace {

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

void measure_loss(const Record& record, const Prefix& prefix, CheckReport& report) {
  const std::vector<Manifest>& manifests = record.manifests();
  const unsigned last_run = manifests.back().run;
  std::vector<Nanos> last_acknowledged(manifests.size());
  std::vector<std::int64_t> lost(last_run + 1), held(last_run + 1);  // By run.
  record.for_each([&](WriteId id, const Write& write) {
    const bool last = run_of(id) == last_run;
    if (last) ++(write.answered() ? report.acknowledged : report.unanswered);
    if (!write.answered()) return;
    Nanos& latest = last_acknowledged[record.stream(id).manifest];
    latest = std::max(latest, write.acknowledged);
    const bool holds = prefix.holds(id);
    ++(holds ? held : lost)[run_of(id)];
    if (holds) return;
    ++(last ? report.loss.writes : report.lost_in_earlier_runs);
    if (last) report.loss.bytes += write.sectors * kSector;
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
      if (sample.lag_ns < 0) continue;
      ++report.lag_samples;
      const Nanos answered(sample.answered_at_boot_ns);
      const Nanos lag(sample.lag_ns);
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
  auto findings = examine(*record, options.exports, options.threads);
  TRY(findings);
  for (const std::string& path : options.findings) {
    const auto encoded = read_file(path);
    TRY(encoded);
    const Status merged = merge_findings(*record, *encoded, *findings);
    if (!merged) return fail("{}: {}", path, merged.error().message);
  }

  CheckReport report;
  TRY(judge_bytes(*record, *findings, report));
  const Prefix prefix(*record, std::move(*findings));
  if (const auto violation = prefix.first_violation()) {
    reject(report, Verdict::kOrderBroken, *violation);
  }
  measure_loss(*record, prefix, report);
  if (options.audit_lag) audit_lag(*record, prefix, report);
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
