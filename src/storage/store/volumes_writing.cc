// The part of Volumes that writes changes: plans for each volume, then one frame of intents for
// all, then the writes.
#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "env/side_by_side.h"
#include "store/displaced.h"
#include "store/volumes.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kMostVolumesAtOnce = 16;  // Each has several writes at the device.
constexpr std::size_t kLeastChangesForAThread = 16;
// In one step, which is about 5,000 a second. The cache is unlikely to see any of them again, and
// writing them back from it takes a call and a wait for each.
constexpr std::size_t kLeastLoneChanges = 512;
constexpr std::uint64_t kLoneDistance = 2 * kMiB;
constexpr int kWritingToLogging = 2;  // At least, in time: each step syncs its intents.
constexpr std::size_t kIntentBytesOnAFullDisk = kMiB;  // Their log keeps room for a few times that.

// What a step does to one volume.
struct Share {
  std::shared_ptr<Volume> volume;
  std::span<const Change> changes;
  std::optional<WritePlan> plan;
  Bytes intents;
  std::size_t writes = 0;  // So many of the plan's are to be carried out, and then have been.
};

// Leaves the shares only their first writes, and gives the intents of those.
Bytes shorten(std::deque<Share>& shares) {
  Bytes intents;
  for (Share& share : shares) {
    const std::vector<BlockWrite>& writes = share.plan->writes();
    for (share.writes = 0; share.writes < writes.size() && intents.size() < kIntentBytesOnAFullDisk;
         ++share.writes) {
      share.volume->encode_intents(writes[share.writes], true, intents);
    }
  }
  return intents;
}

Stops stops_of(const std::deque<Share>& shares) {
  Stops stops;
  for (const Share& share : shares) {
    if (share.writes == share.plan->writes().size()) continue;
    const std::uint64_t next = share.plan->writes()[share.writes].range.offset;
    stops[share.volume->id()] = next - next % kBlockBytes;
  }
  return stops;
}

std::span<const Change> take_one_volumes(std::span<const Change>& changes) {
  const auto others = std::ranges::upper_bound(changes, changes.front().extent.volume, {},
                                               [](const Change& one) { return one.extent.volume; });
  const std::span<const Change> taken(changes.begin(), others);
  changes = {others, changes.end()};
  return taken;
}

// Only files can be written past the cache.
bool are_mostly_lone(const std::deque<Share>& shares, std::size_t changes) {
  if (changes < kLeastLoneChanges) return false;
  std::size_t lone = 0;
  for (const Share& share : shares) {
    if (share.volume->file().sector_bytes() != 0) continue;
    for (std::uint64_t end = 0; const Change& change : share.changes) {
      if (change.extent.offset - std::exchange(end, change.extent.end()) >= kLoneDistance) ++lone;
    }
  }
  return lone >= std::max(kLeastLoneChanges, changes / 2);
}

// Without what lies beyond the volumes, as in Volumes::held_part().
std::vector<Change> held_by(const Volumes& volumes, std::span<const Change> changes) {
  std::vector<Change> held;
  held.reserve(changes.size());
  while (!changes.empty()) {
    const std::uint64_t size = volumes.size(changes.front().extent.volume).value_or(0);
    for (const Change& change : take_one_volumes(changes)) {
      const std::uint64_t end = std::min(change.extent.end(), size);
      if (change.extent.offset < end) held.push_back(change.slice(change.extent.offset, end));
    }
  }
  return held;
}

}  // namespace

void Volumes::expect(std::span<const Change> changes) const {
  const std::vector<Change> held = held_by(*this, changes);
  for (std::span<const Change> rest = held; !rest.empty();) {
    const auto own = take_one_volumes(rest);
    if (const auto holder = holder_of(own.back().extent)) WritePlan::start_reads(**holder, own);
  }
}

Result<Stops> Volumes::apply(std::span<const Change> changes, Route route) {
  return write(held_by(*this, changes), true, route);
}

Result<Stops> Volumes::write(std::span<const Change> changes, bool are_replayed, Route route) {
  TRY(write_pieces());
  const std::size_t count = changes.size();
  std::deque<Share> shares;
  while (!changes.empty()) {
    const auto own = take_one_volumes(changes);
    auto holder = holder_of(own.back().extent);
    TRY(holder);
    shares.emplace_back(std::move(*holder), own);
  }
  if (route == Route::kByCache && are_mostly_lone(shares, count)) route = Route::kPastCache;
  // The cache takes writes faster than another thread would wake.
  const std::size_t width = route == Route::kByCache
                                ? 1
                                : std::min(count / kLeastChangesForAThread + 1, kMostVolumesAtOnce);
  if (width == 1) {  // So that the reads of all volumes overlap.
    for (Share& share : shares) share.plan.emplace(share.volume, share.changes);
  }

  const int failed_tries = failed_plans_++;
  TRY(env::try_side_by_side(shares.size(), width, [&](std::size_t index) -> Status {
    auto& [volume, own, plan, intents, writes] = shares[index];
    if (!plan) plan.emplace(volume, own);
    const auto unreadable = unreadable_after(failed_tries, *volume);
    TRY(unreadable);
    TRY(as_passing(plan->complete(*unreadable)));
    TRY(as_passing(keep_displaced(disk_, folder_, *plan, are_replayed, *unreadable)));
    for (const BlockWrite& write : plan->writes()) {
      volume->encode_intents(write, are_replayed, intents);
    }
    writes = plan->writes().size();
    return {};
  }));
  failed_plans_ = 0;
  Bytes intents;
  for (const Share& share : shares) intents += share.intents;
  if (intents.empty()) return Stops{};
  const Nanos began = clock_.steady();
  Status logged = rule_holds("log-intents-before-writing") ? intents_.append(intents) : Status{};
  if (!logged && logged.error().code == ENOSPC && are_replayed &&
      intents.size() > kIntentBytesOnAFullDisk) {
    intents = shorten(shares);
    logged = intents_.append(intents);
  }
  TRY(logged);
  intent_bytes_ += std::max<std::uint64_t>(intents.size(), kBlockBytes);

  const Nanos now = clock_.steady();
  const Nanos deadline =
      are_replayed ? now + std::max(kStepTime, kWritingToLogging * (now - began)) : Nanos::max();
  TRY(env::try_side_by_side(shares.size(), width, [&](std::size_t index) -> Status {
    Share& share = shares[index];
    const auto done =
        carry_out_in_rounds(*share.volume, std::span(share.plan->writes()).first(share.writes),
                            route, clock_, deadline);
    TRY(done);
    share.writes = *done;
    return {};
  }));
  measure_fullness();
  return stops_of(shares);
}

}  // namespace tidemark::store
