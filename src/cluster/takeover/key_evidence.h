// Reads a shard's key, and finds out whether it may be from a backup; see site/continuity.h.
#pragma once

#include "mirror/shard_key.h"
#include "site/continuity.h"
#include "wire/register.h"

namespace tidemark::takeover {

// `done` gets the doubt that applies to `key`. `lifetime` guards that, and must end with `key`.
inline void read_key_with_doubt(env::Etcd& etcd, wire::Register<mirror::ShardKey>& key,
                                const Lifetime& lifetime, Callback<Result<site::Doubt>> done) {
  auto read = [&key](Callback<> then) {
    key.read([then = std::move(then)](const Status&) mutable { then(); });
  };
  auto check = [&key, done = std::move(done)](const Result<site::Doubt>& doubt) mutable {
    doubt && !key.is_known() ? done(fail("{}", key.problem())) : done(doubt);
  };
  site::read_as_evidence(etcd, lifetime.guard(read), lifetime.guard(std::move(check)));
}

// The same, but `done` gets whether the key's value is doubted.
inline void read_key_as_evidence(env::Etcd& etcd, wire::Register<mirror::ShardKey>& key,
                                 const Lifetime& lifetime, Callback<Result<bool>> done) {
  auto judge = [&key, done = std::move(done)](const Result<site::Doubt>& doubt) mutable {
    if (!doubt) return done(std::unexpected(doubt.error()));
    done(doubt->covers(mirror::KeyState{key.entry(), key.value()}.rests_on()));
  };
  read_key_with_doubt(etcd, key, lifetime, std::move(judge));
}

}  // namespace tidemark::takeover
