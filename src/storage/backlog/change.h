// One step in the life of a Ledger, as it is applied and as it is logged. Replaying any prefix of
// the steps gives a state that the ledger really had. See docs/formats/backlog.md.
#pragma once

#include <functional>

#include "backlog/chain.h"

namespace tidemark::backlog {

// Each kind's comment names the fields that it uses. The numbers are on disk.
enum class ChangeKind : std::uint8_t {
  kNone = 0,      // Never valid.
  kTrack = 1,     // extents, which the records up to lsn wrote
  kMark = 2,      // extents, memo
  kClose = 3,     // id, lsn, number (the cut's)
  kFold = 4,      // number (the closed cycle that joins the next), id (of the result)
  kStart = 5,     // number (the closed cycle that a reader began)
  kReadOut = 6,   // number (the closed cycle whose last chunk was read)
  kDeliver = 7,   // delivery
  kCommit = 8,    // lsn
  kWithdraw = 9,  //
  kRewind = 10,   // delivery
  // A snapshot is made of the rest.
  kPositions = 11,      // lsn (applied), number (base), flags (1 if that is committed), delivery
  kMemo = 12,           // memo
  kExtents = 13,        // extents and flags for the open cycle
  kMakeDelivered = 14,  // The open cycle becomes one of these, with id, lsn, number and flags.
  kMakeWithdrawn = 15,
  kMakeClosed = 16,
  kCoarsen = 17,      // flags (the granule), number (the widest gap to bridge). Not in a snapshot.
  kSpool = 18,        // The open cycle joins the spooled sets.
  kUnspool = 19,      // lsn (the spooled sets that end after it merge into the open cycle)
  kMakeSpooled = 20,  // As the other kinds that make something, in a snapshot.
};

struct Change {
  ChangeKind kind{};
  CycleId id{};
  Lsn lsn{};
  std::uint64_t number = 0;
  std::uint64_t flags = 0;  // For kExtents, 1 if marked. For the kinds after it, the Stage.
  Delivery delivery{};
  Bytes memo{};
  std::vector<Extent> extents{};
};

using ChangeSink = std::function<Status(const Change&)>;

void encode(const Change& change, Bytes& out);
Result<Change> decode_change(ByteView bytes);

}  // namespace tidemark::backlog
