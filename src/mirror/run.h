// Journal records as they travel to a neighbour and back: the journal's own bytes.
#pragma once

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

// The next records after `from`, which is before head(). Fails if they have left memory.
Result<proto::Run> read_run(const store::Store& store, Lsn from, const Bytes& secret);
// The same for records that have. They get other hashes, and need vouch_for(). Blocks.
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
