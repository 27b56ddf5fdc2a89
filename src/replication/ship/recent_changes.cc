#include "ship/recent_changes.h"

#include <algorithm>

namespace tidemark::ship {
namespace {
constexpr std::size_t kMaxListed = 65536;
constexpr std::size_t kMostRuns = 64;  // A copy that stands in an earlier one is compared.
constexpr std::uint64_t kLeastInOlderSet = 16384;
// Some 8 million scattered writes. Beyond that the trees tell more than a coarser list would.
constexpr std::uint64_t kMaxOlderBytes = 32 * kMiB;
}  // namespace

void RecentChanges::restart(const proto::Progress& held) {
  known_from_ = is_exact(held) ? std::optional(reach_of(held)) : std::nullopt;
  batches_.clear();
  listed_ = 0;
  older_.clear();
  older_bytes_ = 0;
  runs_.clear();
  if (known_from_) note_runs(held);
}

void RecentChanges::note_runs(const proto::Progress& held) {
  auto note = [this](const store::Position& position) {
    const auto run = std::ranges::find(runs_, position.incarnation, &Run::incarnation);
    if (run != runs_.end()) {
      run->first = std::min(run->first, position.lsn);
      run->last = std::max(run->last, position.lsn);
      return;
    }
    if (runs_.size() == kMostRuns) runs_.erase(runs_.begin());
    runs_.push_back({position.incarnation, position.lsn, position.lsn});
  };
  note(from_wire(held.exact()));
  if (held.has_newest()) note(from_wire(held.newest()));
}

// An incarnation never forks, so whatever it wrote before a position leads to that.
bool RecentChanges::has_passed(const proto::Progress& held) const {
  auto is_passed = [this](const wire::Position& position) {
    const auto run = std::ranges::find(runs_, position.incarnation(), &Run::incarnation);
    return run != runs_.end() && Lsn{position.lsn()} <= run->last;
  };
  return is_exact(held) && is_passed(held.exact()) &&
         (!held.has_newest() || is_passed(held.newest()));
}

std::optional<Lsn> RecentChanges::first_seen_of(std::uint64_t incarnation) const {
  const auto run = std::ranges::find(runs_, incarnation, &Run::incarnation);
  return run == runs_.end() ? std::nullopt : std::optional(run->first);
}

void RecentChanges::add(const Pieces& pieces, const proto::Progress& after) {
  // A comparison sends what differs here, which is not all that changed.
  if (!known_from_ || !is_exact(after)) return restart(after);
  if (era_of(reach_of(after)) != era_of(*known_from_)) return restart(after);
  note_runs(after);
  if (pieces.list.empty()) return;
  Batch& batch = batches_.emplace_back(reach_of(after));
  for (const backlog::Piece& piece : pieces.list) batch.extents.push_back(piece.extent);
  listed_ += batch.extents.size();
  while (listed_ > kMaxListed) age_the_oldest_batch();
  while (older_bytes_ > kMaxOlderBytes) drop_the_oldest_set();
}

// While the other copy stands still, one set folds all overwrites. While it follows at a distance,
// there are many, so that the list holds little more than that distance.
void RecentChanges::age_the_oldest_batch() {
  if (older_.empty() || (older_.back().extents.count() >= kLeastInOlderSet &&
                         std::exchange(has_other_moved_, false))) {
    older_bytes_ += older_.emplace_back().extents.memory_bytes();
  }
  Older& older = older_.back();
  older_bytes_ -= older.extents.memory_bytes();
  for (const Extent& extent : batches_.front().extents) older.extents.add(extent);
  older_bytes_ += older.extents.memory_bytes();
  older.reach = std::max(older.reach, batches_.front().reach);
  listed_ -= batches_.front().extents.size();
  batches_.pop_front();
}

void RecentChanges::drop_the_oldest_set() {
  known_from_ = std::max(*known_from_, older_.front().reach);
  older_bytes_ -= older_.front().extents.memory_bytes();
  older_.pop_front();
}

void RecentChanges::begin_at(Lsn lsn) {
  forget_up_to(lsn);
  if (known_from_) known_from_ = std::max(*known_from_, lsn);
}

void RecentChanges::forget_up_to(Lsn lsn) {
  if (!known_from_) return;
  has_other_moved_ |= std::exchange(forgettable_, lsn) < lsn;
  while (!older_.empty() && older_.front().reach <= lsn) drop_the_oldest_set();
  while (!batches_.empty() && batches_.front().reach <= lsn) {
    known_from_ = std::max(*known_from_, batches_.front().reach);
    listed_ -= batches_.front().extents.size();
    batches_.pop_front();
  }
}

std::optional<backlog::ExtentSet> RecentChanges::since(Lsn lsn) const {
  if (!known_from_ || lsn < *known_from_) return std::nullopt;
  std::vector<backlog::ExtentSet> sets;
  sets.reserve(older_.size());
  for (const Older& older : older_) sets.push_back(older.extents);
  backlog::ExtentSet changed = backlog::unite(std::move(sets));
  for (const Batch& batch : batches_) {
    for (const Extent& extent : batch.extents) changed.add(extent);
  }
  return changed;
}

}  // namespace tidemark::ship
