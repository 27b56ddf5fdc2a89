#include "setup/footprint.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace tidemark::setup {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSysfsSectorBytes = 512;

std::uint64_t number_in(const fs::path& file) {
  std::uint64_t number = 0;
  std::ifstream(file) >> number;
  return number;
}

}  // namespace

std::optional<Place> place_of(const fs::path& path) {
  struct stat facts{};
  if (stat(path.c_str(), &facts) != 0) return std::nullopt;
  if (S_ISBLK(facts.st_mode)) return Place{facts.st_rdev, 0};
  return S_ISREG(facts.st_mode) ? std::optional(Place{facts.st_dev, facts.st_ino}) : std::nullopt;
}

dev_t device_in(const fs::path& folder) {
  unsigned major = 0;
  unsigned minor = 0;
  char colon = 0;
  std::ifstream(folder / "dev") >> major >> colon >> minor;
  return makedev(major, minor);
}

Footprint footprint_of(dev_t device) {
  const fs::path folder = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  std::optional<Footprint> below;
  std::uint64_t offset = 0;
  if (std::error_code ignored; fs::exists(folder / "partition", ignored)) {
    below = footprint_of(device_in(folder / ".."));
    offset = number_in(folder / "start") * kSysfsSectorBytes;
  } else if (std::string file; std::getline(std::ifstream(folder / "loop/backing_file"), file)) {
    below = footprint_of(fs::path(file));
    offset = number_in(folder / "loop/offset");
  }
  Footprint footprint = below.value_or(Footprint{.place = {device, 0}});
  footprint.begin += offset;
  footprint.end =
      footprint.begin + std::max<std::uint64_t>(number_in(folder / "size"), 1) * kSysfsSectorBytes;
  footprint.devices.insert(device);
  return footprint;
}

std::optional<Footprint> footprint_of(const fs::path& path) {
  const auto place = place_of(path);
  if (!place) return std::nullopt;
  return place->second == 0 ? footprint_of(place->first) : Footprint{.place = *place, .file = path};
}

}  // namespace tidemark::setup
