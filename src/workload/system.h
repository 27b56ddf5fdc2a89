// The few things that the load and the checker need of the operating system.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::workload {

Nanos boot_time();  // CLOCK_BOOTTIME: the clock of the record, and of `tidemark status`.

std::unexpected<Error> system_failure(const std::string& what);  // Adds errno's message.

Result<std::string> read_file(const std::string& path);
Status write_file(const std::string& path, std::string_view content);  // Whole or not at all.

class Descriptor {
 public:
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  ~Descriptor() {
    if (fd_ >= 0) close(fd_);
  }
  int get() const { return fd_; }

 private:
  int fd_;
};

// Runs the `tidemark` that lies beside this program, and hands over each line that it prints. It
// is killed as soon as `cancelled` says so. Its messages on stderr are dropped.
Status run_tidemark(std::vector<std::string> arguments,
                    const std::function<void(std::string_view)>& on_line,
                    const std::function<bool()>& cancelled);

}  // namespace tidemark::workload
