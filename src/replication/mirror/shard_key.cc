#include "mirror/shard_key.h"

#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::mirror {

Result<KeyState> parse_key(const std::string& shard, Result<env::Entry> entry) {
  TRY(entry);
  KeyState state{std::move(*entry)};
  if (state.entry.value.empty()) return state;
  state.shard_key = wire::unpack<ShardKey>(state.entry.value).value_or(ShardKey{});
  TRY(wire::check_format("etcd's " + key_of(shard), state.shard_key.format(), kVersion));
  return state;
}

ShardKey alone_after(const ShardKey& last, std::uint64_t epoch, const wire::Owner& owner) {
  ShardKey next;
  next.set_format(kVersion);
  next.set_epoch(epoch);
  next.set_serial(last.serial() + 1);
  if (owner.number() != 0) *next.mutable_owner() = owner;
  if (last.epoch() == epoch && last.has_won()) *next.mutable_won() = last.won();
  return next;
}

}  // namespace tidemark::mirror
