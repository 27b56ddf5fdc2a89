// Small files and descriptors. Failures of std::filesystem itself are thrown, and end the command.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace tidemark::lab {

using Path = std::filesystem::path;

class Descriptor {
 public:
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  ~Descriptor() {
    if (fd_ >= 0) ::close(fd_);
  }
  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_;
};

// "WHAT: " and the text of errno.
std::unexpected<Error> system_failure(std::string_view what);

// For a step that must be followed by cleaning up.
template <typename Step>
Status without_exceptions(Step step) try {
  return step();
} catch (const std::exception& error) {
  return fail("{}", error.what());
}

// Empty if the file cannot be read.
std::string read_file(const Path& path);
std::string last_lines(const Path& path, int count);
// A reader sees the old text or the new. Makes the folder if it is missing.
Status write_file(const Path& path, std::string_view text);

}  // namespace tidemark::lab
