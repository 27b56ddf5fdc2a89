// Chooses how hard one channel compresses: harder while it stays behind and its worker has time to
// spare, and lighter while the worker is what holds it back. Time on the worker is elapsed time, so
// a machine that is short of CPU counts as a busy worker.
#pragma once

#include <cstddef>

#include "base/units.h"

namespace tidemark::ship {

class Effort {
 public:
  explicit Effort(Nanos now);
  // Call after each batch, with the time that the worker took for it.
  void add_work(Nanos took, bool is_behind, Nanos now);
  int zstd_level() const;

 private:
  std::size_t step_;
  Nanos period_start_;
  Nanos worked_{};
  int periods_behind_ = 0;  // In a row.
};

}  // namespace tidemark::ship
