// Scratch memory that a device can read and write directly.
#pragma once

#include <memory>
#include <span>

#include "base/unfilled.h"

namespace tidemark {

class AlignedBuffer {
 public:
  static constexpr std::size_t kAlignment = 4 * kKiB;

  // Its content is undefined, and it is valid until the next call.
  std::span<char> get(std::size_t size) {
    if (bytes_.size() < size + kAlignment) resize_unfilled(bytes_, size + kAlignment);
    void* begin = bytes_.data();
    std::size_t room = bytes_.size();
    return {static_cast<char*>(std::align(kAlignment, size, begin, room)), size};
  }

 private:
  Bytes bytes_;
};

}  // namespace tidemark
