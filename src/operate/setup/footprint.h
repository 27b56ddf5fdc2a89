// Which bytes a file or block device stands for, seen through loop devices and partitions.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <utility>

namespace tidemark::setup {

using Place = std::pair<dev_t, ino_t>;  // A block device has its own number, and no inode.

// None unless it is a file or a block device.
std::optional<Place> place_of(const std::filesystem::path& path);

struct Footprint {
  Place place;
  std::filesystem::path file;  // Empty if the place is a device.
  std::uint64_t begin = 0;
  std::uint64_t end = UINT64_MAX;
  std::set<dev_t> devices;  // That lead there.

  bool overlaps(const Footprint& other) const {
    return place == other.place && begin < other.end && other.begin < end;
  }
};

Footprint footprint_of(dev_t device);
std::optional<Footprint> footprint_of(const std::filesystem::path& path);
// Of a folder of sysfs.
dev_t device_in(const std::filesystem::path& folder);

}  // namespace tidemark::setup
