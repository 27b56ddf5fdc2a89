#include "scale/ports.h"

#include <algorithm>

namespace tidemark::scale {
namespace {
constexpr Nanos kLongestStall = 15ms;
constexpr std::size_t kStallsKept = 64;
}  // namespace

Nanos Port::pass(Nanos time, Dice& dice) {
  time += duration_cast<Nanos>(slowness_ *
                               (model_.fixed + model_.median * dice.lognormal(model_.sigma)));
  while (drawn_until_ < time) {
    const Nanos begin = drawn_until_ + dice.gap(model_.stalls_per_second);
    const auto stall = duration_cast<Nanos>(model_.stall * dice.lognormal(0.9));
    drawn_until_ = begin + duration_cast<Nanos>(slowness_ * std::min(stall, kLongestStall));
    stalls_[begin] = drawn_until_;
    if (stalls_.size() > kStallsKept) stalls_.erase(stalls_.begin());
  }
  if (const auto next = stalls_.upper_bound(time); next != stalls_.begin()) {
    time = std::max(time, std::prev(next)->second);
  }
  std::int64_t slot = time / model_.slot + 1;
  while (taken_[slot % taken_.size()] == slot) ++slot;
  taken_[slot % taken_.size()] = slot;
  return slot * model_.slot;
}

}  // namespace tidemark::scale
