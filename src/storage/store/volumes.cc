#include "store/volumes.h"

#include <algorithm>
#include <cerrno>
#include <set>

#include "base/rules.h"
#include "store/tree_digests.h"

namespace tidemark::store {
namespace {

// These two bound memory, and what a start has to read.
constexpr std::uint64_t kMostWaitingSums = 1U << 18;
constexpr std::uint64_t kMostWaitingSumsToMerge = 1U << 17;  // And this a checkpoint's work.
constexpr std::uint64_t kMostIntentBytes = 64 * kMiB;
constexpr std::uint64_t kMendBatchBytes = 16 * kMiB;  // The device idles between batches.
constexpr int kPlansBeforeABlockIsBad = 20;           // A read that fails may only be passing.
constexpr std::uint32_t kDoubtedPasses = 2;           // The first may have begun already.

}  // namespace

Status as_passing(Status status) {
  if (!status && status.error().code != ENOSPC) status.error().code = EAGAIN;
  return status;
}

Status as_final(Status status) {
  if (!status && status.error().code != EMFILE && status.error().code != ENFILE) {
    status.error().code = EIO;
  }
  return status;
}

Result<Volume::Unreadable> unreadable_after(int failed_tries, Volume& volume) {
  using enum Volume::Unreadable;
  if (failed_tries < kPlansBeforeABlockIsBad) return kFails;
  TRY(as_passing(volume.check_readable()));
  return kIsBad;
}

Volumes::Table Volumes::table() const {
  const std::lock_guard lock(mutex_);
  return volumes_;
}

Volumes::Table Volumes::present() const {
  Table present = table();
  std::erase_if(present, [](const auto& entry) { return entry.second->has_left(); });
  return present;
}

void Volumes::note_present(std::span<const VolumeSpec> present) {
  std::set<std::string> names;
  for (const VolumeSpec& spec : present) names.insert(spec.name);
  for (const auto& [id, volume] : table()) volume->set_has_left(!names.contains(volume->name()));
}

void Volumes::doubt_adopted(pb::Superblock& superblock) {
  for (pb::Volume& listed : *superblock.mutable_volumes()) {
    const auto volume = holder_of({volume_id(listed.name()), 0, 0});
    if (!volume || !(*volume)->is_adopted() || !rule_holds("keep-strangers")) continue;
    listed.mutable_checksums()->set_doubted_passes(kDoubtedPasses);
    (*volume)->edit_record(
        [](pb::Checksums& record) { record.set_doubted_passes(kDoubtedPasses); });
    (*volume)->suspect();
  }
}

std::optional<std::uint64_t> Volumes::size(VolumeId volume) const {
  const std::lock_guard lock(mutex_);
  const auto found = volumes_.find(volume);
  return found == volumes_.end() ? std::nullopt : std::optional(found->second->size());
}

Result<std::shared_ptr<Volume>> Volumes::holder_of(const Extent& extent) const {
  const std::lock_guard lock(mutex_);
  if (const auto found = volumes_.find(extent.volume); found != volumes_.end()) {
    if (extent.lies_within(found->second->size())) return found->second;
  }
  return fail("no volume with id {:08x} has {} bytes at offset {}",
              std::to_underlying(extent.volume), extent.length, extent.offset);
}

Extent Volumes::held_part(const Extent& extent) const {
  const std::uint64_t end = std::min(extent.end(), size(extent.volume).value_or(0));
  return {extent.volume, extent.offset, end - std::min(end, extent.offset)};
}

Status Volumes::check_holds(const Extent& extent) const {
  TRY(holder_of(extent));
  return {};
}

Status Volumes::read(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  const auto holder = holder_of({volume, offset, out.size()});
  TRY(holder);
  return (*holder)->read(offset, out, OnBad::kFail);
}

Status Volumes::read_marking(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  const auto holder = holder_of({volume, offset, out.size()});
  TRY(holder);
  return (*holder)->read(offset, out, OnBad::kMark);
}

bool Volumes::read_cached(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  const auto holder = holder_of({volume, offset, out.size()});
  return holder && (*holder)->read_cached(offset, out);
}

void Volumes::prefetch(std::span<const Extent> extents) {
  std::map<VolumeId, SumRuns> wanted;
  for (const Extent& extent : extents) {
    if (extent.length == 0) continue;
    wanted[extent.volume].set({extent.offset / kBlockBytes, blocks_to_hold(extent.end())});
  }
  for (const auto& [volume, runs] : wanted) {
    if (const auto holder = holder_of({volume, 0, 0})) (*holder)->prefetch(runs.all());
  }
}

void Volumes::evict(std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    if (const auto holder = holder_of({extent.volume, 0, 0}))
      (*holder)->evict({extent.offset, extent.length});
  }
}

