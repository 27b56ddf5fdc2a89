// The id of a snapshot that a backup key makes begins with a hash of the key's name. Copies and
// commands take all that has one id for one snapshot, so that key must not be able to use
// another's.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace tidemark::history {

inline std::uint64_t as_backup_id(std::uint64_t id, std::string_view key) {
  return std::uint64_t{XXH32(key.data(), key.size(), 0)} << 32U | (id & UINT32_MAX);
}

}  // namespace tidemark::history
