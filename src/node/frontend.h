// A source shard's reads and writes: puts each in journal order, and answers it once it is as
// durable as it asked for, a takeover would find it, and no cut holds it. Loop thread only.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cut/gate.h"
#include "mirror/guard.h"
#include "nbd/backend.h"
#include "store/store.h"

namespace tidemark::node {

class Frontend : public std::enable_shared_from_this<Frontend> {
 public:
  // Without a gate and a guard, only the store is waited for.
  Frontend(store::Store& store, cut::Gate* gate, const mirror::Guard* guard = nullptr)
      : store_(&store), gate_(gate), guard_(guard) {}

  // The export may outlive those three, if close() was called before they went.
  std::shared_ptr<nbd::Export> open(VolumeId volume);
  // The exports of `volume` that are open now read and change nothing more.
  void withdraw(VolumeId volume);
  // Call when the store's marks or the guard's have moved.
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
    Extent extent;  // Of a write; else empty.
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
  Lsn answerable() const;
  void answer(Pending pending);

  store::Store* store_;  // Null once closed.
  cut::Gate* gate_;
  const mirror::Guard* guard_;
  Error closed_because_;
  std::map<VolumeId, std::uint64_t> withdrawals_;            // How many there have been.
  std::map<std::uint64_t, Callback<const Error&>> reading_;  // In the store.
  std::uint64_t last_read_ = 0;
  std::deque<Blocked> blocked_;  // Waiting for room in the journal. The NBD server bounds them.
  std::deque<Pending> until_written_;
  std::deque<Pending> until_durable_;
};

}  // namespace tidemark::node
