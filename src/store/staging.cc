#include "store/staging.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>

#include "store/latched_file.h"
#include "store/ring.h"

namespace tidemark::store {
namespace {

constexpr const char* kDataFile = "data";
constexpr std::size_t kMaxDrainedExtents = 4096;

std::string folder_name(std::uint64_t id) { return fmt::format("{:016x}", id); }

StagedExtent describe(ByteView data, std::uint64_t position) {
  return {data.size(), position, XXH3_64bits(data.data(), data.size())};
}

// Bytes [skip, skip + length) of a staged extent whose content is `data`.
StagedExtent part_of(const StagedExtent& whole, ByteView data, std::uint64_t skip,
                     std::uint64_t length) {
  if (whole.is_zero()) return {.length = length};
  return describe(data.substr(skip, length), whole.position + skip);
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

Staging::Staging(env::Disk& disk, const std::string& store_folder, std::uint64_t id)
    : disk_(disk), folder_(store_folder + "/staging/" + folder_name(id)), index_(disk, folder_) {}

Result<std::shared_ptr<Staging>> Staging::recover(env::Disk& disk, const std::string& store_folder,
                                                  const pb::Superblock& superblock) {
  const std::string root = store_folder + "/staging";
  TRY(disk.make_folders(root));
  TRY(remove_all_but(disk, root, {folder_name(superblock.staging().id())}));
  if (!superblock.has_staging()) return nullptr;
  auto staging = std::make_shared<Staging>(disk, store_folder, superblock.staging().id());
  TRY(staging->load(superblock.staging().index()));
  return staging;
}

Status Staging::load(const pb::IndexFile& saved) {
  const auto file = open_latched(disk_, folder_ + "/" + kDataFile, env::OpenMode::kExisting);
  TRY(file);
  data_ = *file;
  TRY(index_.load(saved));
  std::vector<env::Range> used;
  for (const auto& [key, staged] : index_.extents()) {
    if (!staged.is_zero()) used.push_back({staged.position, staged.length});
  }
  std::ranges::sort(used, {}, &env::Range::offset);
  for (const env::Range& range : used) {
    if (data_end_ < range.offset) holes_[data_end_] = range.offset;
    data_end_ = range.offset + range.length;
  }
  return {};
}

Status Staging::create_files() {
  if (data_) return {};
  TRY(disk_.make_folders(folder_));
  const auto file = open_latched(disk_, folder_ + "/" + kDataFile, env::OpenMode::kCreate);
  TRY(file);
  data_ = *file;
  return {};
}

Status Staging::stage(std::span<const Change> changes) {
  TRY(create_files());
  Bytes joined;
  for (const Change& change : changes) joined.append(change.data);
  if (!joined.empty()) TRY(data_->write(data_end_, joined));
  data_->start_writeback();
  std::uint64_t position = std::exchange(data_end_, data_end_ + joined.size());
  for (const auto& [extent, data] : changes) {
    const std::scoped_lock lock(mutex_);
    TRY(remove_overlap(extent));
    index_.set({extent.volume, extent.offset},
               data.empty() ? StagedExtent{.length = extent.length} : describe(data, position));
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
    const auto entry = first_reaching(index_.extents(), extent);
    if (!starts_before_end(index_.extents(), entry, extent)) return {};
    const Extent whole = extent_of(*entry);
    const StagedExtent staged = entry->second;
    const Extent gone = intersection(whole, extent);
    // What remains needs checksums of its own, which must come from bytes known to be good.
    const Result<Bytes> data = gone == whole ? Bytes() : verified_data(staged);
    TRY(data);
    const std::uint64_t front = gone.offset - whole.offset;
    index_.set({whole.volume, whole.offset}, part_of(staged, *data, 0, front));
    if (gone.end() < whole.end()) {
      index_.set({whole.volume, gone.end()},
                 part_of(staged, *data, front + gone.length, whole.end() - gone.end()));
    }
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

Status Staging::drain_some(Volumes& volumes, std::uint64_t max_bytes) {
  std::uint64_t moved = 0;
  for (std::size_t count = 0; count < kMaxDrainedExtents && moved < max_bytes; ++count) {
    if (index_.extents().empty()) break;
    const auto& first = *index_.extents().begin();
    const Result<Bytes> data = verified_data(first.second);
    TRY(data);
    const Change change{extent_of(first), *data};
    TRY(volumes.apply({&change, 1}));
    TRY(forget(change.extent));
    moved += data->size();
  }
  return {};
}

Result<Staging::Snapshot> Staging::snapshot() {
  TRY(create_files());
  const auto written = index_.write_out();
  TRY(written);
  return Snapshot{*written, index_.file(), std::exchange(freed_, {})};
}

Status Staging::sync(const Snapshot& snapshot) {
  TRY(data_->sync());
  TRY(snapshot.index_file->sync());
  return disk_.sync_folder(folder_);
}

Status Staging::release(Snapshot snapshot) {
  TRY(remove_all_but(disk_, folder_,
                     {kDataFile, StagingIndex::file_name(snapshot.index.generation())}));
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
  holes_[begin] = end;
  return {begin, end - begin};
}

Result<std::vector<Extent>> Staging::read(const Extent& extent, std::span<char> out) {
  const std::scoped_lock lock(mutex_);
  const auto& extents = index_.extents();
  std::vector<Extent> others;
  std::uint64_t done = extent.offset;
  for (auto entry = first_reaching(extents, extent); starts_before_end(extents, entry, extent);
       ++entry) {
    const Extent whole = extent_of(*entry);
    const Extent part = intersection(whole, extent);
    if (done < part.offset) others.push_back({extent.volume, done, part.offset - done});
    done = part.end();
    const std::span<char> into = out.subspan(part.offset - extent.offset, part.length);
    const Result<Bytes> data = verified_data(entry->second);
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

std::optional<Extent> Staging::next_data(const Extent& extent) {
  const std::scoped_lock lock(mutex_);
  const auto& extents = index_.extents();
  for (auto entry = first_reaching(extents, extent); starts_before_end(extents, entry, extent);
       ++entry) {
    if (!entry->second.is_zero()) return intersection(extent_of(*entry), extent);
  }
  return std::nullopt;
}

// Both ask staging first: an extent leaves it only after it has reached the volume.

Status StagedImage::read(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  if (!staging_) return volumes_->read(volume, offset, out);
  const auto others = staging_->read({volume, offset, out.size()}, out);
  TRY(others);
  for (const Extent& other : *others) {
    TRY(volumes_->read(volume, other.offset, out.subspan(other.offset - offset, other.length)));
  }
  return {};
}

Status StagedImage::mend(const Extent& extent, ByteView data) {
  const Change change{extent, data};
  return volumes_->apply({&change, 1});
}

Result<std::optional<Extent>> StagedImage::next_data(const Extent& extent) {
  const auto staged = staging_ && extent.length != 0 ? staging_->next_data(extent) : std::nullopt;
  auto stored = volumes_->next_data(extent);
  TRY(stored);
  if (staged && (!*stored || staged->offset < (*stored)->offset)) return staged;
  return stored;
}

}  // namespace tidemark::store
