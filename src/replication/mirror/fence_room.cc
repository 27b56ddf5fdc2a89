#include "mirror/fence_room.h"

#include "mirror/checked_file.h"

namespace tidemark::mirror {
namespace {
constexpr Nanos kLookInterval = 1s;
constexpr int kLooksPerWrite = 5;
// An everyday stall must not cost the tails of a backlog, which cannot be made again.
constexpr int kMostLooksWithoutWrite = 15;
}  // namespace

FenceRoom::FenceRoom(env::Env env, env::Worker& worker, std::string probe,
                     std::function<std::uint64_t()> needed_bytes)
    : disk_(env.disk),
      worker_(worker),
      probe_(std::move(probe)),
      needed_bytes_(std::move(needed_bytes)),
      timer_(env.loop.timer([this] { look(); })) {}

void FenceRoom::watch() {
  if (!timer_->is_set()) look();
}

std::string FenceRoom::problem() const {
  if (is_full_) return "its disk has no room to save a tail";
  return looks_since_write_ > kMostLooksWithoutWrite ? "its disk hangs, or takes no writes" : "";
}

void FenceRoom::look() {
  timer_->set(kLookInterval);
  const bool writes = ++looks_since_write_ >= kLooksPerWrite;
  if (std::exchange(is_looking_, true)) return;
  struct Found {
    bool is_full = false;
    bool has_written = false;
  };
  auto examine = [&disk = disk_, probe = probe_, needed = needed_bytes_(), writes] {
    const auto free = disk.free_bytes(probe.substr(0, probe.rfind('/')));
    const bool has_written = writes && write_file(disk, probe, "probe") && disk.remove(probe);
    return Found{free && *free < needed, has_written};
  };
  worker_.compute(examine, lifetime_.guard([this](Found found) {
    is_looking_ = false;
    is_full_ = found.is_full;
    if (found.has_written) looks_since_write_ = 0;
  }));
}

}  // namespace tidemark::mirror
