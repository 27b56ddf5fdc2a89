#include "ship/thin_route.h"

#include <algorithm>
#include <cmath>

#include "base/rules.h"

namespace tidemark::ship {
namespace {

constexpr Nanos kSpell = 2s;
constexpr Nanos kLeastQueue = 100ms;
// Races take from a link that is slow for everybody.
constexpr Nanos kFirstRest = 8s;
constexpr Nanos kLongestRest = 64s;
// A heat has what the present way delivers in the longer of these times.
constexpr Nanos kShortestHeat = kSpell / 3;
constexpr int kRoundTripsInHeat = 8;
constexpr std::uint64_t kLeastHeatBytes = 64 * kKiB;
constexpr std::uint64_t kMostHeatBytes = 8 * kMiB;
constexpr Nanos kReturnInterval = 20s;
constexpr std::uint64_t kReturnFactor = 4;  // The stream no longer shares that way.

}  // namespace

ThinRoute::ThinRoute(env::Env env, std::string service, Events events)
    : env_(env),
      service_(std::move(service)),
      events_(std::move(events)),
      return_timer_(env.loop.timer([this] { race_the_shunned(); })) {}

void ThinRoute::note_receipt(std::uint64_t bytes, Nanos round_trip) {
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  if (!spell_) return;
  spell_->bytes += bytes;
  if (round_trip - least_round_trip_ > kLeastQueue) {
    spell_->queued_bytes += bytes;
  }
}

void ThinRoute::look(bool is_behind, bool lacks_a_receipt) {
  if (!is_behind && !lacks_a_receipt) return spell_.reset();
  const Nanos now = env_.clock.steady();
  if (!spell_) spell_ = Spell{now};
  if (now - spell_->began_at < kSpell) return;
  const Spell spell = *std::exchange(spell_, Spell{now});
  if (!lacks_a_receipt && spell.queued_bytes <= spell.bytes / 2) return;
  if (std::exchange(queued_at_, now) < now - kFirstRest) rest_ = {};
  if (race_ || raced_at_ > now - rest_ || !rule_holds("leave-a-thin-route")) return;
  // A probe opens a channel first, and the thin way must take twice as long in all.
  const Nanos round_trip = least_round_trip_ == Nanos::max() ? 0ns : least_round_trip_;
  const Nanos heat = std::max(kShortestHeat, kRoundTripsInHeat * round_trip);
  const double bytes = static_cast<double>(spell.bytes) * to_seconds(heat) / to_seconds(kSpell);
  race(std::clamp<std::uint64_t>(std::llround(bytes), kLeastHeatBytes, kMostHeatBytes));
}

void ThinRoute::on_stream_end() {
  spell_.reset();
  race_.reset();
}

void ThinRoute::race(std::uint64_t bytes) {
  Race::Field field{service_, events_.present(), events_.rivals(),
                    std::min(bytes, meter_.most_bytes()), meter_.on_sent};
  if (field.rivals.empty()) return;
  auto on_end = [this, bytes, suspect = field.suspect](std::optional<Way> winner) {
    race_.reset();
    raced_at_ = env_.clock.steady();
    rest_ = std::clamp(2 * rest_, kFirstRest, kLongestRest);
    if (!winner) return;
    shunned_ = suspect;
    shunned_at_bytes_ = bytes;
    return_race_.reset();
    return_timer_->set(kReturnInterval);
    events_.take(std::move(*winner));
  };
  race_.emplace(env_, std::move(field), on_end);
}

void ThinRoute::race_the_shunned() {
  const Way present = events_.present();
  auto on_end = [this](const std::optional<Way>& winner) {
    return_race_.reset();
    if (winner) return return_timer_->set(kReturnInterval);
    shunned_.reset();
    events_.on_mended();
  };
  return_race_.emplace(
      env_,
      Race::Field{service_, *shunned_,
                  present == shunned_ ? events_.rivals() : std::vector{present},
                  std::min(kReturnFactor * shunned_at_bytes_, meter_.most_bytes()), meter_.on_sent},
      on_end);
}

}  // namespace tidemark::ship
