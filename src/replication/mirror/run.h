// Journal records as they travel to a neighbour and back: the journal's own bytes.
#pragma once

#include <memory>
#include <vector>

#include "mirror/mirror.pb.h"
#include "ship/protocol.h"

namespace tidemark::mirror {

// Of the files of tails, and of fencing and releasing one.
inline constexpr std::uint32_t kTailVersion = 2;

struct Record {
  Lsn begin{};
  Lsn end{};
  store::RecordKind kind{};
  Extent extent;
  Bytes payload;
  store::Checksum checksum{};
  std::uint64_t voucher = 0;
};

// Consecutive records that lie elsewhere. A proto::Run owns the same.
struct Run {
  Lsn begin{};
  std::uint64_t hash = 0;  // The journal's running hash there.
  bool is_whole = false;   // It does not end inside a write.
  ByteView records;
  ByteView vouchers;  // Eight bytes for each.

  Lsn end() const { return begin + records.size(); }
};

Run view_of(const proto::Run& run);
proto::Run copy_of(const Run& run);

// Reads the journal's memory, and vouches for each record once, however many neighbours get it.
class RunReader {
 public:
  RunReader(const store::Store& store, Bytes secret);
  ~RunReader();
  // Call when a write has been appended. A run ends with a write if it can, since a tail counts
  // only as far as its last whole run.
  void note_write();
  struct End {
    Lsn lsn{};
    bool is_whole = false;
  };
  End end_of_run_from(Lsn from) const;  // Which is in the journal.
  // The next records after `from`, which is before head(). They last until the next call. Fails if
  // they have left memory.
  Result<Run> read(Lsn from);

 private:
  class State;
  std::unique_ptr<State> state_;
};

// For records that have left memory. They get other hashes, and need vouch_for(). Blocks.
Result<proto::Run> read_run(store::JournalReader& reader, Lsn from);
Status vouch_for(proto::Run& run, const store::Store& store, const Bytes& secret);
// One run of the records of `part` from `from` on, up to the end of its last whole run if it has
// one. They get other hashes.
Result<proto::Run> join_runs(const proto::Tail& part, Lsn from);
inline Lsn end_of(const proto::Run& run) { return Lsn{run.begin() + run.data().size()}; }
// Whether it is whole records that match their checksums.
Status check_run(const Run& run);
// Rewrites a run that a tail's file of version 1 held.
Status upgrade_run(proto::Run& run);

// The records of `part` from `from` on. Refuses damage, a gap, and whatever a journal could not
// hold.
Result<std::vector<Record>> records_of(const proto::Tail& part, Lsn from,
                                       const ship::VolumeSizes& volumes);

}  // namespace tidemark::mirror
