// Reading a file of which a part can be done without.
#pragma once

#include "env/disk.h"
#include "env/faults.h"

namespace tidemark::env {

// False if the place stays unreadable. Blocks.
inline Result<bool> read_unless_bad(File& file, std::uint64_t offset, std::span<char> out) {
  constexpr int kTries = 3;
  for (int tried = 0; tried < kTries; ++tried) {
    const Status read = file.read(offset, out);
    if (read) return true;
    if (!is_unreadable_place(read.error())) TRY(read);
  }
  return false;
}

}  // namespace tidemark::env
