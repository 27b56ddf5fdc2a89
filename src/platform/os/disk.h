// env::Disk on the machine's file systems. It needs no Runtime.
#pragma once

#include "env/disk.h"

namespace tidemark::os {

class Disk final : public env::Disk {
 public:
  struct Options {
    bool keeps_floor = false;  // The disk counts as full at the floor: see os/floor.h.
  };

  Disk() = default;
  explicit Disk(Options options) : options_(options) {}

  Result<std::shared_ptr<env::File>> open(const std::string& path, env::OpenMode mode) override;
  Status make_folders(const std::string& path) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& path) override;
  Status sync_folder(const std::string& path) override;
  Result<std::uint64_t> free_bytes(const std::string& path) override;

 private:
  Options options_;
};

}  // namespace tidemark::os
