// Constants that the nodes and the command line share.
#pragma once

#include <string>

#include "base/ids.h"
#include "restore/restore.pb.h"

namespace tidemark::restore {

using proto::Standing;

inline constexpr std::uint32_t kVersion = 1;
// How many ranges of one shard are pulled at a time, and so how many orders may be open.
inline constexpr std::size_t kLanes = 6;

inline std::string service_of(const std::string& shard) { return "restore/" + shard; }

}  // namespace tidemark::restore
