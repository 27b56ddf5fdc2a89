#include "env/copied_folder.h"

#include <cerrno>

namespace tidemark::env {
namespace {

// A socket, a dangling link, or lost+found: nothing that a node keeps.
bool is_foreign(const Error& error) {
  return error.code == 0 || error.code == ENXIO || error.code == ENOENT || error.code == EACCES;
}

Status sync_tree(Disk& disk, const std::string& path) {
  const auto names = disk.list(path);
  if (names) {
    for (const std::string& name : *names) TRY(sync_tree(disk, fmt::format("{}/{}", path, name)));
    const Status synced = disk.sync_folder(path);
    return synced || is_foreign(synced.error()) ? Status{} : synced;
  }
  if (is_foreign(names.error())) return {};
  if (names.error().code != ENOTDIR) TRY(names);
  const auto file = disk.open(path, OpenMode::kExisting);
  if (!file && is_foreign(file.error())) return {};
  TRY(file);
  return (*file)->sync();
}

}  // namespace

Status sync_if_copied(Disk& disk, const std::string& folder) {
  const auto witness = disk.open(folder + "/synced", OpenMode::kCreate);
  if (!witness && witness.error().code == ENOSPC) return sync_tree(disk, folder);
  TRY(witness);
  const auto identity = (*witness)->identity();
  TRY(identity);
  const Bytes line = *identity + "\n";
  Bytes held(line.size(), '\0');
  if ((*witness)->read(0, held) && held == line) return {};
  TRY(sync_tree(disk, folder));
  std::ignore = (*witness)->write(0, line);  // Without it, the next start syncs again.
  return {};
}

}  // namespace tidemark::env
