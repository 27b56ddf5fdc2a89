// What the volumes show of each write, before any reasoning about order. Findings of different
// volumes are independent, so they can be gathered on different machines and merged.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "workload/exports.h"
#include "workload/record.h"

namespace tidemark::workload {

constexpr std::uint8_t kVisible = 1;  // Some sector holds the write.
constexpr std::uint8_t kMissing = 2;  // Some sector holds what the write would have replaced.

// Zeroes lie where `write` went. It can have happened only if one of `zeroed_by` did too.
struct Erased {
  WriteId write;
  std::vector<WriteId> zeroed_by;
};

struct VolumeFinding {
  std::uint64_t size = 0;
  std::string wrong_bytes;  // The first that no write explains, in words.
};

struct Findings {
  std::vector<std::uint8_t> marks;  // By Record::ordinal.
  std::vector<Erased> erased;
  std::map<std::string, VolumeFinding> volumes;
};

// Reads those of the exports that the record names.
Result<Findings> examine(const Record& record, const Exports& exports, unsigned threads);

std::string encode_findings(const Record& record, const Findings& findings);
Status merge_findings(const Record& record, std::string_view encoded, Findings& into);

}  // namespace tidemark::workload
