#include "dedup/anchors.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidemark::dedup {

std::uint64_t hash_anchor(const char* at) { return XXH3_64bits(at, kAnchorBytes); }

}  // namespace tidemark::dedup
