// The last records of a shard's former owner, which its heir has applied and the standby may lack.
// They stand in front of the heir's spool, and may be lost at any moment, as that may.
#pragma once

#include "backlog/span.h"

namespace tidemark::backlog {

class Legacy {
 public:
  virtual ~Legacy() = default;

  virtual Lsn begin() const = 0;
  virtual Lsn end() const = 0;  // The seal.
  // Consecutive spans from `from` on, none of which passes a cut. It replaces any earlier call.
  // `done` runs from the loop, and may destroy this object.
  virtual void read(Lsn from, Callback<Result<Spans>> done) = 0;
};

}  // namespace tidemark::backlog
