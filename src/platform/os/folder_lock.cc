#include "os/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "os/disk.h"

namespace tidemark::os {

Result<FolderLock> lock_folder(const std::string& path) {
  TRY(Disk().make_folders(path));
  Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder.is_open() && flock(folder.get(), LOCK_EX | LOCK_NB) == 0) {
    return FolderLock{std::move(folder)};
  }
  if (errno != EWOULDBLOCK) return cannot("lock", path);
  return std::unexpected(
      Error{fmt::format("{} is in use by another node: stop it, or choose another data_dir", path),
            EWOULDBLOCK});
}

Status close_to_others(const FolderLock& lock, const std::string& path) {
  if (fchmod(lock.folder.get(), 0700) != 0) return cannot("give mode 700 to", path);
  return {};
}

}  // namespace tidemark::os
