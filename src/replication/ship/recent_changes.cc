#include "ship/recent_changes.h"

#include <algorithm>

namespace tidemark::ship {
namespace {
constexpr std::size_t kMaxListed = 65536;
// Some 8 million scattered writes. Beyond that the trees tell more than a coarser list would.
constexpr std::uint64_t kMaxOlderBytes = 32 * kMiB;
}  // namespace

void RecentChanges::restart(const proto::Progress& held) {
  known_from_ = is_exact(held) ? std::optional(reach_of(held)) : std::nullopt;
  batches_.clear();
  listed_ = 0;
  older_ = {};
}

void RecentChanges::add(const Pieces& pieces, const proto::Progress& after) {
  // A comparison sends what differs here, which is not all that changed.
  if (!known_from_ || !is_exact(after)) return restart(after);
  if (era_of(reach_of(after)) != era_of(*known_from_)) return restart(after);
  if (pieces.list.empty()) return;
  Batch& batch = batches_.emplace_back(reach_of(after));
  for (const backlog::Piece& piece : pieces.list) batch.extents.push_back(piece.extent);
  listed_ += batch.extents.size();
  while (listed_ > kMaxListed) {
    for (const Extent& extent : batches_.front().extents) older_.add(extent);
    older_reach_ = std::max(older_reach_, batches_.front().reach);
    listed_ -= batches_.front().extents.size();
    batches_.pop_front();
  }
  if (older_.memory_bytes() > kMaxOlderBytes) forget_up_to(older_reach_);
}

void RecentChanges::forget_up_to(Lsn lsn) {
  if (!known_from_) return;
  if (!older_.empty() && older_reach_ <= lsn) {
    older_ = {};
    known_from_ = std::max(*known_from_, older_reach_);
  }
  while (!batches_.empty() && batches_.front().reach <= lsn) {
    known_from_ = std::max(*known_from_, batches_.front().reach);
    listed_ -= batches_.front().extents.size();
    batches_.pop_front();
  }
}

std::optional<backlog::ExtentSet> RecentChanges::since(Lsn lsn) const {
  if (!known_from_ || lsn < *known_from_) return std::nullopt;
  backlog::ExtentSet changed = older_;
  for (const Batch& batch : batches_) {
    for (const Extent& extent : batch.extents) changed.add(extent);
  }
  return changed;
}

}  // namespace tidemark::ship
