// A local copy's end of takeover/local_feed.h: fills in the batches that name records of a tail on
// this node, and passes every message on in order. What the copy has no room for yet stays in the
// tail, so a slow disk takes no memory here. Destroying it cancels it.
#pragma once

#include <deque>

#include "env/env.h"
#include "mirror/run.h"

namespace tidemark::takeover {

class TailReader {
 public:
  // As TailKeeper::read().
  using Fetch = std::function<void(std::uint64_t id, Lsn from, Lsn to,
                                   Callback<Result<mirror::proto::Tail>> done)>;
  struct Events {
    Fetch fetch;
    std::function<bool()> is_full;
    // These two may destroy the reader.
    Callback<ship::proto::ToStandby, Bytes> pass_on;
    Callback<const Error&> on_error;
  };

  // `worker` checks the records, and outlives this.
  TailReader(env::Loop& loop, env::Worker& worker, ship::VolumeSizes volumes, Events events);

  void on_message(ship::proto::ToStandby message, Bytes body);
  void on_room();  // is_full() may have changed.

 private:
  struct Waiting {
    ship::proto::ToStandby message;
    Bytes body;
  };

  static Result<Waiting> fill(Waiting batch, const mirror::proto::Tail& part,
                              const ship::VolumeSizes& volumes);
  void step();
  void on_part(Result<mirror::proto::Tail> part);

  env::Worker& worker_;
  std::shared_ptr<const ship::VolumeSizes> volumes_;
  Events events_;
  std::deque<Waiting> waiting_;
  std::uint64_t waiting_bytes_ = 0;
  bool is_filling_ = false;  // The first that waits.
  std::unique_ptr<env::Timer> step_timer_;
  std::unique_ptr<env::Timer> fetch_timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::takeover
