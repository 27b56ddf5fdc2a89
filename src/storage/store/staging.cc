#include "store/staging.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"
#include "env/latched_file.h"
#include "store/ring.h"

namespace tidemark::store {
namespace {

constexpr const char* kDataFile = "data";
constexpr std::size_t kMaxHoles = 65536;
constexpr std::size_t kMaxDrainedExtents = 4096;
constexpr std::uint64_t kLeastSyncedBytes = 3 * kMiB;
constexpr std::uint64_t kZeroesForAByte = 4;  // In what they cost a step.

std::string folder_name(std::uint64_t id) { return fmt::format("{:016x}", id); }

StagedExtent describe(ByteView data, std::uint64_t position) {
  return {data.size(), position, std::to_underlying(checksum_of(data))};
}

// Bytes [skip, skip + length) of a staged extent whose content is `data`.
StagedExtent part_of(const StagedExtent& whole, ByteView data, std::uint64_t skip,
                     std::uint64_t length) {
  if (whole.is_zero()) return {.length = length};
  return describe(data.substr(skip, length), whole.position + skip);
}

// Holes cost nothing to zero. But each extent of a file does, and a block may be one. The file is
// asked, and not the checksums: a device has no holes, and may have to write each zero again.
void cut_to_one_step(Volumes& volumes, StagedEntry& zeroes) {
  if (zeroes.staged.length <= kMostZeroedInStep) return;
  const auto holder = volumes.holder_of({zeroes.extent().volume, 0, 0});
  if (!holder) return;
  const auto data = (*holder)->file().next_data(zeroes.offset);
  if (data && !*data) return;
  const std::uint64_t from = data ? (*data)->offset : zeroes.offset;
  const std::uint64_t end = round_up(from, kBlockBytes) + kMostZeroedInStep;
  zeroes.staged.length = std::min(zeroes.staged.length, end - zeroes.offset);
}

Status remove_all_but(env::Disk& disk, const std::string& folder,
                      const std::vector<std::string>& kept) {
  const auto names = disk.list(folder);
  TRY(names);
  for (const std::string& name : *names) {
    if (std::ranges::count(kept, name) == 0) TRY(disk.remove(fmt::format("{}/{}", folder, name)));
  }
  return {};
}

}  // namespace

Staging::Staging(env::Disk& disk, const std::string& store_folder, std::uint64_t id,
                 const pb::IndexFile& saved)
    : disk_(disk),
      folder_(store_folder + "/staging/" + folder_name(id)),
      index_(disk, folder_, saved),
      is_loaded_(index_.is_loaded()) {}

Result<Stagings> Staging::recover(env::Disk& disk, const std::string& store_folder,
                                  const pb::Superblock& superblock) {
  const std::string root = store_folder + "/staging";
  TRY(disk.make_folders(root));
  std::vector<std::string> names;
  for (const auto& manifest : superblock.staging()) names.push_back(folder_name(manifest.id()));
  TRY(remove_all_but(disk, root, names));
  Stagings layers;
  for (const pb::StagingManifest& manifest : superblock.staging()) {
    auto staging = std::make_shared<Staging>(disk, store_folder, manifest.id(), manifest.index());
    if (manifest.is_draining() || !rule_holds("promote-without-uncommitted-staging")) {
      while (!staging->is_loaded()) TRY(staging->load_some());
    }
    layers.push_back(std::move(staging));
  }
  return layers;
}

Status Staging::load_some() {
  const std::scoped_lock lock(mutex_);
  return load_some_locked();
}

Status Staging::load_some_locked() {
  if (is_loaded_) return {};
  if (!data_) {
    const auto file = open_latched(disk_, folder_ + "/" + kDataFile, env::OpenMode::kExisting);
    TRY(file);
    data_ = *file;
  }
  TRY(index_.load_some());
  if (!index_.is_loaded()) return {};
  TRY(find_holes());
  is_loaded_ = true;
  return {};
}

// With too many extents to sort, blocks that old and new holes share stay until the end.
Status Staging::find_holes() {
  if (index_.extents().count() > kMaxHoles) {
    const auto size = data_->size();
    TRY(size);
    data_end_ = *size;
    return {};
  }
  const auto entries = index_.extents().list({}, PagedExtents::kLast, kMaxHoles);
  TRY(entries);
  std::vector<env::Range> used;
  for (const auto& [volume, offset, staged] : *entries) {
    if (!staged.is_zero()) used.push_back({staged.position, staged.length});
  }
  std::ranges::sort(used, {}, &env::Range::offset);
  for (const env::Range& range : used) {
    if (data_end_ < range.offset) holes_[data_end_] = range.offset;
    data_end_ = range.offset + range.length;
  }
  return {};
}

bool Staging::may_hold(VolumeId volume) {
  if (!is_loaded_) return true;
  const auto first = index_.extents().list({volume, 0}, {volume, UINT64_MAX}, 1);
  return !first || !first->empty();
}

Result<std::vector<StagedEntry>> Staging::list(VolumeOffset from) {
  return index_.extents().list(from, PagedExtents::kLast, StagingIndex::kEntriesAtOnce);
}

// Called with the mutex held.
Result<std::vector<StagedEntry>> Staging::overlapping(const Extent& extent, std::size_t most) {
  TRY(load_some_locked());
  if (!is_loaded_) return std::unexpected(Error{"its staged data is still being loaded", EAGAIN});
  if (extent.length == 0) return {};
  return index_.extents().list({extent.volume, extent.offset}, {extent.volume, extent.end()}, most);
}

Status Staging::create_files() {
  if (data_) return {};
  TRY(disk_.make_folders(folder_));
  const auto file = open_latched(disk_, folder_ + "/" + kDataFile, env::OpenMode::kCreate);
  TRY(file);
  data_ = *file;
  return {};
}

Status Staging::find_cut_cells(std::span<const Change> changes, CutCells& cut) {
  return cut.look_under(changes, [this](const Extent& cell, std::span<char> out) {
    const auto others = read(cell, out);
    return others ? Status{} : std::unexpected(others.error());
  });
}

Status Staging::stage(std::span<const Change> exact) {
  TRY(create_files());
  CutCells cut;
  TRY(find_cut_cells(exact, cut));
  const std::vector<Change> changes = cut.lay_over(exact);
  std::size_t bytes = 0;
  for (const Change& change : changes) bytes += change.data.size();
  Bytes joined;
  joined.reserve(bytes);
  for (const Change& change : changes) joined.append(change.data);
  if (!joined.empty()) TRY(data_->write(data_end_, joined));
  // Only a sync keeps a deep queue at the device. The checkpoint's own tells of a failure.
  if (joined.size() >= kLeastSyncedBytes) {
    std::ignore = data_->sync();
  } else {
    data_->start_writeback();
  }
  std::uint64_t position = std::exchange(data_end_, data_end_ + joined.size());
  for (const auto& [extent, data] : changes) {
    const std::scoped_lock lock(mutex_);
    TRY(remove_overlap(extent));
    TRY(index_.set(
        {std::to_underlying(extent.volume), extent.offset,
         data.empty() ? StagedExtent{.length = extent.length} : describe(data, position)}));
    position += data.size();
  }
  return {};
}

Status Staging::forget(const Extent& extent) {
  const std::scoped_lock lock(mutex_);
  return remove_overlap(extent);
}

Status Staging::remove_overlap(const Extent& extent) {
  while (true) {
    const auto first = overlapping(extent, 1);
    TRY(first);
    if (first->empty()) return {};
    const Extent whole = first->front().extent();
    const auto& [volume, offset, staged] = first->front();
    const Extent gone = intersection(whole, extent);
    // What remains needs checksums of its own, which must come from bytes known to be good.
    const Result<Bytes> data = gone == whole ? Bytes() : verified_data(staged);
    TRY(data);
    const std::uint64_t front = gone.offset - whole.offset;
    if (gone.end() < whole.end()) {  // First, since only this can lack space.
      TRY(index_.set({volume, gone.end(),
                      part_of(staged, *data, front + gone.length, whole.end() - gone.end())}));
    }
    TRY(index_.set({volume, offset, part_of(staged, *data, 0, front)}));
    if (!staged.is_zero()) freed_.push_back({staged.position + front, gone.length});
  }
}

Result<Bytes> Staging::verified_data(const StagedExtent& staged) const {
  if (staged.is_zero()) return Bytes();
  Bytes data(staged.length, '\0');
  TRY(data_->read(staged.position, data));
  if (describe(data, staged.position).checksum != staged.checksum) {
    return std::unexpected(Error{
        fmt::format(
            "staged data in {} is damaged at offset {}; this copy of the shard must be rebuilt",
            folder_, staged.position),
        EBADMSG});
  }
  return data;
}

// Each step's data lies sorted in the file, so neighbours in a volume come in runs.
void Staging::start_reading(std::span<const StagedEntry> entries) const {
  SumRuns pages;
  for (const auto& [volume, offset, staged] : entries) {
    if (staged.is_zero()) continue;
    pages.set({staged.position / kBlockBytes, blocks_to_hold(staged.position + staged.length)});
  }
  for (const SumRun& run : pages.all()) {
    data_->prefetch({run.first * kBlockBytes, (run.end - run.first) * kBlockBytes});
  }
}

Status Staging::drain_some(Volumes& volumes, std::uint64_t max_bytes) {
  auto entries = index_.extents().list({}, PagedExtents::kLast, kMaxDrainedExtents);
  TRY(entries);
  std::size_t count = 0;
  const std::uint64_t max_zeroed = std::min(kZeroesForAByte * max_bytes, kMostZeroedInStep);
  for (std::uint64_t bytes = 0, zeroed = 0;
       count < entries->size() && bytes < max_bytes && zeroed < max_zeroed; ++count) {
    StagedEntry& entry = (*entries)[count];
    if (entry.staged.is_zero()) cut_to_one_step(volumes, entry);
    (entry.staged.is_zero() ? zeroed : bytes) += entry.staged.length;
  }
  entries->resize(count);
  std::deque<Bytes> contents;
  std::vector<Change> changes;
  start_reading(*entries);
  for (const StagedEntry& entry : *entries) {
    Result<Bytes> data = verified_data(entry.staged);
    TRY(data);
    changes.push_back({entry.extent(), contents.emplace_back(std::move(*data))});
  }
  const auto stops = volumes.apply(changes, Route::kPastCache);
  TRY(stops);
  for (const Change& change : part_at(*stops, changes).written) TRY(forget(change.extent));
  return {};
}

Result<Staging::Snapshot> Staging::snapshot() {
  if (!is_loaded_) return Snapshot{index_.written()};
  TRY(create_files());
  const auto written = index_.write_out();
  TRY(written);
  return Snapshot{*written, index_.file(), std::exchange(freed_, {})};
}

Status Staging::sync(const Snapshot& snapshot) {
  if (!snapshot.index_file) return {};  // It is as the last run left it.
  TRY(data_->sync());
  TRY(snapshot.index_file->sync());
  return disk_.sync_folder(folder_);
}

Status Staging::release(Snapshot snapshot) {
  if (!snapshot.index_file) return {};
  TRY(remove_all_but(disk_, folder_,
                     {kDataFile, StagingIndex::kScratchFile,
                      StagingIndex::file_name(snapshot.index.generation())}));
  std::map<std::uint64_t, std::uint64_t> grown;
  std::ranges::sort(snapshot.freed, {}, &env::Range::offset);
  for (const env::Range& range : snapshot.freed) {
    const env::Range hole = add_hole(range);
    grown[hole.offset] = hole.offset + hole.length;
  }
  for (const auto& [begin, end] : grown) {
    const std::uint64_t first = round_up(begin, kPageBytes);
    const std::uint64_t last = end / kPageBytes * kPageBytes;
    if (first < last) TRY(data_->zero({first, last - first}));
  }
  return {};
}

// Joins the range with its neighbours, since only whole blocks can be given back.
env::Range Staging::add_hole(env::Range range) {
  std::uint64_t begin = range.offset;
  std::uint64_t end = begin + range.length;
  if (const auto after = holes_.extract(end)) end = after.mapped();
  if (const auto next = holes_.lower_bound(begin);
      next != holes_.begin() && std::prev(next)->second == begin) {
    begin = std::prev(next)->first;
  }
  if (holes_.size() >= kMaxHoles) holes_.erase(holes_.begin());  // Its edges then stay.
  holes_[begin] = end;
  return {begin, end - begin};
}

Result<std::vector<Extent>> Staging::read(const Extent& extent, std::span<char> out) {
  const std::scoped_lock lock(mutex_);
  const auto entries = overlapping(extent, SIZE_MAX);
  TRY(entries);
  std::vector<Extent> others;
  std::uint64_t done = extent.offset;
  for (const StagedEntry& entry : *entries) {
    const Extent whole = entry.extent();
    const Extent part = intersection(whole, extent);
    if (done < part.offset) others.push_back({extent.volume, done, part.offset - done});
    done = part.end();
    const std::span<char> into = out.subspan(part.offset - extent.offset, part.length);
    const Result<Bytes> data = verified_data(entry.staged);
    TRY(data);
    if (data->empty()) {
      std::ranges::fill(into, '\0');
    } else {
      data->copy(into.data(), into.size(), part.offset - whole.offset);
    }
  }
  if (done < extent.end()) others.push_back({extent.volume, done, extent.end() - done});
  return others;
}

Result<Cover> Staging::cover_of(const DigestPage& page) {
  const std::scoped_lock lock(mutex_);
  Status status;
  const Cover cover(page, [&](const Extent& rest) -> std::optional<Cover::Part> {
    const auto first = overlapping(rest, 1);
    if (!first) status = std::unexpected(first.error());
    if (!first || first->empty()) return std::nullopt;
    return Cover::Part{first->front().extent(), first->front().staged.is_zero()};
  });
  TRY(status);
  return cover;
}

Result<std::optional<Cover::Part>> Staging::first_in(const Extent& extent) {
  const std::scoped_lock lock(mutex_);
  const auto entries = overlapping(extent, 1);
  TRY(entries);
  if (entries->empty()) return std::nullopt;
  return Cover::Part{intersection(entries->front().extent(), extent),
                     entries->front().staged.is_zero()};
}

}  // namespace tidemark::store