Result<std::optional<Extent>> Volumes::next_data(const Extent& extent) {
  const auto holder = holder_of({extent.volume, 0, 0});
  TRY(holder);
  const std::uint64_t end = std::min(extent.end(), (*holder)->size());
  if (extent.offset >= end) return std::nullopt;
  const auto run = (*holder)->next_data({extent.offset, end - extent.offset});
  TRY(run);
  if (!*run) return std::nullopt;
  return Extent{extent.volume, (*run)->offset, (*run)->length};
}

Status Volumes::fill_digests(std::vector<DigestPage>& pages) {
  std::int64_t pages_left = TreeDigests::kPagesInStep;
  const Table all = table();
  // One at a time, as each holds a descriptor.
  std::optional<TreeDigests> digests;
  auto of = [&, last = VolumeId{}](const DigestPage& page) mutable -> TreeDigests& {
    if (std::exchange(last, page.volume) != page.volume || !digests) {
      digests.emplace(disk_, folder_, *all.at(page.volume), pages_left);
    }
    return *digests;
  };
  for (const DigestPage& page : pages) {
    if (!all.contains(page.volume)) {
      return fail("no volume has the id {:08x}", std::to_underlying(page.volume));
    }
    of(page).prefetch(page);
  }
  std::int64_t leaves_left = pages_left;
  for (const DigestPage& page : pages) {
    if (leaves_left > 0) leaves_left -= of(page).prefetch_logged(page, leaves_left);
  }
  std::size_t filled = 0;
  for (; filled < pages.size() && pages_left > 0; ++filled)
    TRY(of(pages[filled]).fill(pages[filled]));
  pages.resize(filled);
  return {};
}

Status Volumes::write_pieces() {
  if (!has_pieces_) return {};
  for (const auto& [id, volume] : table()) TRY(as_passing(volume->write_pieces()));
  has_pieces_ = false;
  return {};
}

Status Volumes::mend(const Extent& extent, ByteView data) {
  TRY(check_holds(extent));
  const auto after = mends_.lower_bound({extent.volume, extent.end()});
  const bool overlaps = after != mends_.begin() &&
                        std::prev(after)->first.volume == extent.volume &&
                        std::prev(after)->first.end() > extent.offset;
  if (overlaps || mend_bytes_ >= kMendBatchBytes) TRY(apply_mends());
  if (extent.length != 0) mends_.emplace(extent, data);
  mend_bytes_ += std::max<std::uint64_t>(data.size(), kBlockBytes);
  return {};
}

Status Volumes::apply_mends() {
  const auto mends = std::exchange(mends_, {});
  mend_bytes_ = 0;
  std::vector<Change> changes;
  changes.reserve(mends.size());
  for (const auto& [extent, data] : mends) changes.push_back({extent, data});
  TRY(write(changes, false, Route::kPastCache));
  return {};
}

Status Volumes::sync() {
  const Status applied = apply_mends();
  for (const auto& [id, volume] : table()) TRY(volume->file().sync());
  return applied;
}

void Volumes::measure_fullness() {
  std::uint64_t runs = 0;
  for (const auto& [id, volume] : table()) runs += volume->sums().unfrozen_runs();
  const std::uint64_t most = keeper_->is_full() ? kMostWaitingSumsToMerge : kMostWaitingSums;
  fullness_ = std::max(static_cast<double>(runs) / static_cast<double>(most),
                       static_cast<double>(intent_bytes_) / kMostIntentBytes);
}

Volumes::Snapshot Volumes::take_snapshot(const pb::IntentPlace& durable) {
  Snapshot snapshot{.keeper = keeper_, .intents = intents_.turn(durable)};
  intent_bytes_ = 0;
  fullness_ = 0;
  tally_->has_news = false;
  for (const auto& [id, volume] : table()) {
    if (auto frozen = volume->freeze()) snapshot.changed.emplace_back(volume, std::move(*frozen));
  }
  return snapshot;
}

Status Volumes::make_durable(Snapshot& snapshot, const std::atomic<bool>& is_hurried) {
  auto place = snapshot.keeper->make_durable(snapshot.changed, is_hurried);
  TRY(place);
  snapshot.sum_log = std::move(*place);
  return {};
}

void Volumes::describe(const Snapshot& snapshot, pb::Superblock& superblock) {
  *superblock.mutable_intents() = snapshot.intents;
  *superblock.mutable_sum_log() = snapshot.sum_log;
  std::map<std::uint64_t, const pb::Checksums*> records;
  for (const auto& part : snapshot.changed) records[part.volume->serial()] = &part.frozen.record;
  for (pb::Volume& listed : *superblock.mutable_volumes()) {
    const auto record = records.find(listed.checksums().serial());
    if (record != records.end()) *listed.mutable_checksums() = *record->second;
  }
}

}  // namespace tidemark::store
