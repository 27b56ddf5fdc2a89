#include "mirror/checked_file.h"

#include <xxhash.h>

#include <algorithm>

namespace tidemark::mirror {
namespace {

Bytes checksum_of(ByteView bytes) {
  XXH64_canonical_t canonical;
  XXH64_canonicalFromHash(&canonical, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(canonical.digest), std::end(canonical.digest)};
}

}  // namespace

Bytes with_checksum(Bytes content) {
  content += checksum_of(content);
  return content;
}

std::optional<ByteView> without_checksum(ByteView file) {
  const ByteView content =
      file.substr(0, file.size() - std::min(file.size(), sizeof(XXH64_hash_t)));
  if (file.substr(content.size()) != checksum_of(content)) return std::nullopt;
  return content;
}

Status write_file(env::Disk& disk, const std::string& path, ByteView content) {
  const std::string folder = path.substr(0, path.rfind('/'));
  TRY(disk.make_folders(folder));
  const auto file = disk.open(path, env::OpenMode::kCreate);
  TRY(file);
  TRY((*file)->write(0, content));
  TRY((*file)->resize(content.size()));
  TRY((*file)->sync());
  return disk.sync_folder(folder);
}

Result<Bytes> read_file(env::Disk& disk, const std::string& path, std::uint64_t max_bytes) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  Bytes content(std::min(*size, max_bytes), '\0');
  TRY((*file)->read(0, content));
  TRY((*file)->sync());  // A killed process may have left it unsynced.
  return content;
}

}  // namespace tidemark::mirror
