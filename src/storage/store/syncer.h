// Makes one incarnation's bytes durable. Loop thread only: it plans, and urgent workers write.
//
// A small sync is one frame, written to both copies of the log with one flush. Several are in
// flight, and they count in order. The ring is filled behind them, which frees the log.
// A sync that is too large to write three times, or finds no room in the log, fills the ring first,
// and its frame has only the rest. That takes two flushes.
//
// Only a later write can tell a damaged frame from a torn one. So each says what was durable when
// it was made, and so does the sync mark, soon after. See journal/decisions/one-flush.md.
#pragma once

#include <deque>
#include <vector>

#include "env/env.h"
#include "store/host.h"
#include "store/journal_writes.h"
#include "store/log_space.h"
#include "store/sync_mark.h"

namespace tidemark::store {

class Syncer {
 public:
  // The ring's file has all up to `head`. The log has no frame with `key` but that of begin_log().
  // The first failure halts the host, but a write that finds no room is repeated.
  Syncer(env::Env env, Host& host, Ring ring, SyncMark sync_mark, std::uint64_t key, Lsn tail,
         Lsn head);

  // If nobody has called begin_log() yet. Call it first.
  void begin_log_later(Lsn tail);
  // `head` must not lie inside a write, since a sync is kept or lost whole.
  void sync(Lsn head);
  void sync_mark_at_once(Lsn lsn);  // As in Store.
  // Whether the ring's file has everything, so that the log can be given up. If not, that is
  // brought about. Once it is so, nothing is written until the head moves.
  bool settle();

  Lsn durable() const { return durable_; }
  Lsn witnessed() const { return vouched_; }
  Lsn in_ring() const { return in_ring_; }  // The ring's file has all before this.
  bool lacks_room() const { return stalled_ > 0; }

 private:
  struct Lane {
    AlignedBuffer buffer;  // The worker's.
    std::unique_ptr<env::Worker> worker;
    bool is_taken = false;
  };
  struct Flight {
    FrameFacts facts;
    LogSpace::Place place;
    Nanos began;
    Lane& lane;
    Bytes parity;
    Status outcome;  // The worker's, until it is done.
    bool is_stalled = false;
    bool has_landed = false;
  };

  void pump();
  bool advance();
  bool has_lane() const;
  FrameFacts plan(Lsn to) const;
  bool fits(const FrameFacts& facts) const;
  void launch(const FrameFacts& facts);
  void write(Flight& flight);
  void land(Flight& flight);
  void fill(Lsn head);
  void hold_for(std::move_only_function<Status()> work);
  template <typename Work, typename Done>
  void insist(Lane& lane, const Work& work, Done done, bool was_stalled = false);
  bool stalls(const Status& outcome, bool& is_stalled);
  bool goes_on(const Status& status);
  void vouch_soon();
  void vouch();

  const env::Clock& clock_;
  Host& host_;
  const Ring ring_;
  SyncMark sync_mark_;  // The filler's.
  const std::uint64_t key_;
  Lsn head_;
  Lsn launched_;  // Frames have all before this, or say that the ring has it.
  Lsn durable_;
  Lsn vouched_;    // By the sync mark, durably.
  Lsn awaited_{};  // An answer waits until that has come this far.
  Lsn in_ring_;
  Lsn settled_;    // The head when the ring's file last had everything.
  Filled filled_;  // What no frame has the parity of yet. It ends at in_ring_.
  // The end of a sync that goes by the ring. No frame is launched until that is filled.
  std::optional<Lsn> by_ring_;
  bool is_filling_ = false;
  bool is_held_ = false;
  bool is_vouching_ = false;
  bool is_given_up_ = false;        // settle() has said yes, and the head has not moved since.
  std::uint64_t logged_bytes_ = 0;  // Since the last filling began.
  LogSpace space_;
  std::deque<Flight> flights_;
  std::unique_ptr<env::Timer> vouch_timer_;
  int stalled_ = 0;  // Jobs that have found no room.
  std::vector<Callback<>> retries_;
  std::unique_ptr<env::Timer> retry_timer_;
  std::vector<Lane> lanes_;
  Lane filler_;
};

}  // namespace tidemark::store
