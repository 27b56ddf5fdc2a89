#include "store/locator.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace tidemark::store {
namespace {

using Word = std::uint32_t;
constexpr std::uint64_t kPrime = 4294967291;  // The largest that fits a word.
constexpr std::size_t kLanes = 4;             // Summed side by side, in vector registers.
constexpr std::size_t kRowBytes = kLanes * sizeof(Word);

// The payload is filled up to whole rows with zeroes. The last word weighs 1, the one before it 2.
std::uint64_t weight_at(std::size_t at, std::size_t size) {
  return (size + kRowBytes - 1) / kRowBytes * kLanes - at / sizeof(Word);
}

}  // namespace

// No sum overflows for a payload of up to 256 KiB.
Locator locator_of(ByteView payload) {
  std::array<std::uint64_t, kLanes> sums{};
  std::array<std::uint64_t, kLanes> sums_of_sums{};
  const auto add_row = [&](const char* bytes) {
    std::array<Word, kLanes> row{};
    std::memcpy(row.data(), bytes, kRowBytes);
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLanes; ++lane) sums_of_sums[lane] += sums[lane] += row[lane];
  };
  for (; payload.size() >= kRowBytes; payload.remove_prefix(kRowBytes)) add_row(payload.data());
  if (!payload.empty()) {
    std::array<char, kRowBytes> last{};
    std::ranges::copy(payload, last.begin());
    add_row(last.data());
  }
  std::uint64_t sum = 0;
  std::uint64_t weighted_sum = 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    sum += sums[lane];
    weighted_sum += kLanes * sums_of_sums[lane] - lane * sums[lane];
  }
  return {static_cast<Word>(sum), static_cast<Word>(weighted_sum % kPrime)};
}

bool mend_word(std::span<char> payload, Locator wanted, absl::FunctionRef<bool()> is_right) {
  const Locator found = locator_of({payload.data(), payload.size()});
  const Word change = wanted.sum - found.sum;
  if (change == 0) return false;
  for (std::size_t at = 0; at < payload.size(); at += sizeof(Word)) {
    const std::size_t length = std::min(sizeof(Word), payload.size() - at);
    Word present = 0;
    std::memcpy(&present, &payload[at], length);
    const Word mended = present + change;
    const std::uint64_t gain = weight_at(at, payload.size()) * (2 * kPrime + mended - present);
    if ((found.weighted_sum + gain) % kPrime != wanted.weighted_sum) continue;
    std::memcpy(&payload[at], &mended, length);
    if (is_right()) return true;
    std::memcpy(&payload[at], &present, length);
  }
  return false;
}

}  // namespace tidemark::store
