// Turns a shard's outbox into one channel's batches, oldest first: from the spool or else the chain
// as far as the applier has gone, and then from the journal. Destroying it cancels it.
//
// Invariants:
//  - A batch names a cut only if the standby's content after it is exactly that cut.
//  - No journal record follows half a cycle: it could put older bytes over what was delivered.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <set>

#include "ship/outbox.h"
#include "ship/protocol.h"

namespace tidemark::ship {

// A batch whose data may still have to be read, which blocks.
struct Draft {
  proto::Batch head;
  Bytes data;
  std::unique_ptr<store::JournalReader> journal;
  std::uint64_t bytes = 0;  // About.
  std::optional<cut::CompleteCut> cut;

  Status read_journal();
};

class Feed {
 public:
  Feed(Outbox& outbox, proto::Progress start);

  enum class Supply {
    kNothing,
    kNoData,   // A batch that only names a cut, or opens a round.
    kTrickle,  // Too little for a batch to be worthwhile yet.
    kPlenty,
  };
  Supply supply() const;
  // Needs a supply. `done` may run before this returns. It gets none if the supply has gone.
  // It runs for several drafts in a row if the chain has them and they fit in `room_bytes`, so only
  // an error may make it destroy the feed.
  void next(std::uint64_t max_bytes, Callback<Result<std::optional<Draft>>> done,
            std::uint64_t room_bytes = 0);
  Draft without_data();  // Needs a supply.
  // The standby has that many batches, and the outbox has been told.
  void on_delivered(std::uint64_t batches) {
    delivered_batches_ = std::max(delivered_batches_, batches);
  }

  // Cuts numbered below this are of no use to the standby.
  void skip_cuts_below(std::uint64_t number);
  Lsn position() const { return Lsn{sent_.exact().lsn()}; }
  std::uint64_t waiting_bytes() const;
  std::uint64_t next_cut_number() const;
  bool is_behind() const;
  bool awaits_disk() const { return is_reading_ || awaits_spans_; }

 private:
  bool is_before_journal() const;
  bool is_inside_cycle() const;
  bool outruns_volumes() const;
  bool reads_spool() const;
  void mend(const std::set<Extent>& marked, Callback<> done);
  void read_spool_ahead();
  Draft from_span(std::uint64_t max_bytes);
  bool has_unacknowledged() const { return delivered_batches_ < sent_.batches(); }
  const cut::CompleteCut* next_cut() const;
  Draft from_journal(std::uint64_t max_bytes);
  Draft from_chunk(backlog::Chunk chunk);
  void reach(Lsn lsn);
  void advance_to(Lsn lsn);
  void stamp(Draft& draft);

  Outbox& outbox_;
  proto::Progress sent_;
  std::uint64_t delivered_batches_;
  bool is_reading_ = false;
  std::deque<std::shared_ptr<const backlog::Span>> spans_;  // From the spool, from position() on.
  bool is_reading_spool_ = false;
  Callback<Result<std::optional<Draft>>> awaits_spans_;
  // An empty batch opens each round: a round of one batch would pass for ordinary changes.
  bool must_announce_round_;
  // The first read after a merge voids the cursors of what is in flight, and that would be sent
  // again. So it waits for the acknowledgements; else merges in every round trip stop all progress.
  std::uint64_t merges_at_last_read_;
  bool waits_after_merge_ = false;
  std::set<Extent> asked_for_;  // The other copies lack these, so their marks may be sent.
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
