// A copy of whole volumes may come faster than they take it. It is then held back, so that its
// records are applied from memory: reading them back would halve the applier's speed.
#pragma once

#include "store/store.h"

namespace tidemark::store {

inline constexpr std::uint64_t kLeadOfACopy = 48 * kMiB;
// With what is under way when it is held back.
inline constexpr std::uint64_t kMostCopyBytesInMemory = kLeadOfACopy + 64 * kMiB;

// Only for a store that may apply all that is durable.
inline bool should_hold_copy_back(const Store& store) {
  return store.durable() - store.applied() > kLeadOfACopy;
}

}  // namespace tidemark::store
