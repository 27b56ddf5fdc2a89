// One shard's data, in either site: a checksummed ring journal in front of sparse raw volume
// files, an overlay that serves what is not yet applied, and an applier that stops at a limit.
//
//   tail <= applied <= scheduled <= durable <= head
//
// Invariant: no byte reaches a volume before its record is durable, or beyond the apply limit.
// Staging takes records that must leave the journal before they may be applied; see
// set_spill_limit(). The store knows nothing of sites, cuts or peers. Loop thread only, except
// where a declaration says otherwise. Destroying it is like a kill: it drops pending callbacks.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "env/env.h"
#include "store/blocks.h"
#include "store/image.h"
#include "store/record.h"

namespace tidemark::store {

inline constexpr std::uint64_t kMaxRecordPayload = 256 * kKiB;  // Callers split larger writes.

struct VolumeSpec {
  std::string name;
  std::uint64_t size = 0;
  std::string path;  // Empty: FOLDER/volumes/NAME. A file that is already there keeps its data.
  // When the name was last given to a new volume, if known. A greater one than the store knew is
  // another volume.
  std::uint64_t born = 0;
};

struct Options {
  std::string folder;
  std::string owner;  // Names the group, site and shard. A store made for another is refused.
  std::uint64_t journal_size = 0;  // At least 1 MiB. Used when the store is made.
  std::vector<VolumeSpec> volumes;
};

struct Events {
  // Any of the marks moved, room was freed, space_wanted() changed, or it has come to rest.
  Callback<> on_progress;
  // A failed sync or write, or damage. The store does nothing more, and its marks stay.
  Callback<Error> on_failure;
};

// Of clients' writes, because the volumes take them too slowly.
struct Slowing {
  Nanos total{};
  bool is_lasting = false;    // For over a second, and until lately.
  bool has_full_log = false;  // Of checksums, so that each scattered write costs the disk more.
  std::uint64_t logged_runs = 0;
};

struct Note {
  Lsn end{};
  Bytes bytes;
};

// Keeps journal records from being overwritten while it lives, so it must be brief. Make it on
// the loop; read and destroy it on any thread.
class JournalReader {
 public:
  virtual ~JournalReader() = default;
  // Calls `visit` with each record and its payload, in order. Blocks, and verifies checksums.
  virtual Status for_each(const std::function<void(const Record&, ByteView)>& visit) = 0;
  // Any bytes from its first record up to the journal's head, unchecked. Blocks.
  virtual Status read(Lsn /*at*/, std::span<char> /*out*/) { return fail("they are not kept"); }
};

class Store {
 public:
  // Opens or makes the store, recovers it, makes all that it found durable, and starts a new
  // incarnation. Blocks. Nothing is applied until a limit is set.
  static Result<std::unique_ptr<Store>> open(env::Env env, const Options& options);
  // The same in two steps. This one blocks, on any thread. Call its result on the loop.
  using Recovered = std::move_only_function<std::unique_ptr<Store>()>;
  static Result<Recovered> recover(env::Env env, const Options& options);
  virtual ~Store() = default;
  virtual void set_events(Events events) = 0;

  // --- Identity and the owner's state
  virtual std::uint64_t id() const = 0;  // Random, from when the store was made.
  // `lsn` is a record boundary, at most head(). The hash is known from tail() on.
  virtual Position position(Lsn lsn) const = 0;
  // False for a point of another store, or of a future that this disk lost or truncated.
  virtual bool has_in_history(const Position& position) const = 0;
  virtual std::vector<Position> run_ends() const = 0;  // As in store/run_ends.h.
  virtual const Bytes& state() const = 0;  // The newest durable one. Empty in a new store.
  // Replaces the state atomically. `done` runs once it, or a later one, is durable.
  virtual void save_state(Bytes state, Callback<> done) = 0;
  // As found by open(), oldest first: the last note to leave the journal, and all still in it.
  virtual std::vector<Note> take_recovered_notes() = 0;

  // Opens, makes or grows the files as open() would, off the loop, while all else goes on. They are
  // durable when `done` runs; an error changes nothing. Append nothing more for a volume that is
  // left out. One call at a time.
  virtual void set_volumes(std::vector<VolumeSpec> volumes, Callback<Status> done) = 0;

  // The `born` at which the volume got a blank file in place of an earlier volume's, or else zero.
  // The journal may still hold records of the earlier one.
  virtual std::uint64_t reborn_as(VolumeId volume) const = 0;

