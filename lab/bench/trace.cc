#include "bench/trace.h"

#include <cstring>

namespace tidemark::bench {
namespace {

constexpr int kWindowLog = 30;
constexpr std::uint64_t kLongestWrite = 64 * kMiB;

enum class Kind : std::uint8_t { kWrite, kZero, kMark };

struct Header {
  Kind kind;
  std::uint8_t volume;
  std::uint32_t length;
  std::uint64_t offset;
};
static_assert(sizeof(Header) == 16);

}  // namespace

Result<Trace> Trace::open(const std::string& path) {
  Trace trace;
  trace.path_ = path;
  trace.file_.open(path, std::ios::binary);
  if (!trace.file_) return fail("cannot open the trace {}", path);
  ZSTD_DCtx_setParameter(trace.context_.get(), ZSTD_d_windowLogMax, kWindowLog);
  return trace;
}

Result<Bytes> Trace::read(std::size_t bytes) {
  Bytes data(bytes, '\0');
  ZSTD_outBuffer out{data.data(), bytes, 0};
  while (true) {
    ZSTD_inBuffer in{input_.data(), input_.size(), input_used_};
    const std::size_t result = ZSTD_decompressStream(context_.get(), &out, &in);
    if (ZSTD_isError(result) != 0) return fail("{}: {}", path_, ZSTD_getErrorName(result));
    input_used_ = in.pos;
    if (out.pos == bytes || (in.pos == in.size && !file_)) break;
    if (in.pos < in.size) continue;
    input_.resize(kMiB);
    input_.resize(static_cast<std::size_t>(file_.read(input_.data(), kMiB).gcount()));
    input_used_ = 0;
  }
  data.resize(out.pos);
  return data;
}

Result<std::optional<Trace::Change>> Trace::next() {
  const auto bytes = read(sizeof(Header));
  TRY(bytes);
  if (bytes->empty()) return std::nullopt;
  Header header{};
  std::memcpy(&header, bytes->data(), bytes->size());
  if (header.kind == Kind::kMark && !std::exchange(is_measured_, true)) return next();
  if (bytes->size() < sizeof header || header.kind > Kind::kZero || header.volume > 1 ||
      header.length == 0 || header.offset > kVolumeBytes - header.length ||
      (header.kind == Kind::kWrite && header.length > kLongestWrite)) {
    return fail("{} is not a trace", path_);
  }
  Change change{header.volume, header.offset, header.length};
  if (header.kind == Kind::kZero) return change;
  auto data = read(header.length);
  TRY(data);
  if (data->size() < header.length) return fail("{} ends inside a write", path_);
  change.data = std::move(*data);
  return change;
}

}  // namespace tidemark::bench
