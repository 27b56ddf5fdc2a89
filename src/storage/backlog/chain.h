// The source's cycles by reference: what the applier has taken out of the journal that the standby
// may still need. A cycle is a set of extents whose data is in the volumes; old content is saved
// only when the applier is about to overwrite what a closed, undelivered cycle needs.
//
//   delivered sets | spooled sets | closed cycles, oldest first | the open cycle | (the journal)
//   ^ base                                                                       ^ applied
//
// A spooled set lists what the spool holds, so it needs no old content. A reader that comes for it
// all the same has it merged into the open cycle: no answer rests on the spool.
//
// Invariants:
//  - Reading a closed cycle gives its extents as they were at its end.
//  - Every extent changed since `base` is in some set, and that survives a crash. Saved content
//    need not: a restart merges all closed cycles into the open one. With no room on the disk for
//    the list, a crash may find no chain at all, but never one that lacks extents.
//  - Memory, disk and the number of cycles are bounded. At a bound, cycles merge or coarsen.
//
// Every call blocks, and all but open() and failure() are made on the applier's worker
// (Jobs).
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "env/disk.h"
#include "store/image.h"

namespace tidemark::backlog {

// Never used twice by one chain, across restarts too. A cycle that gains extents gets a new one.
enum class CycleId : std::uint64_t {};

// A place in a cycle, whose extents are ordered by volume and offset: all before it is done.
struct Cursor {
  CycleId cycle{};  // Zero: not inside a cycle.
  VolumeId volume{};
  std::uint64_t offset = 0;

  bool operator==(const Cursor&) const = default;
};

// How far the standby has durably come.
struct Delivery {
  std::uint64_t batches = 0;  // Rises with every batch that the standby takes.
  Lsn exact{};                // It has all that changed up to here,
  Cursor partial;             // and this much of the cycle that follows.
};

struct CycleInfo {
  CycleId id{};
  Lsn end{};
  std::uint64_t cut_number = 0;  // Of the cut at `end`. Zero if there is none.
  std::uint64_t bytes = 0;       // Not yet delivered.
};

struct Summary {
  Lsn base{};
  bool is_base_committed = false;  // Else it began there, and the standby may lack earlier changes.
  std::vector<CycleInfo> closed;   // Undelivered, oldest first.
  std::uint64_t open_bytes = 0;
  std::uint64_t spooled_bytes = 0;  // What several sets list counts once for each, in both.
  std::uint64_t spooled_extents = 0;
  bool may_spool = false;  // It has the memory to list more, and no marks.
  Delivery delivered;      // The newest that the chain has acted on.
  Bytes memo;
  std::uint64_t saved_bytes = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t merges = 0;  // Times that closed cycles were merged into the open one.
  bool holds_marks = false;  // Some marked extents are undelivered: only read() can send them.
  std::optional<Lsn> keeps_marks_until;  // Delivered ones, until a commit is past there.
};

struct Piece {
  Extent extent;
  bool is_zero = false;        // A hole or all zeroes: it has no bytes in Chunk::data.
  store::Checksum checksum{};  // Of those bytes. In a Chunk it is not set yet.
};

struct Chunk {
  std::vector<Piece> pieces;
  Bytes data;
  CycleInfo cycle;
  Cursor next;
  bool ends_cycle = false;
};

struct Options {
  std::string folder;
  std::uint64_t save_bytes = 0;
  std::uint64_t spool_bytes = 0;
  std::uint64_t memory_bytes = 256 * kMiB;
  std::size_t max_cycles = 128;
  std::uint64_t random = 0;  // Fresh for each open(); keeps cycle ids apart.
  // Writes wait for checkpoints, so on a full disk sync() removes the list rather than fail.
  bool yields_to_writes = false;
};

class Chain : public store::ApplyObserver {
 public:
  // Loads the chain from its folder. If there is none, or it is damaged, starts an empty one whose
  // base is `applied`: it then vouches for nothing earlier. A loaded one keeps its cycles' ids, so
  // that deliver() can still subtract what the standby has, but none of them can be read.
  static Result<std::shared_ptr<Chain>> open(env::Disk& disk, Options options, Lsn applied);

  virtual Summary summary() const = 0;
  virtual void set_save_bytes(std::uint64_t bytes) = 0;
  // As before_apply(), for records that the image will take later. Nothing is saved for them.
  virtual void track_unapplied(std::span<const store::Record> records) = 0;

  // The spool holds all from `begin` to `end`, where the image now is. If that is all that the
  // standby lacks, the open cycle becomes a spooled set.
  virtual void note_spooled(Lsn begin, Lsn end) = 0;
  virtual void note_spool_dropped() = 0;
  // Frees the disk that old content takes, at the cost of the closed cycles. If there is none, and
  // the list of extents takes more than `wanted_bytes`, that is kept only in memory for a while.
  virtual void give_space_back(std::uint64_t wanted_bytes) = 0;

  // Closes the open cycle at `end`, where the image now is exactly. Over max_cycles, neighbours
  // fold: the boundary whose cut number has the fewest trailing zero bits goes first (no cut
  // before all), so that every shard keeps the same ones. The cycle being read is left alone.
  virtual Status close(Lsn end, std::uint64_t cut_number) = 0;

  // The next at most `max_bytes` of data for a reader that has sent all up to `exact`, and
  // `partial` of what follows. That is the first closed cycle that ends after `exact` (or at it,
  // if it holds marked extents), from `partial` if that names it and else from its first
  // undelivered extent. None if there is no such cycle.
  virtual Result<std::optional<Chunk>> read(store::Image& image, Lsn exact, const Cursor& partial,
                                            std::uint64_t max_bytes) = 0;

  // Frees saved content, and moves what was delivered to the delivered sets. An unknown cursor is
  // ignored. `exact` may be ahead of the applier: records up to it then go straight there.
  virtual void deliver(const Delivery& delivery) = 0;
  // All up to `lsn` is committed, so sets that end at or before it go, and `base` rises. If `lsn`
  // is ahead of the applier, records up to it are not tracked at all.
  virtual void commit(Lsn lsn) = 0;
  // The standby has less than was delivered: merges all since `base` into the open cycle, and takes
  // `delivery` as its state. Durable when it returns.
  virtual Status rewind(const Delivery& delivery) = 0;
  // Forgets everything, and starts again with `base` at `applied`. Durable when it returns.
  virtual Status reset(Lsn applied, Bytes memo) = 0;
  // Adds extents known to differ at the standby to the open cycle, and replaces the caller's memo.
  // Closed cycles merge into it first. Both become durable together, by the next sync().
  virtual Status mark(std::span<const Extent> extents, Bytes memo) = 0;
  virtual Status sync() = 0;
  // Why the list is not on disk, if it is not. No checkpoint passes meanwhile, unless the code is
  // ENOSPC and the chain yields to writes. For any thread.
  virtual std::optional<Error> failure() const = 0;

  // Up to `max_extents` of all that changed since `base`, in order, from `from` (whose cycle is
  // ignored). It may cover more than changed, never less.
  virtual std::vector<Extent> changed(const Cursor& from, std::size_t max_extents) const = 0;
};

}  // namespace tidemark::backlog
