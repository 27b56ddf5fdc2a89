#include "lab/disk_witness.h"

#include <fcntl.h>

#include "os/descriptor.h"

namespace tidemark::lab {
namespace {
constexpr Nanos kInterval = 50ms;
}

DiskWitness::DiskWitness(const Path& folder)
    : thread_([this, path = folder / "witness"](const std::stop_token& stop) {
        const os::Descriptor file(
            open(path.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0600));
        for (; !stop.stop_requested(); std::this_thread::sleep_for(kInterval)) {
          const Nanos began = workload::boot_time();
          if (pwrite(file.get(), "w", 1, 0) != 1) return;
          longest_ = std::max(longest_, workload::boot_time() - began);
        }
      }) {}

Nanos DiskWitness::finish() {
  thread_ = {};
  return longest_;
}

}  // namespace tidemark::lab
