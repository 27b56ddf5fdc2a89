// A shard's key in etcd, which changes only by compare-and-swap, and what all of mirror/ shares.
#pragma once

#include <string>

#include "env/etcd.h"
#include "env/network.h"
#include "mirror/mirror.pb.h"
#include "site/patience.h"
#include "wire/owners.h"

namespace tidemark::mirror {

using proto::ShardKey;

inline constexpr std::uint32_t kVersion = 1;
inline constexpr const char* kKeyPrefix = "mirrors/";
inline constexpr const char* kKeeperService = "mirror";
inline constexpr const char* kTakeoverLeaderService = "warden";
// The silence limit is how long a hung node takes to be noticed.
inline constexpr env::ChannelOptions kChannel{.silence_limit = site::kLongestStall};

inline std::string key_of(const std::string& shard) { return kKeyPrefix + shard; }

struct KeyState {
  env::Entry entry;
  ShardKey shard_key;  // A key that does not exist says ALONE.

  // Compares the value too, since an etcd that went backwards uses revisions again.
  bool is(const env::Entry& other) const {
    return entry.revision == other.revision && entry.value == other.value;
  }
  // When its owner last spoke for what it says. See site/continuity.h.
  env::Revision rests_on() const {
    return shard_key.rests_on() != 0 ? env::Revision{shard_key.rests_on()} : entry.revision;
  }
  // Call on a value that anyone else derives from this one: it is no newer evidence.
  void pass_on_to(ShardKey& next) const { next.set_rests_on(std::to_underlying(rests_on())); }
};

Result<KeyState> parse_key(const std::string& shard, Result<env::Entry> entry);

inline bool is_sealed(const ShardKey& key) {
  return key.state() == ShardKey::SEALED || key.state() == ShardKey::HANDING_OVER;
}

inline const wire::Owner& owner_in(const ShardKey& key, std::uint64_t epoch) {
  return key.epoch() == epoch ? key.owner() : wire::Owner::default_instance();
}

// What replaces `last` when the shard's node answers by itself again, with no seal and no mirror.
ShardKey alone_after(const ShardKey& last, std::uint64_t epoch, const wire::Owner& owner);

}  // namespace tidemark::mirror
