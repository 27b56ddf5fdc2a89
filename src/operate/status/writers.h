// The databases by how fast their clients write, which is what the link has to carry.
#pragma once

#include "status/survey.h"

namespace tidemark::status {

struct Writer {
  std::string database;
  std::uint64_t bytes_per_second = 0;  // Over the last 10 s, before folding and compression.
  std::uint64_t limit = 0;             // Zero: none.
};

// The fastest `most`, and after them any other that has a limit.
std::vector<Writer> top_writers(const Answers& answers, std::size_t most);

}  // namespace tidemark::status
