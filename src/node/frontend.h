// A source shard's reads and writes: puts each in journal order, and answers it once it is as
// durable as it asked for and no cut holds it. Loop thread only.
#pragma once

#include <deque>
#include <memory>

#include "cut/gate.h"
#include "nbd/backend.h"
#include "store/store.h"

namespace tidemark::node {

class Frontend : public std::enable_shared_from_this<Frontend> {
 public:
  // Without a gate, nothing is held.
  Frontend(store::Store& store, cut::Gate* gate) : store_(&store), gate_(gate) {}

  // The export may outlive the store and the gate, if close() was called before they went.
  std::shared_ptr<nbd::Export> open(VolumeId volume);
  void on_store_progress();
  // Fails every request that is not answered yet, and all later ones.
  void close(const Error& reason);

 private:
  class Volume;

  // A write, or zeroes if `data` is empty.
  struct Change {
    Extent extent;
    ByteView data;
    bool fua = false;
    Callback<Status> done;
  };
  struct Blocked {
    Change change;
    std::unique_ptr<Bytes> copy;  // What change.data points into.
  };
  struct Pending {
    Lsn until{};
    Extent extent;  // Of a FUA write; else empty.
    std::optional<cut::Ticket> ticket;
    Callback<Status> done;
  };

  void change(Change change);
  bool try_append(Change& change);
  void flush(Callback<Status> done);
  template <typename T>
  Callback<Result<T>> when_showable(const Extent& extent, Callback<Result<T>> done);
  void await_showable(const Extent& extent, Callback<Status> done);
  std::optional<cut::Ticket> sequence();
  void answer(Pending pending);

  store::Store* store_;  // Null once closed.
  cut::Gate* gate_;
  Error closed_because_;
  std::deque<Blocked> blocked_;  // Waiting for room in the journal. The NBD server bounds them.
  std::deque<Pending> until_written_;
  std::deque<Pending> until_durable_;
};

}  // namespace tidemark::node
