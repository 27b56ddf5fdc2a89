#include "store/pacer.h"

#include <algorithm>
#include <utility>

namespace tidemark::store {
namespace {

constexpr Nanos kShortestPeriod = 1ms;
constexpr Nanos kLongestRemembered = 5s;  // A disk that hung may be quick again.
constexpr Nanos kBurst = 2ms;  // Of credit may be saved up, so that writes share their syncs.
constexpr Nanos kLongestDelay = 20ms;  // The pace may rise meanwhile.
constexpr Nanos kPauseInSpell = 10s;
constexpr Nanos kWorthTelling = 1s;

}  // namespace

void Pacer::note_journal(bool waits, bool has_gained_room, Nanos now) {
  if (is_on_ && has_gained_room) {
    longest_wait_ = std::min(period(now), kLongestRemembered);
    longest_at_ = now;
  }
  if (!is_on_ || has_gained_room) awaited_since_ = now;
  is_on_ = waits;
}

Nanos Pacer::period(Nanos now) const {
  return std::max({longest_wait_ - (now - longest_at_) / 4, now - awaited_since_, kShortestPeriod});
}

Nanos Pacer::delay_for(std::uint64_t bytes, std::uint64_t room, Nanos now) {
  const Nanos passed = now - std::exchange(asked_at_, now);
  const double rate = static_cast<double>(room) / to_seconds(period(now));
  credit_ = std::min(credit_ + rate * to_seconds(passed), rate * to_seconds(kBurst));
  if (is_waiting_) {
    if (now - std::exchange(slowed_at_, now) > kPauseInSpell) slowed_in_spell_ = {};
    slowed_ += std::min(passed, kLongestDelay);
    slowed_in_spell_ += std::min(passed, kLongestDelay);
  }
  is_waiting_ = credit_ < 0;
  if (!is_waiting_) {
    credit_ -= static_cast<double>(bytes);
    return {};
  }
  const double seconds = std::min(-credit_ / rate, to_seconds(kLongestDelay));
  return Nanos(static_cast<std::int64_t>(seconds * 1e9)) + kBurst / 4;
}

bool Pacer::has_slowed_lately(Nanos now) const {
  return slowed_in_spell_ >= kWorthTelling && now - slowed_at_ <= kPauseInSpell;
}

}  // namespace tidemark::store
