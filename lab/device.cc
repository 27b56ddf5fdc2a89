#include "lab/device.h"

#define FUSE_USE_VERSION 312
#include <fcntl.h>
#include <fuse.h>

#include <csignal>
#include <deque>
#include <mutex>
#include <random>
#include <ranges>
#include <thread>

#include "lab/servant.h"

namespace tidemark::lab {
namespace {

constexpr std::size_t kSectorBytes = 512;
constexpr std::size_t kCacheBytes = 64 * kMiB;  // Older writes are durable without a flush.
constexpr unsigned kQueueDepth = 128;

class Device {
 public:
  Device(os::Descriptor image, DelayDial dial, DelayDial read_dial)
      : image_(std::move(image)), dial_(std::move(dial)), read_dial_(std::move(read_dial)) {}

  static Device& of_request() { return *static_cast<Device*>(fuse_get_context()->private_data); }

  int describe(struct stat& status) const { return outcome(::fstat(image_.get(), &status)); }

  int read(std::span<char> out, off_t offset) const {
    wait();
    std::this_thread::sleep_for(read_dial_->load() - std::min(dial_->load(), read_dial_->load()));
    return outcome(::pread(image_.get(), out.data(), out.size(), offset));
  }

  int write(ByteView data, off_t offset) {
    wait();
    Bytes old(data.size(), '\0');
    const std::lock_guard lock(mutex_);
    if (::pread(image_.get(), old.data(), old.size(), offset) < 0) return -errno;
    cached_bytes_ += old.size();
    cached_.push_back({offset, std::move(old)});
    for (; cached_bytes_ > kCacheBytes; cached_.pop_front()) {
      cached_bytes_ -= cached_.front().old.size();
    }
    return outcome(::pwrite(image_.get(), data.data(), data.size(), offset));
  }

  int flush() {
    wait();
    const std::lock_guard lock(mutex_);
    cached_.clear();
    cached_bytes_ = 0;
    return 0;
  }

  [[noreturn]] void lose_power() {
    mutex_.lock();
    std::mt19937_64 random(std::random_device{}());
    for (const auto& [offset, old] : cached_ | std::views::reverse) {
      for (std::size_t at = 0; at < old.size(); at += kSectorBytes) {
        if (random() % 2 == 0) continue;
        const ByteView sector = ByteView(old).substr(at, kSectorBytes);
        const off_t place = offset + static_cast<off_t>(at);
        if (::pwrite(image_.get(), sector.data(), sector.size(), place) < 0) ::_exit(1);
      }
    }
    ::_exit(0);
  }

 private:
  struct CachedWrite {
    off_t offset;
    Bytes old;
  };

  static int outcome(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

  void wait() const {
    const auto began = std::chrono::steady_clock::now();
    for (Nanos left{}; (left = dial_->load() - (std::chrono::steady_clock::now() - began)) > 0ns;) {
      std::this_thread::sleep_for(std::min<Nanos>(left, 10ms));
    }
  }

  os::Descriptor image_;
  DelayDial dial_;
  DelayDial read_dial_;
  std::mutex mutex_;
  std::deque<CachedWrite> cached_;
  std::size_t cached_bytes_ = 0;
};

const fuse_operations kOperations{
    .getattr = [](const char*, struct stat* status,
                  fuse_file_info*) { return Device::of_request().describe(*status); },
    .read = [](const char*, char* out, std::size_t size, off_t offset,
               fuse_file_info*) { return Device::of_request().read({out, size}, offset); },
    .write = [](const char*, const char* data, std::size_t size, off_t offset,
                fuse_file_info*) { return Device::of_request().write({data, size}, offset); },
    .fsync = [](const char*, int, fuse_file_info*) { return Device::of_request().flush(); },
    .init =
        [](fuse_conn_info* connection, fuse_config* config) {
          connection->max_background = connection->congestion_threshold = kQueueDepth;
          config->attr_timeout = 3600;
          return fuse_get_context()->private_data;
        },
};

}  // namespace

Status run_device(const Path& image, const Path& mount_point, const Path& dial) {
  os::Descriptor file(::open(image.c_str(), O_RDWR));
  if (!file.is_open()) return os::cannot("open", image.string());
  auto delay = open_dial(dial);
  TRY(delay);
  auto read_delay = open_dial(read_dial_beside(dial));
  TRY(read_delay);
  Device device(std::move(file), std::move(*delay), std::move(*read_delay));

  const sigset_t power_cut = block_sigterm();

  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, kDevice);
  fuse* session = fuse_new(&arguments, &kOperations, sizeof kOperations, &device);
  if (session == nullptr || fuse_mount(session, mount_point.c_str()) != 0) {
    return fail("cannot mount a device on {}", mount_point.string());
  }
  std::thread([session] {
    fuse_loop_config* threads = fuse_loop_cfg_create();
    fuse_loop_cfg_set_max_threads(threads, kQueueDepth);
    fuse_loop_mt(session, threads);
  }).detach();
  say_ready();
  int signal = 0;
  ::sigwait(&power_cut, &signal);
  device.lose_power();
}

}  // namespace tidemark::lab
