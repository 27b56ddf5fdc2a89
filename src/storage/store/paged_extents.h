// An ordered map of disjoint staged extents, of which only a few pages are in memory. The others
// are in a scratch file, which is never synced and means nothing after a restart. What stays in
// memory of each is about a third of a byte for each extent. Thread safe; every call may block.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <mutex>

#include "env/disk.h"
#include "store/extent_map.h"

namespace tidemark::store {

struct StagedExtent {
  static constexpr std::uint64_t kZeroes = ~std::uint64_t{0};

  std::uint64_t length = 0;
  std::uint64_t position = kZeroes;
  std::uint64_t checksum = 0;
  bool is_zero() const { return position == kZeroes; }
};

// As it lies in the files.
struct StagedEntry {
  std::uint64_t volume = 0;
  std::uint64_t offset = 0;
  StagedExtent staged;

  VolumeOffset key() const { return {static_cast<VolumeId>(volume), offset}; }
  VolumeOffset end() const { return {static_cast<VolumeId>(volume), offset + staged.length}; }
  Extent extent() const { return {static_cast<VolumeId>(volume), offset, staged.length}; }
};

class PagedExtents {
 public:
  static constexpr VolumeOffset kLast{VolumeId{UINT32_MAX}, UINT64_MAX};
  static constexpr std::size_t kCachedPages = 1024;  // 8 MiB.

  PagedExtents(env::Disk& disk, std::string path, std::size_t cached_pages = kCachedPages)
      : disk_(disk), path_(std::move(path)), cached_pages_(cached_pages) {}

  // At most `most` entries that end after `from` and begin before `to`, in order.
  Result<std::vector<StagedEntry>> list(VolumeOffset from, VolumeOffset to, std::size_t most);
  // Replaces the entry with the same key. A length of zero removes it. If it fails, with ENOSPC
  // or otherwise, nothing has changed. Only a new key can need disk space.
  Status set(const StagedEntry& entry);

  std::uint64_t count() const;
  std::uint64_t data_bytes() const;

 private:
  using Entries = std::vector<StagedEntry>;
  struct Page {
    std::unique_ptr<Entries> cached;
    std::uint64_t checksum = 0;  // Of the `stored_count` entries in its slot.
    std::uint32_t slot = 0;      // Counted from one. Zero until it is first written.
    std::uint16_t stored_count = 0;
    bool is_dirty = false;
  };
  // By the least key that each may hold. Only the first can be empty.
  using Pages = absl::btree_map<VolumeOffset, Page>;

  Pages::iterator page_of(VolumeOffset key);
  Status load(Pages::iterator page);
  Status evict(VolumeOffset in_use);
  Status write_out(Page& page);
  void split(Pages::iterator page, std::size_t inserted_at);
  Pages::iterator add_page(VolumeOffset key, Entries entries);

  env::Disk& disk_;
  std::string path_;
  std::size_t cached_pages_;
  mutable std::mutex mutex_;
  std::shared_ptr<env::File> file_;
  Pages pages_;
  std::deque<VolumeOffset> cached_;  // Oldest first. Some may have gone since.
  std::vector<std::uint32_t> free_slots_;
  std::uint32_t slots_ = 0;
  std::uint64_t count_ = 0;
  std::uint64_t data_bytes_ = 0;
};

}  // namespace tidemark::store
