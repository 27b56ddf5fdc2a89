// One channel's zstd stream. Its window spans batches, so a page can refer back to its log record.
// Use each object from one worker, for batches in the order that they travel.
//
// Text, base64 and random bytes spoil each other's entropy coding, so a batch's cells of 512 bytes
// are sorted into plain, encoded and noisy ones, and each kind gets blocks of its own. The noisy
// ones go round zstd, unless they have lately repeated. A compressed body is:
//
//   1 byte    1 if the noisy cells are in the stream too, and else 0
//   a map     two bits for each whole cell, lowest first: 0 plain, 1 encoded, and else noisy
//   stream    the plain cells and any last part of a cell; the encoded ones; the noisy, if flagged
//   raw       the noisy cells, if not
#pragma once

#include <zstd.h>

#include <memory>
#include <optional>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::ship {

class Compressor {
 public:
  Compressor();
  // True if it replaced `data`.
  bool compress(Bytes& data, int zstd_level);

 private:
  void set_level(int level, Bytes& body);
  void append_to_stream(ByteView data, ZSTD_EndDirective directive, Bytes& body);
  bool is_trial_due(std::uint64_t noisy_bytes);
  void end_trial(std::uint64_t noisy_bytes, std::uint64_t compressed_bytes);

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_;
  std::optional<int> level_;
  std::uint64_t skip_bytes_ = 0;  // Of noise, until the next trial.
  std::uint64_t next_skip_bytes_ = 0;
};

class Decompressor {
 public:
  Decompressor();
  // `size` is that of the data, and is at most kMaxBatchBytes.
  Result<Bytes> decompress(ByteView body, std::uint64_t size);

 private:
  Result<Bytes> read_stream(ByteView stream, std::uint64_t size);

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_;
};

}  // namespace tidemark::ship
