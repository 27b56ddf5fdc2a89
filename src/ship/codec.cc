#include "ship/codec.h"

#include <algorithm>
#include <bitset>

#include "base/check.h"

namespace tidemark::ship {
namespace {

constexpr int kWindowLog = 21;
constexpr int kMaxWindowLog = 24;
constexpr std::uint64_t kLeastWorthwhileBytes = 256;
constexpr std::uint64_t kFirstSkipBytes = 64 * kKiB;
constexpr std::uint64_t kLongestSkipBytes = 4 * kMiB;

constexpr std::size_t kCellBytes = 512;
constexpr std::size_t kProbes = 64;
// Among that many probes, random bytes show 57 values and base64 shows 41, give or take 2.5.
constexpr std::size_t kNoisyValues = 49;

bool is_noisy(ByteView cell) {
  std::bitset<256> seen;
  for (std::size_t i = 0; i < kProbes; ++i) {  // One byte of each word, but not always the same.
    seen[static_cast<unsigned char>(cell[i * (kCellBytes / kProbes) + i % 7])] = true;
  }
  return seen.count() >= kNoisyValues;
}

std::size_t bitmap_bytes(std::uint64_t data_bytes) { return (data_bytes / kCellBytes + 7) / 8; }

bool is_set(ByteView bitmap, std::size_t cell) {
  return (static_cast<unsigned char>(bitmap[cell / 8]) >> (cell % 8) & 1U) != 0;
}

std::uint64_t noisy_bytes_of(ByteView bitmap, std::uint64_t data_bytes) {
  std::uint64_t bytes = 0;
  for (std::size_t cell = 0; cell < data_bytes / kCellBytes; ++cell) {
    if (is_set(bitmap, cell)) bytes += kCellBytes;
  }
  return bytes;
}

Bytes bitmap_of(ByteView data) {
  Bytes bitmap(bitmap_bytes(data.size()), '\0');
  for (std::size_t cell = 0; cell < data.size() / kCellBytes; ++cell) {
    if (!is_noisy(data.substr(cell * kCellBytes))) continue;
    bitmap[cell / 8] = static_cast<char>(bitmap[cell / 8] | 1 << cell % 8);
  }
  return bitmap;
}

// Moves the noisy cells out of `data`.
Bytes take_noise(Bytes& data, ByteView bitmap) {
  Bytes noisy;
  noisy.reserve(noisy_bytes_of(bitmap, data.size()));
  const std::size_t cells = data.size() / kCellBytes;
  for (std::size_t cell = 0; cell <= cells; ++cell) {
    const ByteView bytes = ByteView(data).substr(cell * kCellBytes, kCellBytes);
    if (cell < cells && is_set(bitmap, cell)) {
      noisy += bytes;
    } else if (!noisy.empty()) {
      std::ranges::copy(bytes, data.data() + cell * kCellBytes - noisy.size());
    }
  }
  data.resize(data.size() - noisy.size());
  return noisy;
}

Bytes interleave(ByteView plain, ByteView noisy, ByteView bitmap) {
  Bytes data;
  data.reserve(plain.size() + noisy.size());
  for (std::size_t cell = 0; !noisy.empty(); ++cell) {
    ByteView& from = is_set(bitmap, cell) ? noisy : plain;
    data += from.substr(0, kCellBytes);
    from.remove_prefix(kCellBytes);
  }
  return data += plain;
}

}  // namespace

Compressor::Compressor() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  CHECK(context_);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, kWindowLog);
}

bool Compressor::compress(Bytes& data, int zstd_level) {
  if (data.size() < kLeastWorthwhileBytes) return false;
  const Bytes bitmap = bitmap_of(data);
  const std::uint64_t noisy_bytes = noisy_bytes_of(bitmap, data.size());
  const bool is_trial = is_trial_due(noisy_bytes);
  if (!is_trial && data.size() - noisy_bytes <= data.size() / 32) return false;

  Bytes body = static_cast<char>(is_trial) + bitmap;
  body.reserve(body.size() + ZSTD_compressBound(data.size()) + 2 * kKiB);
  const Bytes noisy = take_noise(data, bitmap);
  set_level(zstd_level, body);
  append_to_stream(data, ZSTD_e_flush, body);
  if (is_trial) {
    try_noise(noisy, body);
  } else {
    body += noisy;
  }
  data = std::move(body);
  return true;
}

