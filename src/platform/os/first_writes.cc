#include "os/first_writes.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <map>

#include "os/floor.h"

namespace tidemark::os {
namespace {

constexpr std::uint64_t kWindowBytes = 8 * kMiB;
constexpr std::uint32_t kMostLoneWrites = 32;  // In a window. More are likely to fill it.
constexpr std::uint32_t kWritesPerMeasure = 64;
constexpr std::uint64_t kLeastFileBytes = kGiB;  // A file cannot claim more than its size.

std::atomic<std::uint64_t>& hole_bytes_on(dev_t device) {
  static std::mutex mutex;
  static auto& totals = *new std::map<dev_t, std::atomic<std::uint64_t>>;  // Outlasts every file.
  const std::scoped_lock lock(mutex);
  return totals[device];
}

}  // namespace

FirstWrites::~FirstWrites() {
  if (disks_hole_bytes_ != nullptr) *disks_hole_bytes_ -= hole_bytes_;
}

bool FirstWrites::must_reserve(env::Range range) {
  {
    const std::scoped_lock lock(mutex_);
    if (!is_lone(range)) return false;
    if (lone_writes_++ % kWritesPerMeasure == 0) measure();
    if (!is_overbooked_ || range.offset + range.length > size_) return false;
  }
  return !has_blocks(descriptor_, range, Use::kReserve);
}

bool FirstWrites::is_lone(env::Range range) {
  const auto index = static_cast<std::uint32_t>(range.offset / kWindowBytes);
  Window& window = windows_[index % windows_.size()];
  if (window.index != index) window = {.index = index};
  // A log or a copy takes its count along into the next window.
  if (range.offset == last_end_) window.writes = std::max(window.writes, last_writes_);
  if (window.writes <= kMostLoneWrites) ++window.writes;
  last_end_ = range.offset + range.length;
  last_writes_ = window.writes;
  return window.writes <= kMostLoneWrites;
}

void FirstWrites::measure() {
  struct stat facts{};
  struct statvfs space{};
  if (fstat(descriptor_, &facts) != 0 || fstatvfs(descriptor_, &space) != 0) return;
  size_ = facts.st_size;
  const std::uint64_t held = std::min<std::uint64_t>(facts.st_blocks * 512, size_);
  const std::uint64_t holes = size_ < kLeastFileBytes ? 0 : size_ - held;
  if (disks_hole_bytes_ == nullptr) disks_hole_bytes_ = &hole_bytes_on(facts.st_dev);
  const std::uint64_t all = *disks_hole_bytes_ += holes - hole_bytes_;
  hole_bytes_ = holes;
  is_overbooked_ = holes != 0 && all > space.f_bavail * space.f_frsize;
}

}  // namespace tidemark::os
