#include "ship/protocol.h"

#include <algorithm>

#include "base/rules.h"
#include "wire/extents.h"

namespace tidemark::ship {

RunEnds to_wire(const std::vector<store::Position>& run_ends) {
  RunEnds told;
  for (const store::Position& end : run_ends) told.Add(to_wire(end));
  return told;
}

std::vector<store::Position> from_wire(const RunEnds& run_ends) {
  std::vector<store::Position> ends;
  for (const wire::Position& end : run_ends) ends.push_back(from_wire(end));
  return ends;
}

wire::Position to_wire(const store::Position& position) {
  wire::Position out;
  out.set_incarnation(position.incarnation);
  out.set_lsn(std::to_underlying(position.lsn));
  out.set_hash(position.hash);
  return out;
}

store::Position from_wire(const wire::Position& position) {
  return {position.incarnation(), Lsn{position.lsn()}, position.hash()};
}

proto::Cursor to_wire(const backlog::Cursor& cursor) {
  proto::Cursor out;
  out.set_cycle(std::to_underlying(cursor.cycle));
  out.set_volume(std::to_underlying(cursor.volume));
  out.set_offset(cursor.offset);
  return out;
}

backlog::Cursor from_wire(const proto::Cursor& cursor) {
  return {backlog::CycleId{cursor.cycle()}, VolumeId{cursor.volume()}, cursor.offset()};
}

backlog::Delivery delivery_of(const proto::Progress& progress) {
  return {progress.batches(), Lsn{progress.exact().lsn()}, from_wire(progress.partial())};
}

bool is_ahead_of(const proto::Progress& ours, const proto::Progress& theirs) {
  if (!is_exact(ours) || !is_exact(theirs)) return false;
  if (Lsn{ours.exact().lsn()} >= reach_of(theirs)) return true;
  if (reach_of(ours) < reach_of(theirs) && rule_holds("never-overtake-newer-content")) return false;
  const proto::Cursor& a = ours.partial();
  const proto::Cursor& b = theirs.partial();
  return a.cycle() != 0 && a.cycle() == b.cycle() && ours.exact().lsn() == theirs.exact().lsn() &&
         std::pair(a.volume(), a.offset()) >= std::pair(b.volume(), b.offset());
}

Result<std::vector<Extent>> extents_of(const proto::Changes& changes, const VolumeSizes& volumes) {
  std::vector<Extent> extents;
  TRY(wire::for_each_extent(changes.extents(), [&](Extent extent, bool /*is_zero*/) -> Status {
    const auto volume = volumes.find(extent.volume);
    if (volume == volumes.end() || extent.offset >= volume->second) return {};
    // A coarsened set may reach past the end.
    extent.length = std::min(extent.length, volume->second - extent.offset);
    extents.push_back(extent);
    return {};
  }));
  return extents;
}

proto::Moment moment_of(const env::Clock& clock, Nanos boot_time) {
  proto::Moment moment;
  moment.set_boot_id(clock.boot_id());
  moment.set_boot_ns(boot_time.count());
  return moment;
}

std::optional<Nanos> age_of(const env::Clock& clock, const proto::Moment& moment) {
  if (moment.boot_id() != clock.boot_id()) return std::nullopt;
  const Nanos age = clock.boot() - Nanos{moment.boot_ns()};
  if (age < 0ns) return std::nullopt;
  return age + age / kDriftDivisor;
}

std::int64_t unix_ms_of(const env::Clock& clock, const proto::DatedCut& cut) {
  // A cut is dated by a moment just before it. It came no later than this after that moment.
  constexpr Nanos kDatingSlack = 1s;
  // Its age is overstated by up to twice the drift on each of three clocks: the source's, that of
  // the copy which passed it on, and this one.
  constexpr std::int64_t kAgeErrorDivisor = kDriftDivisor / 6;
  constexpr Nanos kMostWallSkew = 250ms;
  const Nanos age = age_of(clock, cut.at_standby()).value_or(0ns);
  const Nanos earliest = clock.wall() - age;
  const Nanos latest = earliest + std::min(age / kAgeErrorDivisor + kDatingSlack, age);
  const Nanos carried = std::clamp<std::int64_t>(cut.unix_ms(), 0, Nanos::max() / 1ms) * 1ms;
  const bool is_plausible = cut.unix_ms() != 0 && carried >= earliest - kMostWallSkew &&
                            carried <= latest + kMostWallSkew;
  return (is_plausible && rule_holds("one-date-for-both-copies") ? carried : latest) / 1ms;
}

}  // namespace tidemark::ship
