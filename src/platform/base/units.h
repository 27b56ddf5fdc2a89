// Time, sizes and bytes. Byte strings are std::string, which protobuf and the libraries take.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark {

using namespace std::chrono_literals;
using Nanos = std::chrono::nanoseconds;

using Bytes = std::string;
using ByteView = std::string_view;

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;
inline constexpr std::uint64_t kTiB = 1024 * kGiB;

constexpr double to_seconds(Nanos time) { return std::chrono::duration<double>(time).count(); }

}  // namespace tidemark
