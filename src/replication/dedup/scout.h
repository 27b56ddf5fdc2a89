// Tells the volumes whose bytes come again, there or on another volume, from those where a search
// would gain nothing. It keeps one sample of about every 16 KiB, in 1 MiB, and so sees 2 GiB back.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"

namespace tidemark::dedup {

class Scout {
 public:
  // Call for all that is sent. True if `data` should be searched and remembered.
  bool look_at(VolumeId volume, ByteView data);

 private:
  struct Sample {
    VolumeId volume{};
    std::uint32_t tag = 0;
  };

  void credit(VolumeId volume);

  std::vector<Sample> samples_;
  absl::flat_hash_map<VolumeId, std::uint64_t> credits_;  // Bytes still to be searched.
};

}  // namespace tidemark::dedup
