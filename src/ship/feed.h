// Turns a shard's outbox into one channel's batches, oldest first: from the chain as far as the
// applier has gone, and then from the journal. Destroying it cancels it.
//
// Invariant: a batch names a cut only if the target's content after it is exactly that cut.
#pragma once

#include <memory>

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
    kCutOnly,  // A batch with no data.
    kTrickle,  // Too little for a batch to be worthwhile yet.
    kPlenty,
  };
  Supply supply() const;
  // Needs a supply. `done` may run before this returns.
  void next(std::uint64_t max_bytes, Callback<Result<Draft>> done);

  // Cuts numbered below this are of no use to the target.
  void skip_cuts_below(std::uint64_t number);
  Lsn position() const { return Lsn{sent_.exact().lsn()}; }
  std::uint64_t waiting_bytes() const;
  std::uint64_t next_cut_number() const;

 private:
  bool reads_chain() const;
  const cut::CompleteCut* next_cut() const;
  Draft from_journal(std::uint64_t max_bytes);
  Draft from_chunk(backlog::Chunk chunk);
  void advance_to(Lsn lsn);
  void stamp(Draft& draft);

  Outbox& outbox_;
  proto::Progress sent_;
  bool is_reading_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
