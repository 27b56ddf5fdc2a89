// One channel's zstd stream. Use each object from one worker, for batches in the order that they
// travel.
//
// Text, base64 and random bytes spoil each other's entropy coding, so a batch's cells of 512 bytes
// are sorted by kind. Zeroes are left out, and noise and decoded base64 go round zstd: if those
// come again, refer/ has taken them out before. A compressed body is:
//
//   a map     two bits for each whole cell, lowest first: 0 plain, 1 encoded, 2 noisy, 3 zeroes
//   8 bytes   the sizes of the encoded cells' rest and of their decoded part; see base64_runs.h
//   stream    the plain cells and any last part of a cell, and then that rest
//   raw       the decoded part, and then the noisy cells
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

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_;
  std::optional<int> level_;
  Bytes decoded_;  // These two only keep their room.
  Bytes rest_;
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
