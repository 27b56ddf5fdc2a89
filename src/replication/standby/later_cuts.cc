#include "standby/later_cuts.h"

#include <algorithm>
#include <bit>

namespace tidemark::standby {
namespace {

constexpr std::uint64_t kCutsForEachStride = 16;

std::uint64_t number_of(const ship::proto::HeldCut& held) { return held.cut().name().number(); }

}  // namespace

void add_later_cuts(const std::deque<ship::proto::HeldCut>& held, std::uint64_t first,
                    std::uint64_t end, google::protobuf::RepeatedPtrField<wire::CutName>& list) {
  auto from = [&](std::uint64_t number) {
    return std::ranges::lower_bound(held, number, {}, number_of);
  };
  for (auto cut = from(first), past = from(end); cut < past; ++cut) {
    // By count, as the numbers of a backlog's cuts lie far apart.
    const auto later = static_cast<std::uint64_t>(past - cut - 1);
    const std::uint64_t stride =
        std::bit_floor(std::max<std::uint64_t>(later / kCutsForEachStride, 1));
    if (number_of(*cut) % stride == 0) *list.Add() = cut->cut().name();
  }
}

}  // namespace tidemark::standby
