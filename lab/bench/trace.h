// Reads what tests/traces recorded. A trace is one zstd stream of changes to a log volume and a
// data volume, from when they were empty. Each has a header of 16 bytes, little-endian:
//
//   1 byte    0 for a write, whose data follows; 1 for zeroes; 2 for the start of the measured part
//   1 byte    0 for the log volume, and 1 for the data volume; then 2 bytes unused
//   4 bytes   length
//   8 bytes   offset
#pragma once

#include <zstd.h>

#include <fstream>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::bench {

class Trace {
 public:
  static constexpr std::uint64_t kVolumeBytes = 8 * kGiB;

  struct Change {
    unsigned volume = 0;
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
    Bytes data;  // Empty for zeroes.
  };

  // As a lab names them.
  static std::string volume_name(std::size_t database, unsigned volume) {
    return fmt::format("db{:03}.{}", database, volume == 0 ? "log" : "data");
  }
  static Result<Trace> open(const std::string& path);
  Result<std::optional<Change>> next();  // None at the end.
  bool is_measured() const { return is_measured_; }

 private:
  Trace() = default;
  Result<Bytes> read(std::size_t bytes);  // Fewer at the end.

  std::string path_;
  std::ifstream file_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  Bytes input_;
  std::size_t input_used_ = 0;
  bool is_measured_ = false;
};

}  // namespace tidemark::bench
