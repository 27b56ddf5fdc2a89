// Judges an image against the record of the load that wrote it: every byte, write order (P1) and
// the lag that was reported (P3). Nothing may write to the volumes meanwhile.
//
// If some volumes are withheld (NAME@stale), the others are a newest image, and are judged by its
// lag. Each withheld database must be a prefix by itself.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "workload/exports.h"

namespace tidemark::workload {

struct CheckOptions {
  Exports exports;
  std::string record;       // A folder with the files of every part of every run.
  bool expect_all = false;  // The last run must have lost nothing that was acknowledged.
  unsigned threads = 0;     // 0: one a core, up to 16.
  // Files from save_findings. Together with `exports` they must cover every volume.
  std::vector<std::string> findings;
  bool audit_lag = true;  // False for an image that was frozen while the load went on.
};

// Acknowledged writes that the image does not hold.
struct Loss {
  std::uint64_t writes = 0;
  std::uint64_t bytes = 0;
  double seconds = 0;  // From the oldest such acknowledgement to the last of the run.
  std::string oldest;  // That write, in words.
  std::int64_t oldest_acknowledged_boot_ns = 0;
};

enum class Verdict { kPassed, kWrongBytes, kOrderBroken, kLagUnderstated, kWritesMissing };

struct CheckReport {
  Verdict verdict = Verdict::kPassed;
  std::string violation;  // The first one, in words.
  std::uint64_t volumes = 0;
  std::uint64_t bytes_verified = 0;
  std::uint64_t acknowledged = 0;  // Writes of the last run, as are `unanswered` and `loss`.
  std::uint64_t unanswered = 0;
  Loss loss;
  std::uint64_t lost_in_earlier_runs = 0;
  std::vector<std::string> withheld_databases;  // The counts of writes leave them out.
  std::uint64_t lag_samples = 0;                // How many were audited.

  bool passed() const { return verdict == Verdict::kPassed; }
};

// An Error means that no verdict was reached.
Result<CheckReport> run_check(const CheckOptions& options);

// Reads only `options.exports`, and saves what they show for a run_check on another machine.
Status save_findings(const CheckOptions& options, const std::string& path);

}  // namespace tidemark::workload
