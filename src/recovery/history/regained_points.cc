#include "history/regained_points.h"

#include <cerrno>

#include "env/whole_file.h"
#include "undo/frames.h"
#include "undo/overlay.h"

namespace tidemark::history {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::uint64_t kMostFileBytes = 64 * kMiB;

Result<proto::RegainedPoints> read_list(env::Disk& disk, const std::string& path) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  proto::RegainedPoints stored;
  TRY(undo::read_frame(**file, 0, stored, kMostFileBytes));
  return stored;
}

}  // namespace

std::vector<RegainedPoint> read_regained_points(const undo::UndoFolder& folder,
                                                const std::string& path, std::uint64_t store_id) {
  const auto stored = undo::insist([&] { return read_list(folder.disk, path); });
  if (!stored || stored->format() != kFormat || stored->store_id() != store_id) return {};
  std::map<std::uint64_t, std::shared_ptr<undo::Span>> opened;
  std::vector<RegainedPoint> points;
  for (const proto::RegainedPoints::One& about : stored->all()) {
    undo::Spans overlays;
    for (const std::uint64_t number : about.overlays()) {
      if (!opened.contains(number)) {
        opened[number] =
            undo::insist([&] { return open_overlay(folder, number, false); }).value_or(nullptr);
      }
      overlays.push_back(opened[number]);
    }
    if (std::ranges::count(overlays, nullptr) == 0) points.push_back({about, std::move(overlays)});
  }
  return points;
}

Status store_regained_points(env::Disk& disk, const std::string& path,
                             proto::RegainedPoints points) {
  if (points.all().empty()) {
    const Status removed = disk.remove(path);
    return !removed && removed.error().code == ENOENT ? Status{} : removed;
  }
  points.set_format(kFormat);
  return env::replace_file(disk, path, undo::frame(points, 0));
}

}  // namespace tidemark::history
