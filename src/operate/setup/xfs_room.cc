#include "setup/xfs_room.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "os/floor.h"

namespace tidemark::setup {
namespace {

constexpr const char* kHeld = "/reserve-for-start";
constexpr std::uint64_t kHeldBytes = 8 * kMiB;
constexpr std::uint64_t kBytesForAStart = kMiB;
constexpr std::uint64_t kStepBytes = 256 * kKiB;  // A write to the file waits for a step.
constexpr Nanos kLookInterval = 1s;

bool is_on_xfs(const std::string& folder) {
  struct statfs facts{};
  return statfs(folder.c_str(), &facts) == 0 && facts.f_type == XFS_SUPER_MAGIC;
}

// With the floor.
std::uint64_t available_in(const std::string& folder) {
  std::error_code ignored;
  return std::filesystem::space(folder, ignored).available;
}

bool part_file(const std::string& path, const auto& may_go_on) {
  const os::Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_open()) return true;
  const std::uint64_t size = std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0);
  if (os::has_blocks(file.get(), {0, size}, os::Use::kWrite)) return true;
  for (std::uint64_t at = 0; at < size; at += kStepBytes) {
    const env::Range step{at, std::min(kStepBytes, size - at)};
    if (os::has_blocks(file.get(), step, os::Use::kWrite) ||
        !os::has_blocks(file.get(), step, os::Use::kReserve)) {
      continue;
    }
    if (!may_go_on() || fallocate(file.get(), FALLOC_FL_UNSHARE_RANGE, static_cast<off_t>(at),
                                  static_cast<off_t>(step.length)) != 0) {
      return false;
    }
  }
  return true;
}

}  // namespace

XfsRoom::XfsRoom(env::Poller& loop, env::Disk& disk, std::string data_dir)
    : disk_(disk), folder_(std::move(data_dir)) {
  if (!is_on_xfs(folder_)) return;
  free_until(kBytesForAStart, 0);
  hold();
  worker_ = loop.worker("xfs-room", env::Priority::kBackground);
  timer_ = loop.timer([this] { look(); });
  timer_->set(kLookInterval);
  readers_ = os::Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!readers_.is_open()) return;
  watch_ = loop.watch(readers_.get());
  await_readers();
}

void XfsRoom::hold() const {
  if (disk_.free_bytes(folder_).value_or(0) < 2 * kHeldBytes) return;
  const auto file = disk_.open(folder_ + kHeld, env::OpenMode::kCreate);
  if (file && (*file)->size().value_or(0) < kHeldBytes)
    std::ignore = (*file)->allocate({0, kHeldBytes});
}

void XfsRoom::free_until(std::uint64_t available, std::uint64_t least_held) const {
  const auto file = disk_.open(folder_ + kHeld, env::OpenMode::kExisting);
  std::uint64_t held = file ? (*file)->size().value_or(0) : 0;
  while (held > least_held && available_in(folder_) < available) {
    held -= std::min(held, kStepBytes);
    std::ignore = (*file)->resize(held);
  }
}

void XfsRoom::await_readers() {
  watch_->when_readable([this] {
    std::array<char, 4 * kKiB> events{};
    std::ignore = read(readers_.get(), events.data(), events.size());
    await_readers();
    look();
  });
}

void XfsRoom::look() {
  if (!worker_) return;
  timer_->set(kLookInterval);
  if (looks_ > 1) return;  // One has yet to begin.
  ++looks_;
  auto tend = [this] { part_from_copies() ? hold() : free_until(kHeldBytes, 2 * kBytesForAStart); };
  worker_->run(tend, [this] { --looks_; });
}

// What lies below the floor is left to the writes themselves, which part only what they need.
bool XfsRoom::part_from_copies() const {
  auto may_go_on = [this] {
    return !is_ending_ && disk_.free_bytes(folder_).value_or(0) >= kStepBytes;
  };
  bool is_parted = true;
  for (const std::string& shard :
       disk_.list(folder_ + "/shards").value_or(std::vector<std::string>{})) {
    for (const char* name : {"superblock", "witness", "journal"}) {
      const std::string path = fmt::format("{}/shards/{}/{}", folder_, shard, name);
      inotify_add_watch(readers_.get(), path.c_str(), IN_CLOSE_NOWRITE);
      is_parted &= part_file(path, may_go_on);
    }
  }
  return is_parted;
}

}  // namespace tidemark::setup
