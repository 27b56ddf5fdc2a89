#include "ship/codec.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::ship {
namespace {

constexpr int kLevel = 1;
constexpr int kWindowLog = 21;
constexpr int kMaxWindowLog = 24;
constexpr std::uint64_t kLeastWorthwhileBytes = 256;
constexpr std::uint64_t kFirstSkipBytes = 64 * kKiB;
constexpr std::uint64_t kLongestSkipBytes = 4 * kMiB;

}  // namespace

Compressor::Compressor() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  CHECK(context_);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, kWindowLog);
}

bool Compressor::compress(Bytes& data) {
  if (data.size() < kLeastWorthwhileBytes) return false;
  if (skip_bytes_ > 0) {
    skip_bytes_ -= std::min<std::uint64_t>(skip_bytes_, data.size());
    return false;
  }
  Bytes packed;
  packed.resize_and_overwrite(ZSTD_compressBound(data.size()) + kKiB, [&](char* to, auto room) {
    ZSTD_inBuffer in{data.data(), data.size(), 0};
    ZSTD_outBuffer out{to, room, 0};
    CHECK(ZSTD_compressStream2(context_.get(), &out, &in, ZSTD_e_flush) == 0);
    return out.pos;
  });
  const bool paid = packed.size() < data.size() - data.size() / 32;
  next_skip_bytes_ =
      paid ? 0 : std::clamp(2 * next_skip_bytes_, kFirstSkipBytes, kLongestSkipBytes);
  skip_bytes_ = next_skip_bytes_;
  data = std::move(packed);
  return true;
}

Decompressor::Decompressor() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  CHECK(context_);
  ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kMaxWindowLog);
}

Result<Bytes> Decompressor::decompress(ByteView data, std::uint64_t size) {
  Bytes plain(size + 1, '\0');  // One more, to notice a stream that holds too much.
  ZSTD_inBuffer in{data.data(), data.size(), 0};
  ZSTD_outBuffer out{plain.data(), plain.size(), 0};
  const std::size_t result = ZSTD_decompressStream(context_.get(), &out, &in);
  if (ZSTD_isError(result) != 0) return fail("a batch is damaged: {}", ZSTD_getErrorName(result));
  if (in.pos != in.size || out.pos != size) return fail("a batch is not the size that it claims");
  plain.resize(size);
  return plain;
}

}  // namespace tidemark::ship
