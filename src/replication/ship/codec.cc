#include "ship/codec.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/unfilled.h"
#include "base/zeroes.h"
#include "ship/base64_runs.h"

namespace tidemark::ship {
namespace {

constexpr int kWindowLog = 21;
constexpr int kMaxWindowLog = 24;
constexpr std::uint64_t kLeastWorthwhileBytes = 256;

constexpr std::size_t kCellBytes = 512;
constexpr std::size_t kProbes = 64;
// Among that many probes, random bytes show 57 values and base64 shows 41, give or take 2.5. Prose
// and markup show 20 to 30.
constexpr std::size_t kNoisyValues = 49;
constexpr std::size_t kEncodedValues = 33;

enum Kind : std::uint8_t { kPlain, kEncoded, kNoisy, kZeroes, kKinds };
template <typename T>
using ByKind = std::array<T, kKinds>;

struct SplitSizes {
  std::uint32_t rest = 0;
  std::uint32_t decoded = 0;
};

Kind kind_of(ByteView cell) {
  if (is_zeroes(cell)) return kZeroes;
  std::array<bool, 256> seen{};
  std::size_t values = 0;
  for (std::size_t i = 0; i < kProbes; ++i) {  // One byte of each word, but not always the same.
    const auto probe = static_cast<unsigned char>(cell[i * (kCellBytes / kProbes) + i % 7]);
    values += static_cast<std::size_t>(!std::exchange(seen[probe], true));
  }
  if (values >= kNoisyValues) return kNoisy;
  return values >= kEncodedValues ? kEncoded : kPlain;
}

std::size_t map_bytes(std::uint64_t data_bytes) { return (data_bytes / kCellBytes + 3) / 4; }

Kind kind_at(ByteView map, std::size_t cell) {
  const unsigned bits = static_cast<unsigned char>(map[cell / 4]) >> (cell % 4 * 2) & 3U;
  return static_cast<Kind>(bits);
}

Bytes map_of(ByteView data) {
  Bytes map(map_bytes(data.size()), '\0');
  for (std::size_t cell = 0; cell < data.size() / kCellBytes; ++cell) {
    const Kind kind = kind_of(data.substr(cell * kCellBytes, kCellBytes));
    map[cell / 4] = static_cast<char>(map[cell / 4] | kind << (cell % 4 * 2));
  }
  return map;
}

ByKind<std::uint64_t> sizes_of(ByteView map, std::uint64_t data_bytes) {
  ByKind<std::uint64_t> sizes{data_bytes % kCellBytes};
  for (std::size_t cell = 0; cell < data_bytes / kCellBytes; ++cell) {
    sizes[kind_at(map, cell)] += kCellBytes;
  }
  return sizes;
}

Bytes interleave(ByKind<ByteView> cells, ByteView map, std::uint64_t data_bytes) {
  Bytes data;
  data.reserve(data_bytes);
  for (std::size_t cell = 0; cell < data_bytes / kCellBytes; ++cell) {
    const Kind kind = kind_at(map, cell);
    if (kind == kZeroes) {
      data.append(kCellBytes, '\0');
      continue;
    }
    ByteView& from = cells[kind];
    data += from.substr(0, kCellBytes);
    from.remove_prefix(kCellBytes);
  }
  return data += cells[kPlain];
}

// Calls `take` with each run of cells of `kind`.
void for_each_run(ByteView data, ByteView map, Kind kind, auto take) {
  const std::size_t cells = data.size() / kCellBytes;
  for (std::size_t cell = 0; cell < cells; ++cell) {
    const std::size_t first = cell;
    while (cell < cells && kind_at(map, cell) == kind) ++cell;
    if (cell > first) take(data.substr(first * kCellBytes, (cell - first) * kCellBytes));
  }
  if (kind == kPlain) take(data.substr(cells * kCellBytes));
}

}  // namespace

Compressor::Compressor() : context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {
  CHECK(context_);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, kWindowLog);
}

bool Compressor::compress(Bytes& data, int zstd_level) {
  if (data.size() < kLeastWorthwhileBytes) return false;
  const Bytes map = map_of(data);
  if (data.size() - sizes_of(map, data.size())[kNoisy] <= data.size() / 32) return false;

  decoded_.clear();
  rest_.clear();
  for_each_run(data, map, kEncoded, [&](ByteView run) { split_base64(run, decoded_, rest_); });
  const SplitSizes split{static_cast<std::uint32_t>(rest_.size()),
                         static_cast<std::uint32_t>(decoded_.size())};
  Bytes body;
  body.reserve(map.size() + ZSTD_compressBound(data.size()) + 2 * kKiB);
  body.append(map).append(reinterpret_cast<const char*>(&split), sizeof split);
  set_level(zstd_level, body);
  for_each_run(data, map, kPlain,
               [&](ByteView run) { append_to_stream(run, ZSTD_e_continue, body); });
  append_to_stream({}, ZSTD_e_flush, body);
  append_to_stream(rest_, ZSTD_e_flush, body);
  body += decoded_;
  for_each_run(data, map, kNoisy, [&](ByteView run) { body += run; });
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

// zstd keeps what does not fit, and gives it out on the next call.
void Compressor::append_to_stream(ByteView data, ZSTD_EndDirective directive, Bytes& body) {
  ZSTD_inBuffer in{data.data(), data.size(), 0};
  for (bool is_done = false; !is_done;) {
    const std::size_t begin = body.size();
    const std::size_t room = std::max(body.capacity(), begin + kKiB);
    body.resize_and_overwrite(room, [&](char* to, auto) {
      ZSTD_outBuffer out{to, room, begin};
      const std::size_t left = ZSTD_compressStream2(context_.get(), &out, &in, directive);
      CHECK(ZSTD_isError(left) == 0);
      is_done = in.pos == in.size && (left == 0 || directive == ZSTD_e_continue);
      return out.pos;
    });
  }
}

Decompressor::Decompressor() : context_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  CHECK(context_);
  ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kMaxWindowLog);
}

Result<Bytes> Decompressor::decompress(ByteView body, std::uint64_t size) {
  SplitSizes split;
  const ByteView map = body.substr(0, map_bytes(size));
  if (body.size() < map_bytes(size) + sizeof split) {
    return fail("a batch is damaged: its body does not begin with a map of its cells");
  }
  std::memcpy(&split, &body[map.size()], sizeof split);
  body.remove_prefix(map.size() + sizeof split);
  const auto sizes = sizes_of(map, size);
  if (body.size() < split.decoded + sizes[kNoisy] || split.rest > 2 * sizes[kEncoded]) {
    return fail("a batch is not the size that it claims");
  }
  const ByteView raw = body.substr(body.size() - split.decoded - sizes[kNoisy]);
  auto streamed = read_stream(body.substr(0, body.size() - raw.size()), sizes[kPlain] + split.rest);
  if (!streamed || sizes[kPlain] == size) return streamed;
  const ByteView sorted = *streamed;
  const auto encoded =
      join_base64(raw.substr(0, split.decoded), sorted.substr(sizes[kPlain]), sizes[kEncoded]);
  TRY(encoded);
  return interleave({sorted.substr(0, sizes[kPlain]), *encoded, raw.substr(split.decoded)}, map,
                    size);
}

Result<Bytes> Decompressor::read_stream(ByteView stream, std::uint64_t size) {
  Bytes data;
  resize_unfilled(data, size + 1);  // One more, to notice a stream that holds too much.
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
