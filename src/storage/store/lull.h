// Tells background work whether it has the disk to itself.
#pragma once

#include <utility>

#include "base/ids.h"
#include "base/units.h"

namespace tidemark::store {

class Lull {
 public:
  explicit Lull(Lsn written) : written_(written) {}

  // `written` moves with each write. True until a second after it was last seen to.
  bool is_broken(Lsn written, Nanos now) {
    if (std::exchange(written_, written) != written) begins_at_ = now + 1s;
    return now < begins_at_;
  }

 private:
  Lsn written_;
  Nanos begins_at_ = Nanos::min();
};

}  // namespace tidemark::store
