// The numbers of the NBD protocol (doc/proto.md of the NBD project), and its big-endian integers.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/units.h"

namespace tidemark::nbd {

inline constexpr std::uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr std::size_t kRequestHeaderBytes = 28;
inline constexpr std::size_t kMaxStringBytes = 4096;

inline constexpr std::uint16_t kFixedNewstyle = 1 << 0;
inline constexpr std::uint16_t kNoZeroes = 1 << 1;

enum class Option : std::uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : std::uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kUnsupported = 0x80000001,
  kPolicy = 0x80000002,
  kInvalid = 0x80000003,
  kTlsRequired = 0x80000005,
  kUnknown = 0x80000006,
};

enum class Info : std::uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

namespace export_flag {
inline constexpr std::uint16_t kHasFlags = 1 << 0;
inline constexpr std::uint16_t kReadOnly = 1 << 1;
inline constexpr std::uint16_t kFlush = 1 << 2;
inline constexpr std::uint16_t kFua = 1 << 3;
inline constexpr std::uint16_t kTrim = 1 << 5;
inline constexpr std::uint16_t kWriteZeroes = 1 << 6;
inline constexpr std::uint16_t kDontFragment = 1 << 7;
inline constexpr std::uint16_t kMultiConn = 1 << 8;
inline constexpr std::uint16_t kCache = 1 << 10;
inline constexpr std::uint16_t kFastZero = 1 << 11;
}  // namespace export_flag

enum class Command : std::uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kCache = 5,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

namespace command_flag {
inline constexpr std::uint16_t kFua = 1 << 0;
inline constexpr std::uint16_t kNoHole = 1 << 1;
inline constexpr std::uint16_t kDontFragment = 1 << 2;
inline constexpr std::uint16_t kRequestOne = 1 << 3;
inline constexpr std::uint16_t kFastZero = 1 << 4;
}  // namespace command_flag

enum class Chunk : std::uint16_t { kNone = 0, kData = 1, kBlockStatus = 5, kError = 0x8001 };
inline constexpr std::uint16_t kLastChunk = 1 << 0;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr std::uint32_t kAllocationContextId = 1;
inline constexpr std::uint32_t kHoleOfZeroes = 3;
// From docs/interop/nbd of QEMU.
inline constexpr std::string_view kBitmapContextPrefix = "qemu:dirty-bitmap:";
inline constexpr std::uint32_t kBitmapContextId = 2;
inline constexpr std::uint32_t kDirty = 1;

template <typename T>
T swap_order(T value) {
  static_assert(std::endian::native == std::endian::little);
  if constexpr (std::is_enum_v<T>) {
    return T{std::byteswap(static_cast<std::underlying_type_t<T>>(value))};
  } else {
    return std::byteswap(value);
  }
}

// Integers and enums in network order, each as wide as its type.
template <typename... Fields>
class Packed {
 public:
  explicit Packed(Fields... fields) {
    char* at = bytes_.data();
    ((fields = swap_order(fields), std::memcpy(at, &fields, sizeof fields), at += sizeof fields),
     ...);
  }
  ByteView view() const { return {bytes_.data(), bytes_.size()}; }
  Bytes operator+(ByteView tail) const { return Bytes(view()).append(tail); }

 private:
  std::array<char, (sizeof(Fields) + ...)> bytes_;
};

// Reading past the end yields zeroes and is remembered.
class Unpacker {
 public:
  explicit Unpacker(ByteView bytes) : rest_(bytes) {}

  ByteView bytes(std::size_t count) {
    overran_ |= count > rest_.size();
    if (overran_) return {};
    const ByteView taken = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return taken;
  }
  template <typename T>
  T number() {
    std::array<char, sizeof(T)> raw{};
    bytes(raw.size()).copy(raw.data(), raw.size());
    return swap_order(std::bit_cast<T>(raw));
  }
  ByteView string() { return bytes(number<std::uint32_t>()); }

  bool overran() const { return overran_; }
  bool ended_exactly() const { return !overran_ && rest_.empty(); }

 private:
  ByteView rest_;
  bool overran_ = false;
};

}  // namespace tidemark::nbd
