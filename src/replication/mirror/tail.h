// A neighbour's copy of the end of one shard's journal: consecutive runs, in memory.
#pragma once

#include <boost/circular_buffer.hpp>
#include <memory>
#include <span>

#include "base/ids.h"
#include "base/result.h"
#include "mirror/run.h"
#include "mirror/tail_cuts.h"

namespace tidemark::mirror {

class Tail {
 public:
  Tail(std::string shard, std::uint64_t id);
  Tail(Tail&&) = default;
  Tail& operator=(Tail&&) = default;

  Status append(const Run& run);  // Checks it, and copies it.
  // Drops the runs that end by `lsn`. The shard's own disk has come as far as `durable`.
  void trim(Lsn lsn, Lsn durable);
  // Moves its oldest runs, up to about `bytes`, into a tail of their own. That may take the
  // beginning of a write, and leave begin() past end().
  Tail split_off(std::uint64_t bytes);

  void fence_under(const proto::ShardKey& key) { *summary_.mutable_fenced_under() = key; }

  TailCuts& cuts() { return cuts_; }  // No other member function touches them but encode().

  const std::string& shard() const { return summary_.shard(); }
  std::uint64_t id() const { return summary_.id(); }
  Lsn begin() const { return Lsn{summary_.begin()}; }
  Lsn received() const { return received_; }
  Lsn end() const { return Lsn{summary_.end()}; }  // Of the last whole run.
  std::uint64_t memory_bytes() const { return memory_bytes_; }
  // With the runs from `from` towards end(), until they reach `max_bytes`.
  proto::Tail part(Lsn from, std::uint64_t max_bytes) const;

  // The file of a fenced tail. These take long, so they belong on a worker.
  Bytes encode() const;
  static Result<Tail> decode(ByteView file);

 private:
  // Small runs share a block of memory, so that most need no allocation.
  using Block = std::shared_ptr<char[]>;  // NOLINT(*-avoid-c-arrays)
  struct Held : Run {
    Block block;
  };

  Held hold(const Run& run);
  void push(Held run);
  Held pop();

  proto::Tail summary_;  // Without runs or cuts.
  TailCuts cuts_;
  boost::circular_buffer<Held> runs_;
  Block block_;
  std::span<char> room_;  // The rest of it.
  Lsn received_{};        // Zero before the first run.
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace tidemark::mirror
