#include "ship/base64_runs.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/unfilled.h"

namespace tidemark::ship {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr ByteView kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr std::size_t kMostInStep = 255;
constexpr std::size_t kLeastGroups = 5;  // Shorter runs are words, which zstd does better with.

// By position in a group, and by byte: its six bits in their place, or else bit 24 + position.
constexpr auto kBits = [] {
  std::array<std::array<std::uint32_t, 256>, 4> tables{};
  for (unsigned position = 0; position < 4; ++position) {
    tables[position].fill(1U << (24 + position));
    for (unsigned digit = 0; digit < 64; ++digit) {
      tables[position][static_cast<unsigned char>(kDigits[digit])] = digit << (6 * position);
    }
  }
  return tables;
}();

constexpr auto kPairs = [] {
  std::array<std::array<char, 2>, 4096> pairs{};
  for (unsigned i = 0; i < pairs.size(); ++i) pairs[i] = {kDigits[i % 64], kDigits[i / 64]};
  return pairs;
}();

std::uint32_t bits_of(const char* group) {
  const auto at = [&](int i) { return kBits[i][static_cast<unsigned char>(group[i])]; };
  return at(0) | at(1) | at(2) | at(3);
}

void add_steps(ByteView others, std::size_t groups, Bytes& rest) {
  do {
    const ByteView part = others.substr(0, kMostInStep);
    others.remove_prefix(part.size());
    rest += static_cast<char>(part.size());
    rest += part;
    rest += static_cast<char>(others.empty() ? groups : 0);
  } while (!others.empty());
}

}  // namespace

void split_base64(ByteView data, Bytes& decoded, Bytes& rest) {
  const std::size_t held = decoded.size();
  resize_unfilled(decoded, held + data.size() / 4 * 3 + 1);
  char* out = &decoded[held];
  std::size_t done = 0;
  for (std::size_t at = 0; at + 4 * kLeastGroups <= data.size();) {
    const std::size_t most = std::min((data.size() - at) / 4, kMostInStep);
    std::size_t groups = 0;
    std::uint32_t bits = 0;
    for (; groups < most && (bits = bits_of(&data[at + 4 * groups])) >> 24 == 0; ++groups) {
      std::memcpy(out + 3 * groups, &bits, sizeof bits);
    }
    if (groups >= kLeastGroups) {
      add_steps(data.substr(done, at - done), groups, rest);
      out += 3 * groups;
      done = at + 4 * groups;
    }
    at += 4 * groups + static_cast<std::size_t>(std::bit_width(bits >> 24));
  }
  if (done < data.size()) add_steps(data.substr(done), 0, rest);
  decoded.resize(static_cast<std::size_t>(out - decoded.data()));
}

Result<Bytes> join_base64(ByteView decoded, ByteView rest, std::size_t size) {
  const auto damaged = [] { return fail("a batch is damaged: its base64 does not add up"); };
  Bytes data;
  resize_unfilled(data, size);
  char* out = data.data();
  while (!rest.empty()) {
    const std::size_t others = static_cast<unsigned char>(rest[0]);
    if (rest.size() < others + 2) return damaged();
    const std::size_t groups = static_cast<unsigned char>(rest[others + 1]);
    if (others + 4 * groups > size || 3 * groups > decoded.size()) return damaged();
    out = std::copy_n(&rest[1], others, out);
    for (std::size_t group = 0; group < groups; ++group, out += 4) {
      std::uint16_t low = 0;
      std::uint16_t high = 0;
      std::memcpy(&low, &decoded[3 * group], 2);
      std::memcpy(&high, &decoded[3 * group + 1], 2);
      std::memcpy(out, &kPairs[low % 4096], 2);
      std::memcpy(out + 2, &kPairs[high >> 4], 2);
    }
    size -= others + 4 * groups;
    rest.remove_prefix(others + 2);
    decoded.remove_prefix(3 * groups);
  }
  if (size != 0 || !decoded.empty()) return damaged();
  return data;
}

}  // namespace tidemark::ship
