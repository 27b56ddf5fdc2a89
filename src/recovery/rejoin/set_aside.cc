#include "rejoin/set_aside.h"

#include <cerrno>

#include "base/rules.h"
#include "base/zeroes.h"

namespace tidemark::rejoin {
namespace {

constexpr std::uint64_t kStepBytes = 256 * kKiB;
constexpr const char* kFinishedMark = "/.listed";

// The first part of `extent` that `set` lacks.
std::optional<Extent> first_gap(const backlog::ExtentSet& set, Extent extent) {
  backlog::ExtentSet::Reader reader(set, backlog::begin_of(extent));
  auto next = reader.next();
  std::uint64_t begin = extent.offset;
  if (next && next->offset == begin) {
    begin = next->end();
    next = reader.next();
  }
  const std::uint64_t end = next ? std::min(next->offset, extent.end()) : extent.end();
  return begin < end ? std::optional(Extent{extent.volume, begin, end - begin}) : std::nullopt;
}

Status copy(store::Image& image, Extent left, ChangeFiles& files) {
  while (left.length > 0) {
    const auto run = image.next_data(left);
    TRY(run);
    Extent step{left.volume, left.offset, (*run ? (*run)->offset : left.end()) - left.offset};
    Bytes data;
    if (step.length == 0) {
      step.length = std::min({(*run)->length, left.length, kStepBytes});
      data.resize(step.length);
      TRY(image.read_marking(step.volume, step.offset, data));
    }
    TRY(files.add({step, is_zeroes(data)}, data));
    left = {left.volume, step.end(), left.length - step.length};
  }
  return {};
}

}  // namespace

SetAside::SetAside(env::Disk& disk, std::string folder, const store::Store& store,
                   const ship::proto::Layout& former, const ship::proto::Layout& present)
    : disk_(disk), folder_(std::move(folder)) {
  for (const ship::proto::Volume& volume : former.volumes()) {
    const VolumeId id = volume_id(volume.name());
    if (!store.volume_size(id)) continue;
    volumes_[id] = {volume.name(), ship::size_of(volume)};
    const ship::proto::Volume* theirs = ship::find_volume(present, volume.name());
    const std::uint64_t matched = theirs != nullptr ? ship::size_of(*theirs) : 0;
    if (matched < ship::size_of(volume)) {
      unmatched_.push_back({id, matched, ship::size_of(volume) - matched});
    }
  }
}

Status SetAside::keep(store::Image& image, std::span<const Extent> extents) {
  std::map<VolumeId, std::vector<Extent>> by_volume;
  for (Extent extent : extents) {
    const auto volume = volumes_.find(extent.volume);
    if (volume == volumes_.end() || extent.offset >= volume->second.size) continue;
    extent.length = std::min(extent.length, volume->second.size - extent.offset);
    by_volume[extent.volume].push_back(extent);
  }
  for (const auto& [id, its_extents] : by_volume) {
    Volume& volume = volumes_.at(id);
    const Status kept = keep_of(image, volume, its_extents);
    if (!kept) volume.files.reset();  // The next try goes by what they list.
    TRY(kept);
  }
  return {};
}

Status SetAside::keep_of(store::Image& image, Volume& volume, const std::vector<Extent>& extents) {
  if (!volume.files) {
    std::vector<backlog::Piece> listed;
    auto files = ChangeFiles::open(disk_, folder_, volume.name, volume.size, &listed);
    TRY(files);
    volume.files = std::move(*files);
    volume.kept = {};
    if (!rule_holds("set-aside-only-once")) listed.clear();
    for (const backlog::Piece& piece : listed) volume.kept.add(piece.extent);
  }
  for (const Extent& extent : extents) {
    while (const auto gap = first_gap(volume.kept, extent)) {
      TRY(copy(image, *gap, *volume.files));
      volume.kept.add(*gap);
    }
  }
  return volume.files->sync();
}

Status SetAside::finish() {
  TRY(disk_.make_folders(folder_));
  TRY(disk_.open(folder_ + kFinishedMark, env::OpenMode::kCreate));
  TRY(disk_.sync_folder(folder_));
  is_finished_ = true;
  return {};
}

Result<bool> SetAside::is_finished() {
  if (is_finished_) return *is_finished_;
  const auto mark = disk_.open(folder_ + kFinishedMark, env::OpenMode::kExisting);
  if (!mark && mark.error().code != ENOENT) return std::unexpected(mark.error());
  return is_finished_.emplace(mark.has_value());
}

Status SetAside::before_apply(store::Image& image, std::span<const store::Record> records) {
  const auto finished = is_finished();
  TRY(finished);
  if (*finished || !rule_holds("set-aside-before-overwriting")) return {};
  std::vector<Extent> extents = unmatched_;
  for (const store::Record& record : records) {
    if (record.kind != store::RecordKind::kNote && record.begin < end_.load()) {
      extents.push_back(record.extent);
    }
  }
  TRY(keep(image, extents));
  unmatched_.clear();
  return {};
}

}  // namespace tidemark::rejoin
