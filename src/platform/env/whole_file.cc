#include "env/whole_file.h"

#include <algorithm>
#include <filesystem>

namespace tidemark::env {

Status replace_file(Disk& disk, const std::string& path, ByteView content) {
  const std::string folder = std::filesystem::path(path).parent_path();
  const std::string draft = path + ".new";
  TRY(disk.make_folders(folder));
  const auto file = disk.open(draft, OpenMode::kCreate);
  TRY(file);
  TRY((*file)->resize(0));
  TRY((*file)->write(0, content));
  TRY((*file)->sync());
  TRY(disk.rename(draft, path));
  return disk.sync_folder(folder);
}

Result<Bytes> read_file(Disk& disk, const std::string& path, std::uint64_t max_bytes) {
  const auto file = disk.open(path, OpenMode::kExisting);
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  Bytes content(std::min(*size, max_bytes), '\0');
  TRY((*file)->read(0, content));
  return content;
}

}  // namespace tidemark::env
