// The disk of a process that has locked its data folder. Once the folder's path leads elsewhere,
// as after a mount over it, every call fails: what lies there now is not this process's to change.
#pragma once

#include "env/disk.h"
#include "os/folder_lock.h"

namespace tidemark::os {

class HeldDisk final : public env::Disk {
 public:
  // `disk` and `lock` must outlive it.
  HeldDisk(env::Disk& disk, const FolderLock& lock, std::string folder)
      : disk_(disk), lock_(lock), folder_(std::move(folder)) {}

  // The lock keeps the folder in the kernel's cache, so this does not wait for the device.
  Status check_in_place() const;

  Result<std::shared_ptr<env::File>> open(const std::string& path, env::OpenMode mode) override;
  Status make_folders(const std::string& path) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& path) override;
  Status sync_folder(const std::string& path) override;
  Result<std::uint64_t> free_bytes(const std::string& path) override;

 private:
  env::Disk& disk_;
  const FolderLock& lock_;
  std::string folder_;
};

}  // namespace tidemark::os
