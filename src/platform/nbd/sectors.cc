#include "nbd/sectors.h"

#include <algorithm>

#include "nbd/widener.h"

namespace tidemark::nbd {
namespace {
std::uint64_t sectors_for(std::uint64_t bytes) { return (bytes + kSectorBytes - 1) / kSectorBytes; }
}  // namespace

Sectors::Sectors(std::uint64_t offset, std::uint64_t length)
    : first_(offset / kSectorBytes), end_(sectors_for(offset + length)) {}

void Sectors::add(std::uint64_t offset, std::uint64_t length) {
  const std::uint64_t from = std::max(first_, offset / kSectorBytes);
  const std::uint64_t to = std::min(end_, sectors_for(offset + length));
  if (from >= to) return;
  is_touched_.resize(end_ - first_);
  std::fill(is_touched_.begin() + static_cast<std::ptrdiff_t>(from - first_),
            is_touched_.begin() + static_cast<std::ptrdiff_t>(to - first_), true);
}

bool Sectors::contains(std::uint64_t offset) const {
  return !is_touched_.empty() && is_touched_[offset / kSectorBytes - first_];
}

std::uint64_t Sectors::first_run(std::uint64_t offset, std::uint64_t length) const {
  std::uint64_t next = sectors_for(offset + 1) * kSectorBytes;
  while (next < offset + length && contains(next) == contains(offset)) next += kSectorBytes;
  return std::min(length, next - offset);
}

}  // namespace tidemark::nbd
