// What the scenarios with a backlog share: the customer's ratios at a tenth of the link.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

inline constexpr double kBurstOfLink = 4.0 / 3;
inline constexpr double kResyncOfLink = 0.9;

// The worst data: it neither compresses nor folds. The volumes are large enough never to wrap.
inline Setup backlog_setup() {
  return {.lab = {.hosts = 12,
                  .split = true,
                  .volume_size = "16GiB",
                  .journal_size = "8MiB",
                  .link = {.bytes_per_second = 30'000'000}},
          .load = {.content = workload::Content::kEncrypted, .overwrite = false},
          .volumes = {.is_cold = true}};
}

}  // namespace tidemark::bench
