// Journal records as they travel to a neighbour and back.
#pragma once

#include <vector>

#include "mirror/mirror.pb.h"
#include "ship/protocol.h"

namespace tidemark::mirror {

struct Record {
  Lsn begin{};
  Lsn end{};
  store::RecordKind kind{};
  Extent extent;
  Bytes payload;
};

// The next records after `from`, which is before written(). They are recent, so the page cache
// answers.
Result<proto::Run> read_run(store::Store& store, Lsn from);
Lsn end_of(const proto::Run& run);

// The records of `part` from `from` on. Refuses a gap, and whatever a journal could not hold.
Result<std::vector<Record>> records_of(const proto::Tail& part, Lsn from,
                                       const ship::VolumeSizes& volumes);

}  // namespace tidemark::mirror
