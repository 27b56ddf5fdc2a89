#include "store/rounds.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kLeastRound = 32;  // Enough to go past the cache, and for a hard disk.
constexpr std::size_t kMostGrowth = 16;
constexpr Nanos kRoundTime = 100ms;  // A round ends with nothing in the device's queue.

}  // namespace

Result<std::size_t> carry_out_in_rounds(Volume& volume, std::span<const BlockWrite> writes,
                                        Route route, const env::Clock& clock, Nanos deadline) {
  std::size_t done = 0;
  for (std::size_t round = kLeastRound; done < writes.size();) {
    if (writes.size() - done < round + kLeastRound) round = writes.size() - done;
    const Nanos began = clock.steady();
    TRY(volume.carry_out(writes.subspan(done, round), route));
    volume.note_work();
    done += round;
    const Nanos now = clock.steady();
    if (now >= deadline && rule_holds("a-step-ends-in-time")) break;
    const double growth = to_seconds(kRoundTime) / to_seconds(std::max<Nanos>(now - began, 1us));
    round = std::clamp(static_cast<std::size_t>(static_cast<double>(round) * growth), kLeastRound,
                       kMostGrowth * round);
  }
  return done;
}

Parted part_at(const Stops& stops, std::span<const Change> changes) {
  Parted parted;
  for (const Change& change : changes) {
    const auto stop = stops.find(change.extent.volume);
    const std::uint64_t begin = change.extent.offset;
    const std::uint64_t end = change.extent.end();
    const std::uint64_t at = stop == stops.end() ? end : std::clamp(stop->second, begin, end);
    if (begin < at) parted.written.push_back(change.slice(begin, at));
    if (at < end) parted.left.push_back(change.slice(at, end));
  }
  return parted;
}

}  // namespace tidemark::store
