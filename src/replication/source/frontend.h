// A source shard's reads and writes: puts each in journal order, and answers it once it is
// durable, a takeover would find it or another machine has noted it, no other node can have the
// shard, and no cut holds it. A request enters the journal whole, so that no cut parts it.
// Loop thread only.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <variant>

#include "nbd/backend.h"
#include "notes/receipts.h"
#include "store/store.h"
#include "takeover/guard.h"
#include "takeover/switched_gate.h"

namespace tidemark::source {

class Frontend : public std::enable_shared_from_this<Frontend> {
 public:
  // Without a gate and a guard, only the store is waited for. A guard comes with receipts.
  Frontend(store::Store& store, takeover::SwitchedGate* gate, takeover::Guard* guard = nullptr,
           notes::Receipts* receipts = nullptr)
      : store_(&store), gate_(gate), guard_(guard), receipts_(receipts) {}

  // The export may outlive those four, if close() was called before they went.
  std::shared_ptr<nbd::Export> open(VolumeId volume);
  // The exports of `volume` that are open now read and change nothing more.
  void withdraw(VolumeId volume);
  // Call when the store's marks or the guard's have moved.
  void on_store_progress();
  // About how much of the journal must be free for the first write that waits, if that is longer
  // than advertised. Otherwise zero: the backlog leaves room for the others unasked.
  std::uint64_t room_wanted() const;
  // Runs when such a write has to wait, and no store progress may follow. It must not call back.
  void on_room_wanted(Callback<> notify) { on_room_wanted_ = std::move(notify); }
  // Whether it could answer a request of that round, or of none.
  bool has_lease(mirror::Round round = {});
  // Fails every request that is not answered yet, and all later ones.
  void close(const Error& reason);

 private:
  class Volume;

  // A write, or zeroes if `data` is empty.
  struct Change {
    Extent extent;
    ByteView data;
    Callback<Status> done;
    bool is_lent = false;     // `data` lasts as long as `done`, so it goes in a record at a time.
    bool has_begun = false;   // The store's prepared records are this one's.
    bool has_sequel = false;  // The next one is of the same request.
  };
  struct Blocked {
    Change change;
    std::unique_ptr<Bytes> copy;            // What change.data points into, unless that is lent.
    std::vector<Callback<Status>> readers;  // Told when it is journaled, or refused.
  };
  struct Reading {
    Extent extent;
    std::variant<Callback<Result<Bytes>>, Callback<Result<std::vector<Extent>>>> done;
  };
  struct Pending {
    Lsn until{};
    Extent extent;  // Of a write; else empty.
    std::optional<cut::Ticket> ticket;
    Callback<Status> done;
    mirror::Round round{};  // Of a flush.
  };

  void when_unblocked(const Extent& extent, auto read);
  void change(Change change);
  void as_one(Callback<> changes);
  void append_blocked();
  std::size_t try_append_first_request();
  bool try_append(Change& change);
  bool prepare(Change& change);
  void append(Change& change, std::optional<cut::Ticket> ticket);
  template <typename T>
  Callback<Result<T>> when_showable(const Extent& extent, Callback<Result<T>> done);
  void await_showable(const Extent& extent, Callback<Status> done);
  std::optional<cut::Ticket> sequence();
  bool needs_sync_mark() const;
  Lsn answerable() const;
  bool needs_receipts() const { return guard_ != nullptr && !guard_->rests_on_tails(); }
  mirror::Round begin_round();
  void show_what_is_vouched_for();
  void answer_under_lease(Pending pending);
  void answer(Pending pending);

  store::Store* store_;  // Null once closed.
  takeover::SwitchedGate* gate_;
  takeover::Guard* guard_;
  notes::Receipts* receipts_;
  Callback<> on_room_wanted_;
  Error closed_because_;
  bool is_gathering_ = false;                      // Inside as_one().
  std::map<VolumeId, std::uint64_t> withdrawals_;  // How many there have been.
  std::list<Reading> reading_;                     // Until they are vouched for.
  std::map<mirror::Round, Callback<>> unvouched_;  // Of those: read, but no neighbour has answered.
  std::deque<Blocked> blocked_;    // Waiting for room, or for a turn. The NBD server bounds them.
  std::deque<Pending> pending_;    // In journal order.
  std::vector<Pending> unleased_;  // They wait only for the lease.
  int held_writes_ = 0;            // By a cut. They have left pending_, but are not answered yet.
};

}  // namespace tidemark::source
