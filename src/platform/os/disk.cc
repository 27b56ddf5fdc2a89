#include "os/disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "os/descriptor.h"
#include "os/direct_file.h"
#include "os/file.h"
#include "os/floor.h"

namespace tidemark::os {

namespace fs = std::filesystem;

Result<std::shared_ptr<env::File>> Disk::open(const std::string& path, env::OpenMode mode) {
  return mode == env::OpenMode::kDirect ? open_direct_file(path)
                                        : open_file(path, mode, options_.keeps_floor);
}

Status Disk::make_folders(const std::string& path) {
  const std::string parent = fs::path(path).parent_path();
  std::error_code ignored;
  if (!fs::is_directory(path, ignored)) {
    if (!parent.empty() && parent != path) TRY(make_folders(parent));
    if (mkdir(path.c_str(), 0700) != 0) {
      auto failure = cannot("make the folder", path);
      if (!fs::is_directory(path, ignored)) return failure;
    }
  }
  // Also if it was there: its maker may have been killed before this sync. A parent that this
  // user may not write to holds nothing that it made.
  const std::string holder = path + "/..";
  return access(holder.c_str(), W_OK) == 0 ? sync_folder(holder) : Status{};
}

Result<std::vector<std::string>> Disk::list(const std::string& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return cannot("list", folder, error.value());
  std::ranges::sort(names);
  return names;
}

Status Disk::rename(const std::string& from, const std::string& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error) return cannot("rename", from + " to " + to, error.value());
  return {};
}

Status Disk::remove(const std::string& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (error) return cannot("remove", path, error.value());
  return {};
}

Status Disk::sync_folder(const std::string& path) {
  const Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder.is_open() || fsync(folder.get()) != 0) return cannot("sync the folder", path);
  return {};
}

Result<std::uint64_t> Disk::free_bytes(const std::string& path) {
  std::error_code error;
  const fs::space_info space = fs::space(path, error);
  if (error) return cannot("measure the free space of", path, error.value());
  const std::uint64_t floor = options_.keeps_floor ? floor_of(space.capacity) : 0;
  return space.available - std::min(space.available, floor);
}

}  // namespace tidemark::os
