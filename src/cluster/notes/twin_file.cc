#include "notes/twin_file.h"

#include <bit>
#include <cerrno>

#include "mirror/checked_file.h"

namespace tidemark::notes {
namespace {

constexpr std::uint64_t kLeastBytes = 16 * kKiB;
constexpr std::uint64_t kMostBytes = 64 * kMiB;
constexpr const char* kTwin = ".twin";
constexpr char kEnd = '\n';  // Zeroes follow it.

Result<Bytes> read_one(env::Disk& disk, const std::string& path) {
  const auto file = mirror::read_file(disk, path, kMostBytes);
  TRY(file);
  const ByteView padded = mirror::without_checksum(*file).value_or("");
  if (!padded.contains(kEnd)) return fail("{} is damaged", path);
  return Bytes(padded.substr(0, padded.rfind(kEnd)));
}

}  // namespace

Status write_twins(env::Disk& disk, const std::string& path, ByteView content) {
  Bytes padded = Bytes(content) + kEnd;
  padded.resize(std::max(kLeastBytes, std::bit_ceil(padded.size())));
  const Bytes file = mirror::with_checksum(std::move(padded));
  TRY(mirror::write_file(disk, path, file));
  return mirror::write_file(disk, path + kTwin, file);
}

Result<Bytes> read_twins(env::Disk& disk, const std::string& path) {
  auto first = read_one(disk, path);
  if (first) return first;
  auto second = read_one(disk, path + kTwin);
  return second || first.error().code == ENOENT ? second : first;
}

}  // namespace tidemark::notes
