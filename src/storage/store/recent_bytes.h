// The newest bytes of a journal, in memory. The loop changes them, and any thread may read.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <mutex>
#include <span>

#include "base/ids.h"

namespace tidemark::store {

class RecentBytes {
 public:
  // Forgets everything. The next byte will lie `at`.
  void restart(Lsn at);
  void append(ByteView bytes);
  void forget_after(Lsn lsn);  // Nobody may be reading that.
  // May keep a little more.
  void forget_before(Lsn lsn);

  // `out` must end within what was appended. Fills as much of its end as is still held, and gives
  // the number of bytes at its front that are not.
  std::uint64_t read(Lsn at, std::span<char> out) const;

 private:
  using Chunk = std::array<char, 64 * kKiB>;

  Lsn end_{};
  // Guards the next two against the loop's changes. It is never held while bytes are copied.
  mutable std::mutex mutex_;
  Lsn begin_{};  // Of the first chunk.
  std::deque<std::shared_ptr<Chunk>> chunks_;
};

}  // namespace tidemark::store
