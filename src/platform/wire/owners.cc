#include "wire/owners.h"

#include <algorithm>

namespace tidemark::wire {
namespace {

bool add_move(Epoch& epoch, const std::string& shard, const Owner& owner) {
  if (!is_later(owner, last_move(epoch, shard))) return false;
  (*epoch.mutable_moves())[shard] = owner;
  return true;
}

}  // namespace

const Owner& last_move(const Epoch& epoch, const std::string& shard) {
  const auto found = epoch.moves().find(shard);
  return found == epoch.moves().end() ? Owner::default_instance() : found->second;
}

bool is_later(const Owner& a, const Owner& b) {
  auto rank = [](const Owner& owner) {
    return std::tuple(owner.number(), owner.began().lsn(), std::string_view(owner.node()));
  };
  return rank(a) > rank(b);
}

bool supersedes(const Epoch& theirs, const Epoch& ours, const std::string& shard) {
  if (theirs.number() != ours.number()) return theirs.number() > ours.number();
  return is_later(last_move(theirs, shard), last_move(ours, shard));
}

Epoch with_move(Epoch epoch, const std::string& shard, const Owner& owner) {
  add_move(epoch, shard, owner);
  return epoch;
}

bool lacks_moves_of(const Epoch& epoch, const Epoch& other) {
  return std::ranges::any_of(other.moves(), [&](const auto& move) {
    return is_later(move.second, last_move(epoch, move.first));
  });
}

bool add_moves_of(Epoch& epoch, const Epoch& other) {
  bool has_changed = false;
  for (const auto& [shard, owner] : other.moves()) has_changed |= add_move(epoch, shard, owner);
  return has_changed;
}

}  // namespace tidemark::wire
