// Old content that closed cycles still need. It lives in one bounded sparse file, which is never
// synced and is emptied at a restart. The file is handed out in segments; each belongs to one
// cycle, and is free again once nothing refers to it.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "backlog/extent_set.h"
#include "env/disk.h"

namespace tidemark::backlog {

inline constexpr int kSavesLost = -1;  // No errno, so that no read of a volume can pass for it.

// Must outlive its segments.
class SaveFile {
 public:
  using Segment = std::shared_ptr<const std::uint64_t>;  // Its offset in the file.

  SaveFile(std::shared_ptr<env::File> file, std::uint64_t max_bytes);
  // A file that is larger already keeps its size until it is unused.
  void set_max_bytes(std::uint64_t max_bytes) { max_bytes_ = max_bytes; }
  Result<Segment> take_segment();
  void shrink_if_unused();

  env::File& file() const { return *file_; }
  std::uint64_t segment_bytes() const { return segment_bytes_; }
  std::uint64_t used_bytes() const { return size_ - free_.size() * segment_bytes_; }

 private:
  std::shared_ptr<env::File> file_;
  std::uint64_t max_bytes_;
  std::uint64_t segment_bytes_;
  std::uint64_t size_ = 0;
  std::vector<std::uint64_t> free_;
};

// One cycle's saved content, as disjoint extents.
class Saves {
 public:
  struct Run {
    Extent extent;
    SaveFile::Segment segment;  // None for zeroes.
    std::uint64_t file_offset = 0;
    env::Range written;  // The part of the file that it was saved in, before it was cut.
    std::uint64_t checksum = 0;

    // Its first `length` bytes. Every failure has code kSavesLost.
    Result<Bytes> read(const SaveFile& file, std::uint64_t length) const;
  };

  // Neither may overlap what is already saved.
  void put_zeroes(const Extent& extent);
  Status put(SaveFile& file, Place place, ByteView data);

  // The first saved run within `extent`, cut to it.
  std::optional<Run> first_within(const Extent& extent) const;
  void erase(const Extent& extent);
  void erase_before(Place place);
  void absorb(Saves other);

  bool empty() const { return by_end_.empty(); }
  std::uint64_t memory_bytes() const;

 private:
  std::map<Place, Run> by_end_;
  SaveFile::Segment tail_;
  std::uint64_t tail_used_ = 0;
};

}  // namespace tidemark::backlog
