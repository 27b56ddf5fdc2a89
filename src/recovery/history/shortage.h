// Tells a disk that old content has filled from one that something else has, which may soon pass.
#pragma once

#include <algorithm>
#include <optional>

#include "env/loop.h"

namespace tidemark::history {

class Shortage {
 public:
  struct Disk {
    std::uint64_t free_bytes = UINT64_MAX;
    std::uint64_t old_content_bytes = 0;  // Of all shards.
  };

  void note_none(const Disk& disk) {
    before_ = disk;
    note_bearable();
  }
  void note_bearable() { pressing_since_.reset(); }
  Nanos pressing_since() const { return pressing_since_.value_or(Nanos::max()); }
  // Only the end of a snapshot would help. True if that cannot wait.
  bool note_pressing(Nanos now, const Disk& disk) {
    if (!pressing_since_) pressing_since_ = now;
    const std::uint64_t taken = before_.free_bytes - std::min(before_.free_bytes, disk.free_bytes);
    return disk.old_content_bytes > before_.old_content_bytes + taken / 2 ||
           now - *pressing_since_ >= kPatience;
  }

 private:
  static constexpr Nanos kPatience = 10s;  // The recovery point may fall behind by so much.

  Disk before_;
  std::optional<Nanos> pressing_since_;
};

}  // namespace tidemark::history
