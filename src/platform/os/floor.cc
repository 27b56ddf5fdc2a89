#include "os/floor.h"

#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace tidemark::os {
namespace {

constexpr std::uint64_t kSmallFileBytes = kMiB;
constexpr std::uint64_t kMostAllowance = 4 * kMiB;
constexpr std::uint64_t kWritersAtOnce = 256;  // That share what lies above the floor.

}  // namespace

// SEEK_DATA takes blocks that were reserved and never written for a hole, so it comes second.
bool has_blocks(int descriptor, env::Range range, Use use) {
  constexpr std::uint32_t kExtents = 32;
  alignas(fiemap) std::array<char, sizeof(fiemap) + kExtents * sizeof(fiemap_extent)> buffer{};
  auto* map = reinterpret_cast<fiemap*>(buffer.data());
  const std::uint64_t end = range.offset + range.length;
  for (std::uint64_t at = range.offset; at < end;) {
    *map = {.fm_start = at, .fm_length = end - at, .fm_extent_count = kExtents};
    if (ioctl(descriptor, FS_IOC_FIEMAP, map) != 0) {
      struct stat facts{};
      const auto size = fstat(descriptor, &facts) == 0 ? facts.st_size : 0;
      return (std::cmp_less_equal(end, size) && facts.st_blocks * 512 >= size) ||
             std::cmp_greater_equal(lseek(descriptor, static_cast<off_t>(at), SEEK_HOLE), end);
    }
    if (map->fm_mapped_extents == 0) return false;
    for (const fiemap_extent& extent : std::span(&map->fm_extents[0], map->fm_mapped_extents)) {
      if (extent.fe_logical > at) return false;
      if (use == Use::kWrite && (extent.fe_flags & FIEMAP_EXTENT_SHARED) != 0) return false;
      at = extent.fe_logical + extent.fe_length;
    }
  }
  return true;
}

std::uint64_t floor_of(std::uint64_t capacity) { return std::min(capacity / 16, kGiB); }

bool Floor::admits(int descriptor, env::Range range, Use use) {
  if (range.offset + range.length <= kSmallFileBytes) return true;
  const auto length = static_cast<std::int64_t>(range.length);
  if (allowance_.fetch_sub(length) >= length) return true;
  allowance_ = 0;
  struct statvfs space{};
  if (fstatvfs(descriptor, &space) != 0) return true;
  const std::uint64_t free = space.f_bavail * space.f_frsize;
  const std::uint64_t needed = floor_of(space.f_blocks * space.f_frsize) + range.length;
  if (free < needed) return has_blocks(descriptor, range, use);
  allowance_ =
      static_cast<std::int64_t>(std::min((free - needed) / kWritersAtOnce, kMostAllowance));
  return true;
}

}  // namespace tidemark::os