// zstd takes a new level only between frames.
void Compressor::set_level(int level, Bytes& body) {
  if (level_ == level) return;
  if (level_) append_to_stream({}, ZSTD_e_end, body);
  level_ = level;
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, level);
}

void Compressor::append_to_stream(ByteView data, ZSTD_EndDirective directive, Bytes& body) {
  const std::size_t begin = body.size();
  const std::size_t room = begin + ZSTD_compressBound(data.size()) + kKiB;
  body.resize_and_overwrite(room, [&](char* to, auto) {
    ZSTD_inBuffer in{data.data(), data.size(), 0};
    ZSTD_outBuffer out{to, room, begin};
    CHECK(ZSTD_compressStream2(context_.get(), &out, &in, directive) == 0);
    return out.pos;
  });
}

bool Compressor::is_trial_due(std::uint64_t noisy_bytes) {
  const bool is_due = skip_bytes_ == 0 && noisy_bytes > 0;
  skip_bytes_ -= std::min(skip_bytes_, noisy_bytes);
  return is_due;
}

// Noise that does not shrink is tried less and less often.
void Compressor::try_noise(ByteView noisy, Bytes& body) {
  const std::size_t begin = body.size();
  append_to_stream(noisy, ZSTD_e_flush, body);
  const bool paid = body.size() - begin < noisy.size() - noisy.size() / 32;
  next_skip_bytes_ =
      paid ? 0 : std::clamp(2 * next_skip_bytes_, kFirstSkipBytes, kLongestSkipBytes);
  skip_bytes_ = next_skip_bytes_;
}

Decompressor::Decompressor() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  CHECK(context_);
  ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kMaxWindowLog);
}

Result<Bytes> Decompressor::decompress(ByteView body, std::uint64_t size) {
  const std::size_t head_bytes = 1 + bitmap_bytes(size);
  if (body.size() < head_bytes || (body[0] != 0 && body[0] != 1)) {
    return fail("a batch is damaged: its body does not begin with a map of its cells");
  }
  const ByteView bitmap = body.substr(1, head_bytes - 1);
  const std::uint64_t noisy_bytes = noisy_bytes_of(bitmap, size);
  const std::uint64_t raw_bytes = body[0] == 0 ? noisy_bytes : 0;
  body.remove_prefix(head_bytes);
  if (body.size() < raw_bytes) return fail("a batch is not the size that it claims");

  auto streamed = read_stream(body.substr(0, body.size() - raw_bytes), size - raw_bytes);
  if (!streamed || noisy_bytes == 0) return streamed;
  const ByteView ends_in_noise = raw_bytes > 0 ? body : *streamed;
  return interleave(ByteView(*streamed).substr(0, size - noisy_bytes),
                    ends_in_noise.substr(ends_in_noise.size() - noisy_bytes), bitmap);
}

Result<Bytes> Decompressor::read_stream(ByteView stream, std::uint64_t size) {
  Bytes data(size + 1, '\0');  // One more, to notice a stream that holds too much.
  ZSTD_inBuffer in{stream.data(), stream.size(), 0};
  ZSTD_outBuffer out{data.data(), data.size(), 0};
  while (in.pos < in.size && out.pos < out.size) {  // It stops at the end of each frame.
    const std::size_t result = ZSTD_decompressStream(context_.get(), &out, &in);
    if (ZSTD_isError(result) != 0) return fail("a batch is damaged: {}", ZSTD_getErrorName(result));
  }
  if (out.pos != size) return fail("a batch is not the size that it claims");
  data.resize(size);
  return data;
}

}  // namespace tidemark::ship
