// Changes of owner within an epoch; see journal/decisions/handover.md.
//
// A shard's key in etcd decides each one. The epoch then carries the news wherever it goes, and
// everyone keeps the highest that it has seen, since etcd can go backwards.
#pragma once

#include <string>

#include "wire/common.pb.h"

namespace tidemark::wire {

// Its number is zero, and it names no node, unless the shard was handed over in this epoch.
const Owner& last_move(const Epoch& epoch, const std::string& shard);
inline std::uint64_t owner_number(const Epoch& epoch, const std::string& shard) {
  return last_move(epoch, shard).number();
}

// An etcd that went back can give one number twice. The later seal then has all of the earlier one.
bool is_later(const Owner& a, const Owner& b);
inline bool same(const Owner& a, const Owner& b) { return !is_later(a, b) && !is_later(b, a); }

// Whether `theirs` shows that whoever owns `shard` by `ours` does so no more.
bool supersedes(const Epoch& theirs, const Epoch& ours, const std::string& shard);

// These are for one epoch.
Epoch with_move(Epoch epoch, const std::string& shard, const Owner& owner);  // Unless it is older.
bool lacks_moves_of(const Epoch& epoch, const Epoch& other);
bool add_moves_of(Epoch& epoch, const Epoch& other);  // True if it changed.

}  // namespace tidemark::wire
