// Sparse volumes in memory.
#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "base/ids.h"

namespace tidemark::bench {

class MemoryVolumes {
 public:
  static constexpr std::uint64_t kPageBytes = 64 * kKiB;
  using Pages = std::map<std::pair<VolumeId, std::uint64_t>, Bytes>;  // By offset.

  // Empty `data` stands for zeroes.
  void write(const Extent& extent, ByteView data) {
    for_each_part(extent, [&](std::span<char> part) {
      if (data.empty()) return (void)std::ranges::fill(part, '\0');
      data.remove_prefix(data.copy(part.data(), part.size()));
    });
  }

  Bytes read(const Extent& extent) {
    Bytes bytes;
    for_each_part(extent, [&](std::span<char> part) { bytes.append(part.data(), part.size()); });
    return bytes;
  }

  const Pages& pages() const { return pages_; }

 private:
  void for_each_part(const Extent& extent, auto visit) {
    for (std::uint64_t at = extent.offset; at < extent.end();) {
      Bytes& page = pages_[{extent.volume, at - at % kPageBytes}];
      page.resize(kPageBytes);
      const std::uint64_t length = std::min(extent.end() - at, kPageBytes - at % kPageBytes);
      visit(std::span(page).subspan(at % kPageBytes, length));
      at += length;
    }
  }

  Pages pages_;
};

}  // namespace tidemark::bench
