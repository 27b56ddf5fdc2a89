#include "base/ids.h"

#include <xxhash.h>

namespace tidemark {

VolumeId volume_id(std::string_view name) { return VolumeId{XXH32(name.data(), name.size(), 0)}; }

}  // namespace tidemark
