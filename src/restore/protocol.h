// Constants that the nodes and the command line share.
#pragma once

#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "restore/restore.pb.h"

namespace tidemark::restore {

using proto::Standing;

inline constexpr std::uint32_t kVersion = 3;
// Of a disk, which a carry-back leaves to the volumes that serve.
inline constexpr std::uint64_t kSpareBytes = 16 * kMiB;

inline std::string service_of(const std::string& shard) { return "restore/" + shard; }

}  // namespace tidemark::restore
