// What a journal holds, as its readers see it.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace tidemark::store {

enum class RecordKind : std::uint8_t {
  kWrite = 1,
  kZero = 2,
  kNote = 3,  // The owner's own bytes, in order with the writes. Touches no volume.
};

struct Record {
  Lsn begin{};
  Lsn end{};  // The next record's begin.
  RecordKind kind = RecordKind::kWrite;
  Extent extent;           // For a note, only the length.
  std::uint64_t hash = 0;  // Running: covers this record and all before it.
};

// A point in one store's history that can be recognised later, by Store::has_in_history().
struct Position {
  std::uint64_t incarnation = 0;  // Random, for the run of the store that wrote up to here.
  Lsn lsn{};
  std::uint64_t hash = 0;  // Zero when not known.
  friend bool operator==(const Position&, const Position&) = default;
};

}  // namespace tidemark::store
