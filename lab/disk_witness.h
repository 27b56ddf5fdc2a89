// Makes small durable writes of its own in a folder, until finish(). A node answers a write
// only once it is durable, so what holds these up holds up any server, replicated or not.
#pragma once

#include <thread>

#include "base/units.h"
#include "lab/files.h"

namespace tidemark::lab {

class DiskWitness {
 public:
  explicit DiskWitness(const Path& folder);
  Nanos finish();  // Gives the longest that succeeded.

 private:
  Nanos longest_{};
  std::jthread thread_;
};

}  // namespace tidemark::lab