  // --- Adopted files outlive the folder. If this is an old copy of it, they may hold later writes.
  // Call it in the turn that opened the store. If anything waits to be written to such a file, then
  // nothing is applied or checkpointed until release_adopted_files().
  virtual void hold_adopted_files() = 0;
  virtual void release_adopted_files() = 0;
  // The same for a folder that is not known to be current: until what waited has been written, the
  // files are treated as by doubt_adopted_files().
  virtual void release_adopted_files_warily() = 0;
  virtual bool holds_adopted_files() const = 0;
  // Until a scrub finds them sound, what no checksum vouches for in them is kept before it is
  // overwritten; see store/strangers.h. Durable with the next save_state().
  virtual void doubt_adopted_files() = 0;

  // --- Appending. Each needs has_room(), and returns the record's end. The records of one turn of
  // the loop become durable together, unasked and as soon as the disk allows.
  virtual bool has_room(std::uint64_t payload_bytes, std::uint64_t records) const = 0;
  // The same for a client's write, which it also slows down while the volumes are behind. If it is
  // true, append. If not, an on_progress follows.
  virtual bool admits(std::uint64_t payload_bytes, std::uint64_t records) = 0;
  virtual Slowing slowing() const = 0;
  virtual Lsn append_write(VolumeId volume, std::uint64_t offset, Payload data) = 0;
  virtual Lsn append_zero(const Extent& extent) = 0;
  virtual Lsn append_note(ByteView note) = 0;  // At most 4 KiB.
  // Appending in steps, for a write that is too large for one turn of the loop. Prepared records
  // show nowhere until they are appended, all at once; any other append drops them. Each step
  // brings an on_progress.
  virtual void prepare_write(VolumeId volume, std::uint64_t offset, Payload data) = 0;
  virtual std::size_t prepared_records() const = 0;
  virtual Lsn append_prepared() = 0;
  virtual void drop_prepared() = 0;

  // --- Marks
  virtual Lsn head() const = 0;
  virtual Lsn durable() const = 0;  // Survives a power cut.
  // Before this, a start takes no damage to the journal for a torn write. It follows durable()
  // within moments, or with one flush as far as witness_at_once() has asked.
  virtual Lsn witnessed() const = 0;
  virtual void sync_mark_at_once(Lsn lsn) = 0;
  virtual Lsn scheduled() const = 0;  // Handed to the applier, for the volumes or for staging.
  virtual Lsn applied() const = 0;    // In the volumes or in staging.
  virtual Lsn tail() const = 0;       // The oldest record still in the journal.
  // scheduled(), or else where staging began while the apply limit has not passed it.
  virtual Lsn imaged() const = 0;
  // All is in the volumes, and a restart would replay nothing.
  virtual bool is_at_rest() const = 0;
  // The same, but staging may still be draining: that needs no position in the journal.
  virtual bool may_be_grafted() const = 0;
  virtual std::uint64_t capacity() const = 0;  // The most that head() - tail() can be.

  // --- Reading the newest content. A read shows all appended before the call, and may show what
  // is appended before `done`. `done` may run before the call returns.
  virtual std::optional<std::uint64_t> volume_size(VolumeId volume) const = 0;
  virtual std::uint32_t sector_bytes(VolumeId volume) const = 0;  // As env::File has it.
  // Every block is checked. The store goes on after one that is bad. A read that would fail for
  // that first waits for mend().
  void read(const Extent& extent, Callback<Result<Bytes>> done) {
    read(extent, std::move(done), OnBad::kFail);
  }
  virtual void read(const Extent& extent, Callback<Result<Bytes>> done, OnBad on_bad) = 0;
  virtual Blocks& blocks() = 0;
  // Sorted runs within `extent` that may hold data. At most `max_runs`: if that many come back,
  // nothing is said about what follows the last.
  virtual void data_runs(const Extent& extent, std::size_t max_runs,
                         Callback<Result<std::vector<Extent>>> done) = 0;

  // --- Mending from other copies
  struct Mender {
    struct Help {
      Nanos given_at = Nanos::min();   // When another copy last gave any block.
      Nanos missed_at = Nanos::min();  // When one last refused a request, or was silent.
    };
    std::function<void(const Extent&, Callback<>)> mend;
    std::function<Help()> help;
  };
  virtual void set_mender(Mender mender) = 0;
  // `done` runs later, once each copy that answers has been asked for the bad blocks of `extent`.
  virtual void mend(const Extent& extent, Callback<> done) = 0;
  // The parts of `extent` that records after `lsn` change. All of it if `lsn` is before tail().
  virtual std::vector<Extent> changed_since(const Extent& extent, Lsn lsn) const = 0;

