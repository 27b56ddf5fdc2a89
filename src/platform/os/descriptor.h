// An owned file descriptor, and the errors of system calls.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace tidemark::os {

class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (is_open()) close(number_);
  }

  bool is_open() const { return number_ >= 0; }
  int get() const { return number_; }

 private:
  int number_;
};

// "cannot ACTION PATH: CAUSE". A spent quota gets the code of a full disk.
[[nodiscard]] inline std::unexpected<Error> cannot(std::string_view action, std::string_view path,
                                                   int code = errno) {
  return std::unexpected(
      Error{fmt::format("cannot {} {}: {}", action, path, std::generic_category().message(code)),
            code == EDQUOT ? ENOSPC : code});
}

}  // namespace tidemark::os
