#include "mirror/custody.h"

#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::mirror {

Result<KeyState> parse_key(const std::string& shard, Result<env::Entry> entry) {
  TRY(entry);
  KeyState state{std::move(*entry)};
  if (state.entry.value.empty()) return state;
  state.custody = wire::unpack<Custody>(state.entry.value).value_or(Custody{});
  TRY(wire::check_format("etcd's " + key_of(shard), state.custody.format(), kVersion));
  return state;
}

Custody alone_after(const Custody& last, std::uint64_t epoch, const wire::Owner& owner) {
  Custody next;
  next.set_format(kVersion);
  next.set_epoch(epoch);
  next.set_serial(last.serial() + 1);
  if (owner.number() != 0) *next.mutable_owner() = owner;
  return next;
}

}  // namespace tidemark::mirror