  // --- Reading the journal, from tail() on. The last 32 MiB that this incarnation made durable,
  // and all that follows, need no disk.
  // The last record boundary in (from, limit] within `max_bytes` of `from`, or else the first.
  // `from` if it equals `limit`. Both are boundaries. Tiny records count for up to 512 bytes each.
  virtual Lsn boundary_within(Lsn from, Lsn limit, std::uint64_t max_bytes) const = 0;
  virtual std::unique_ptr<JournalReader> read_journal(Lsn from, Lsn to) = 0;  // to <= head().
  // As store/record_format.h lays them out, and unchecked. None if they have left memory.
  virtual std::optional<Bytes> recent_records(Lsn from, Lsn to) const = 0;
  // Records leave memory once they are applied, but those from `lsn` on only when 32 MiB follow.
  virtual void keep_in_memory_from(Lsn lsn) = 0;
  virtual Lsn in_memory_from() const = 0;
  // Records from `lsn` on leave neither memory nor the journal, though appends must wait for that.
  virtual void pin_from(Lsn lsn) = 0;

  // --- The applier. Limits are record boundaries; a lower one than before is ignored. It works in
  // batches and checkpoints in the background, sooner as the journal fills.
  virtual void set_apply_limit(Lsn limit) = 0;
  // Applies all that is durable, and checkpoints that with no delay, so as to be at rest.
  virtual void come_to_rest() = 0;
  // The same until it may be grafted: what the volumes do not take within moments is staged.
  virtual void hurry_to_graft() = 0;
  // From now on it leaves little for a checkpoint to write back, since a graft waits for one.
  virtual void keep_ready_for_graft() = 0;
  // Rises for as long as the applier's worker gets anything done, also within a step or a job.
  virtual std::uint64_t work_done() const = 0;
  // When the journal is over half full, records between the apply limit and this one may move to
  // staging, where they fold by extent. The caller promises that no later apply limit or
  // truncation falls strictly between the apply limit and this one, also after a restart. Once
  // the apply limit passes staged records, they drain into the volumes. Until the next
  // truncation, it also stages records that it may apply, while the volumes cannot keep up.
  virtual void set_spill_limit(Lsn limit) = 0;
  // Durably forgets all after `lsn`, staged or not, and starts a new incarnation there. `lsn` is
  // at least the apply limit. Does not wait for the applier to catch up. Append nothing until
  // `done`; the marks fall just before it. Limits, jobs and observers beyond `lsn` move down to it.
  virtual void truncate(Lsn lsn, Callback<> done) = 0;
  // Like truncate(head()), but what follows is written as `incarnation`, which wrote up to head().
  // Only for putting back the very records that it wrote there and a power cut took. Their hashes
  // may differ. End it with truncate(head()).
  virtual void resume_incarnation(std::uint64_t incarnation, Callback<> done) = 0;
  // Bytes of disk that must be freed before the applier or staging can go on; it retries by itself.
  virtual std::uint64_t space_wanted() const = 0;
  virtual std::uint64_t staged_bytes() const = 0;   // Zero only when nothing is left to drain.
  virtual std::uint64_t unshown_bytes() const = 0;  // Of staged data that no observer has seen yet.
  // Where uncommitted staging begins whose index is damaged. A truncation there drops it.
  virtual std::optional<Lsn> damaged_staging() const = 0;

  // --- Work on the applier's worker, in order with applying. Its Image shows staged records
  // once the apply limit has passed them, drained or not, and never before. An observer sees them
  // then, folded and in slices: one record for each extent, each spanning all the staged lsns.
  // The observer sees records from `from` on (at least imaged()), until it is removed.
  virtual void add_observer(std::shared_ptr<ApplyObserver> observer, Lsn from) = 0;
  virtual void remove_observer(const std::shared_ptr<ApplyObserver>& observer) = 0;
  // Runs `work` when the applier has taken all up to `lsn` and nothing after, then `done` on the
  // loop. `lsn` is a boundary, at least scheduled(). Jobs for one lsn run in the order given.
  virtual void run_at(Lsn lsn, Callback<Image&> work, Callback<> done) = 0;
  // Runs `work` next, however far the applier is behind. The image may hold any part of a batch.
  virtual void run_between_steps(Callback<Image&> work, Callback<> done) = 0;
};

}  // namespace tidemark::store
