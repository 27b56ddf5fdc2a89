// Carries out truncations, one at a time. While one is pending, the store starts nothing else.
// Loop thread only.
//
// The journal file is not touched: one superblock write gives all after the lsn to a new
// incarnation, whose seal the old records lack.
#pragma once

#include <deque>

#include "store/checkpointer.h"
#include "store/overlay.h"

namespace tidemark::store {

class Truncator {
 public:
  struct Parts {
    env::Loop& loop;
    Host& host;
    Superblock& superblock;
    Journal& journal;
    Overlay& overlay;
    Applier& applier;
    Checkpointer& checkpointer;
  };

  explicit Truncator(Parts parts) : parts_(parts) {}

  bool is_pending() const { return !requests_.empty(); }
  // `done` must not destroy the store.
  void request(Lsn lsn, std::uint64_t next_incarnation, Callback<> done) {
    requests_.push_back({lsn, next_incarnation, std::move(done)});
  }
  void pump();

 private:
  struct Request {
    Lsn lsn;
    std::uint64_t next_incarnation;
    Callback<> done;
  };

  void start(Boundary head, const std::optional<pb::Point>& dropped_from);
  void finish(Boundary head, bool drops_staging);

  Parts parts_;
  std::deque<Request> requests_;
  bool has_started_ = false;
};

}  // namespace tidemark::store
