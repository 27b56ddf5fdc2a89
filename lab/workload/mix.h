// What kind of engine a load imitates.
#pragma once

#include <cstdint>

namespace tidemark::workload {

inline constexpr double kMeanLogSectors = 2.55;
inline constexpr unsigned kLeastBulkSectors = 128;

struct Mix {
  unsigned page_sectors = 8;
  double page_share = 1;          // Of log writes: those that a page follows.
  double bulk_share = 0;          // Of page writes: those of 64 KiB to 1 MiB.
  double flush_share = 0;         // Of page writes: those that a flush follows.
  double busiest_host_share = 0;  // Of all writes, at least.
  bool rewrites_log_tail = false;
  bool is_bursty = false;  // Poisson arrivals with surges, in place of one write in each slot.

  bool operator==(const Mix&) const = default;
};

inline constexpr Mix kMailMix{};
inline constexpr Mix kLargePageMix{.page_sectors = 64};
// The page share keeps the mean write at 2.7 KB.
inline constexpr Mix kPeakMix{.page_sectors = 16,
                              .page_share = 0.255,
                              .flush_share = 0.05,
                              .busiest_host_share = 0.09,
                              .rewrites_log_tail = true,
                              .is_bursty = true};
inline constexpr Mix kBulkMix = [] {
  Mix mix = kPeakMix;
  mix.bulk_share = 0.01;
  return mix;
}();
inline constexpr Mix kHotHostMix = [] {
  Mix mix = kPeakMix;
  mix.busiest_host_share = 0.5;
  return mix;
}();

double mean_write_bytes(const Mix& mix);  // Turns bytes a second into writes a second.

}  // namespace tidemark::workload
