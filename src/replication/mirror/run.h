// Journal records as they travel to a neighbour and back: the journal's own bytes.
#pragma once

#include <deque>
#include <vector>

#include "mirror/mirror.pb.h"
#include "ship/protocol.h"

namespace tidemark::mirror {

// Of the service that keeps tails, and of their files.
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

// Reads the journal's memory, and vouches for each record once, however many neighbours get it.
class RunReader {
 public:
  RunReader(const store::Store& store, Bytes secret) : store_(store), secret_(std::move(secret)) {}
  // The next records after `from`, which is before head(). Fails if they have left memory.
  Result<proto::Run> read(Lsn from);

 private:
  struct Vouched {
    Lsn begin{};
    std::uint64_t voucher = 0;
  };

  const store::Store& store_;
  Bytes secret_;
  std::deque<Vouched> newest_;  // Consecutive records,
  Lsn newest_end_{};            // which end here.
};

// For records that have left memory. They get other hashes, and need vouch_for(). Blocks.
Result<proto::Run> read_run(store::JournalReader& reader, Lsn from);
Status vouch_for(proto::Run& run, const store::Store& store, const Bytes& secret);
inline Lsn end_of(const proto::Run& run) { return Lsn{run.begin() + run.data().size()}; }
// Whether it is whole records that match their checksums.
Status check_run(const proto::Run& run);
// Rewrites a run that a tail's file of version 1 held.
Status upgrade_run(proto::Run& run);

// The records of `part` from `from` on. Refuses damage, a gap, and whatever a journal could not
// hold.
Result<std::vector<Record>> records_of(const proto::Tail& part, Lsn from,
                                       const ship::VolumeSizes& volumes);

}  // namespace tidemark::mirror
