// Reads a shard's key, and finds out whether it may be from a backup; see site/continuity.h.
#pragma once

#include "mirror/shard_key.h"
#include "site/continuity.h"
#include "wire/register.h"

namespace tidemark::takeover {

// `done` gets whether it is doubted. `lifetime` guards that, and must end with `key`.
inline void read_key_as_evidence(env::Etcd& etcd, wire::Register<mirror::ShardKey>& key,
                                 const Lifetime& lifetime, Callback<Result<bool>> done) {
  auto read = [&key](Callback<> then) {
    key.read([then = std::move(then)](const Status&) mutable { then(); });
  };
  auto judge = [&key, done = std::move(done)](const Result<site::Doubt>& doubt) mutable {
    if (!doubt) return done(std::unexpected(doubt.error()));
    if (!key.is_known()) return done(fail("{}", key.problem()));
    done(doubt->covers(mirror::KeyState{key.entry(), key.value()}.rests_on()));
  };
  site::read_as_evidence(etcd, lifetime.guard(read), lifetime.guard(std::move(judge)));
}

}  // namespace tidemark::takeover
