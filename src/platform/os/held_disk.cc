#include "os/held_disk.h"

#include <sys/stat.h>

namespace tidemark::os {

// A disk that fails says nothing of the path. The calls that need it report that.
Status HeldDisk::check_in_place() const {
  struct stat held{};
  struct stat named{};
  if (fstat(lock_.folder.get(), &held) != 0) return {};
  const bool is_in_place = stat(folder_.c_str(), &named) == 0
                               ? named.st_dev == held.st_dev && named.st_ino == held.st_ino
                               : errno != ENOENT;
  if (is_in_place) return {};
  return std::unexpected(Error{
      fmt::format("{} is no longer the folder that this node started on: it was moved, or a disk "
                  "was mounted or unmounted there. Start the node again once its disk is in place",
                  folder_),
      ESTALE});
}

Result<std::shared_ptr<env::File>> HeldDisk::open(const std::string& path, env::OpenMode mode) {
  TRY(check_in_place());
  return disk_.open(path, mode);
}

Status HeldDisk::make_folders(const std::string& path) {
  TRY(check_in_place());
  return disk_.make_folders(path);
}

Result<std::vector<std::string>> HeldDisk::list(const std::string& folder) {
  TRY(check_in_place());
  return disk_.list(folder);
}

Status HeldDisk::rename(const std::string& from, const std::string& to) {
  TRY(check_in_place());
  return disk_.rename(from, to);
}

Status HeldDisk::remove(const std::string& path) {
  TRY(check_in_place());
  return disk_.remove(path);
}

Status HeldDisk::sync_folder(const std::string& path) {
  TRY(check_in_place());
  return disk_.sync_folder(path);
}

Result<std::uint64_t> HeldDisk::free_bytes(const std::string& path) {
  TRY(check_in_place());
  return disk_.free_bytes(path);
}

}  // namespace tidemark::os
