// An observer that keeps the first content of each block, and nothing that came later.
#pragma once

#include "store/image.h"

namespace tidemark::store {

// It may be shown records while the last that it has seen are still being written, though never
// across a job. Where they overlap it may then read either content, but it has kept an older one.
class EarlyObserver : public ApplyObserver {
 public:
  // About what before_apply() would read for these later records. Never during another call.
  virtual std::vector<Extent> will_read(std::span<const Record> records) = 0;
};

}  // namespace tidemark::store
