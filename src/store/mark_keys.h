// The keys of the marks that this process knows. A process serves one group, whose clients do not
// know its keys, so no data of theirs passes for a mark. Any thread may call; nothing blocks.
//
// Invariant: a process has the key of every mark before it meets one; see setup/key_ring.h.
#pragma once

#include <cstdint>
#include <span>

namespace tidemark::store {

enum class MarkKey : std::uint64_t {};
// Of the first marks. Anyone can work those out, so only a group that may hold some has this key.
inline constexpr MarkKey kPublicMarkKey{0};
inline constexpr std::size_t kMostMarkKeys = 256;

// For good. Until the first call there is only the public key.
void add_mark_key(MarkKey key);
// Never empty. New marks have the lowest, so that all copies make the same.
std::span<const MarkKey> mark_keys();

}  // namespace tidemark::store
