// One channel's zstd stream. Its window spans batches, so a page can refer back to its log record.
// Use each object from one worker, for batches in the order that they travel.
#pragma once

#include <zstd.h>

#include <memory>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::ship {

class Compressor {
 public:
  Compressor();
  // True if it replaced `data`. Data that does not shrink is tried less and less often.
  bool compress(Bytes& data);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_;
  std::uint64_t skip_bytes_ = 0;
  std::uint64_t next_skip_bytes_ = 0;
};

class Decompressor {
 public:
  Decompressor();
  Result<Bytes> decompress(ByteView data, std::uint64_t size);

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_;
};

}  // namespace tidemark::ship
