#include "refer/anchors.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidemark::refer {

std::uint64_t hash_anchor(const char* at) { return XXH3_64bits(at, kAnchorBytes); }

}  // namespace tidemark::refer
