#include "store/cut_short.h"

#include <algorithm>
#include <cerrno>
#include <charconv>

namespace tidemark::store {

CutShort::CutShort(env::Disk& disk, const std::string& shard_folder, const std::string& volume)
    : disk_(disk), parent_(shard_folder + "/cut-short"), folder_(parent_ + "/" + volume) {}

std::string CutShort::path_of(std::uint64_t length) const {
  return fmt::format("{}/{}", folder_, length);
}

Result<bool> CutShort::note(std::uint64_t length) const {
  const auto before = shortest();
  TRY(before);
  TRY(disk_.make_folders(folder_));
  if (length < *before) TRY(disk_.open(path_of(length), env::OpenMode::kCreate));
  TRY(disk_.sync_folder(folder_));
  return length < *before;
}

Status CutShort::take_back(std::uint64_t length) const {
  TRY(disk_.remove(path_of(length)));
  return disk_.sync_folder(folder_);
}

Result<std::uint64_t> CutShort::shortest() const {
  std::uint64_t least = UINT64_MAX;
  const auto names = disk_.list(folder_);
  if (!names && names.error().code == ENOENT) return least;
  TRY(names);
  for (const std::string& name : *names) {
    std::uint64_t length = UINT64_MAX;
    std::from_chars(name.data(), name.data() + name.size(), length);
    least = std::min(least, length);
  }
  return least;
}

Status CutShort::forget() const {
  const auto least = shortest();
  TRY(least);
  if (*least == UINT64_MAX) return {};
  TRY(disk_.remove(folder_));
  return disk_.sync_folder(parent_);
}

}  // namespace tidemark::store
