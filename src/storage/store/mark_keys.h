// The keys of the marks that this process knows. A process serves one group, whose clients do not
// know its keys, so no data of theirs passes for a mark. Any thread may call; nothing blocks.
//
// Invariant: a process has the key of every mark before it meets one; see setup/key_ring.h.
#pragma once

#include <cstdint>
#include <span>

namespace tidemark::store {

enum class MarkKey : std::uint64_t {};
inline constexpr std::size_t kMostMarkKeys = 256;

// For good. A node calls it before it opens a shard. Until then the only key is zero.
void add_mark_key(MarkKey key);
// Never empty. New marks have the lowest, so that all copies make the same.
std::span<const MarkKey> mark_keys();

}  // namespace tidemark::store
