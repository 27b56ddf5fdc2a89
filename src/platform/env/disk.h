// Files. Every call blocks and may be made from any thread, so the loop makes only those that
// the page cache answers. A write survives a kill when it returns, and a power cut after sync().
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tidemark::env {

inline constexpr std::uint64_t kSectorBytes = 4 * kKiB;  // The largest that disks have.

struct Range {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct Write {
  std::uint64_t offset = 0;
  ByteView data;
};

// Of an open file, towards the path by which it was opened.
enum class Standing { kInPlace, kMoved, kDeleted };

class File {
 public:
  virtual ~File() = default;
  // Fills all of `out`. Bytes past the end of the file read as zeroes.
  virtual Status read(std::uint64_t offset, std::span<char> out) = 0;
  // The same without waiting for the device. False if it would have to; `out` is then undefined.
  virtual bool read_cached(std::uint64_t offset, std::span<char> out) = 0;
  // Starts reading the range into the cache, without waiting for it.
  virtual void prefetch(Range /*range*/) {}
  // Frees the cache of a range that will not be read again soon.
  virtual void evict(Range /*range*/) {}
  // Writes all of `data`. A full disk gives code ENOSPC.
  virtual Status write(std::uint64_t offset, ByteView data) = 0;
  // The same for disjoint runs of whole sectors within the file, in any order. It may pass the
  // cache by and wait for the device, with many in flight. No other write may run meanwhile.
  virtual Status write_scattered(std::span<const Write> writes) {
    for (const auto& [offset, data] : writes) TRY(write(offset, data));
    return {};
  }
  // One write in two places, in any order, and then sync(). Several such calls may overlap.
  virtual Status write_twice_durably(std::array<std::uint64_t, 2> offsets, ByteView data) {
    for (const std::uint64_t offset : offsets) TRY(write(offset, data));
    return sync();
  }
  // Makes the range read as zeroes, and frees its blocks if it can. The size stays.
  virtual Status zero(Range range) = 0;
  // Reserves blocks for the range, growing the file, so that writes there cannot meet ENOSPC.
  virtual Status allocate(Range range) = 0;
  virtual Status resize(std::uint64_t size) = 0;
  virtual Result<std::uint64_t> size() = 0;
  // Words that tell this file or device from any other, its copies too, and that outlast a rename
  // and a reboot. Empty for a device of which the kernel knows nothing of the kind.
  virtual Result<std::string> identity() = 0;
  // A device's logical sector, in which its partition table counts. Zero for a file, which has
  // none.
  virtual std::uint32_t sector_bytes() { return 0; }
  virtual Standing standing() { return Standing::kInPlace; }
  // The first run at or after `offset` that may hold data; none if only a hole is left. Another may
  // begin where it ends. The cost does not follow the size of the file.
  virtual Result<std::optional<Range>> next_data(std::uint64_t offset) = 0;
  // Starts writing dirty pages back without waiting, so that a later sync() is short.
  virtual void start_writeback() = 0;
  // After a failure the unsynced writes may be gone, though a second call may report success.
  virtual Status sync() = 0;
};

enum class OpenMode {
  kExisting,
  kCreate,
  // An existing file, past the page cache where that is possible. Write only whole sectors, and
  // allocate() only what holds no data: until that is written, zeroes may be, to make it cheaper.
  kDirect,
};

// Files and folders are created for their owner only. A creation, rename or removal survives a
// power cut after sync_folder() on its parent.
class Disk {
 public:
  virtual ~Disk() = default;
  // kExisting gives code ENOENT for a missing file. kCreate keeps what a file already holds.
  virtual Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) = 0;
  virtual Status make_folders(const std::string& path) = 0;  // Durable when it returns.
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;  // Sorted names.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  virtual Status remove(const std::string& path) = 0;  // Recursive. A missing path is no error.
  virtual Status sync_folder(const std::string& path) = 0;
  virtual Result<std::uint64_t> free_bytes(const std::string& path) = 0;
};

}  // namespace tidemark::env
