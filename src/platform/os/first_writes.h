// Keeps ext4 from setting all of a disk's free space aside. Around each write into a hole it claims
// up to 8 MiB for that file, which `df` does not show. That keeps the file in order. But once all
// is claimed, each allocation must search for some to take back, and may give up with ENOSPC.
// A range that is reserved before it is written claims no more than itself.
// See journal/bugs/no-space-with-room-left.md. Any thread.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "env/disk.h"

namespace tidemark::os {

// Of one file on ext4.
class FirstWrites {
 public:
  explicit FirstWrites(int descriptor) : descriptor_(descriptor) {}
  FirstWrites(const FirstWrites&) = delete;
  FirstWrites& operator=(const FirstWrites&) = delete;
  ~FirstWrites();

  // Ask once before each write. True if it goes into a hole, far from the latest writes, and the
  // disk has no room for all the holes of the large files that this process writes.
  bool must_reserve(env::Range range);

 private:
  struct Window {
    std::uint32_t index = 0;
    std::uint32_t writes = 0;
  };

  bool is_lone(env::Range range);
  void measure();

  const int descriptor_;
  std::mutex mutex_;
  std::array<Window, 64> windows_;  // Written lately. Each has one place, which another may take.
  std::uint64_t last_end_ = 0;
  std::uint32_t last_writes_ = 0;  // Of the window that was written last.
  std::uint32_t lone_writes_ = 0;
  std::uint64_t size_ = 0;  // This and the rest are as last measured.
  std::uint64_t hole_bytes_ = 0;
  std::atomic<std::uint64_t>* disks_hole_bytes_ = nullptr;  // Includes this file's.
  bool is_overbooked_ = false;
};

}  // namespace tidemark::os
