#include "store/parity.h"

#include <array>
#include <cstring>

#include "base/rules.h"
#include "store/record.h"

namespace tidemark::store {

void add_to_parity(std::span<char> parity, ByteView sectors) {
  std::array<char, kSectorBytes> total{};  // Local, so that the compiler may use vectors.
  std::memcpy(total.data(), parity.data(), kSectorBytes);
  for (; !sectors.empty(); sectors.remove_prefix(kSectorBytes)) {
    for (std::size_t at = 0; at < kSectorBytes; ++at) {
      total[at] = static_cast<char>(total[at] ^ sectors[at]);
    }
  }
  std::memcpy(parity.data(), total.data(), kSectorBytes);
}

std::uint64_t sum_of_sectors(ByteView sectors, std::uint64_t first) {
  std::uint64_t sum = 0;
  for (; !sectors.empty(); sectors.remove_prefix(kSectorBytes), ++first) {
    // An odd factor loses no bits, and ties the sector to its place.
    sum += std::to_underlying(checksum_of(sectors.substr(0, kSectorBytes))) * (2 * first + 1);
  }
  return sum;
}

Mending mend_sectors(std::span<char> sectors, ByteView parity, std::uint64_t sum) {
  const ByteView all(sectors.data(), sectors.size());
  const std::uint64_t found = sum_of_sectors(all);
  if (found == sum) return Mending::kIntact;
  if (!rule_holds("mend-the-last-sync")) return Mending::kBroken;
  Bytes difference(parity);
  add_to_parity(difference, all);
  for (std::uint64_t index = 0; index * kSectorBytes < all.size(); ++index) {
    const ByteView suspect = all.substr(index * kSectorBytes, kSectorBytes);
    Bytes tried(suspect);
    add_to_parity(tried, difference);
    if (found - sum_of_sectors(suspect, index) + sum_of_sectors(tried, index) != sum) continue;
    tried.copy(&sectors[index * kSectorBytes], kSectorBytes);
    return Mending::kMended;
  }
  return Mending::kBroken;
}

}  // namespace tidemark::store
