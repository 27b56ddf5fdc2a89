// Reads that have met a bad block, and wait for another copy to give it. Loop thread only.
//
// A read fails on evidence, and never because the mending is slow: every copy has said that it
// lacks the block, or for some seconds none has given any block at all.
#pragma once

#include <map>

#include "store/store.h"

namespace tidemark::store {

class MendingReads {
 public:
  using Read = std::function<void(const Extent&, Callback<Result<Bytes>>)>;

  // `mender` must outlive this. `read` makes one try.
  MendingReads(env::Env env, const Store::Mender& mender, Read read)
      : env_(env), mender_(mender), read_(std::move(read)) {}

  void add(const Extent& extent, Callback<Result<Bytes>> done);

 private:
  struct Waiting {
    Extent extent;
    Callback<Result<Bytes>> done;
    Nanos began{};
    Nanos round_began{};
    int rounds = 0;
    std::unique_ptr<env::Timer> timer;
    Lifetime step;
  };

  void begin_round(std::uint64_t id);
  void await_round(std::uint64_t id);
  void end_round(std::uint64_t id, bool has_stalled);
  void set_timer(Waiting& waiting, Nanos delay, Callback<> then) const;

  env::Env env_;
  const Store::Mender& mender_;
  Read read_;
  std::map<std::uint64_t, Waiting> waiting_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tidemark::store
