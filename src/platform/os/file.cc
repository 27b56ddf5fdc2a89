#include "os/file.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <limits>
#include <mutex>
#include <optional>
#include <tuple>

#include "base/check.h"
#include "base/zeroes.h"
#include "os/descriptor.h"
#include "os/first_writes.h"
#include "os/floor.h"
#include "os/identity.h"
#include "os/paced_writeback.h"
#include "os/scattered_writes.h"

namespace tidemark::os {
namespace {

using env::Range;

off_t to_off(std::uint64_t bytes) { return static_cast<off_t>(bytes); }

// What files and devices share. The descriptor's own position is never relied on.
class OpenFile : public env::File {
 public:
  // tmpfs refuses RWF_NOWAIT, and has no device to wait for.
  OpenFile(std::string path, Descriptor descriptor, bool is_in_memory)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        is_in_memory_(is_in_memory),
        writeback_(fd()) {}

  Status read(std::uint64_t offset, std::span<char> out) override {
    return check(fill(offset, out, 0), "read");
  }

  bool read_cached(std::uint64_t offset, std::span<char> out) override {
    return fill(offset, out, is_in_memory_ ? 0 : RWF_NOWAIT);
  }

  void prefetch(Range range) override {
    // The kernel reads no more than the device's readahead for one call, which is this by default.
    constexpr std::uint64_t kStepBytes = 128 * kKiB;
    for (std::uint64_t done = 0; done < range.length; done += kStepBytes) {
      advise({range.offset + done, std::min(kStepBytes, range.length - done)}, POSIX_FADV_WILLNEED);
    }
  }

  void evict(Range range) override { advise(range, POSIX_FADV_DONTNEED); }

  Status write(std::uint64_t offset, ByteView data) override {
    while (!data.empty()) {
      // The cache may keep what one call wrote as one piece, which goes to the device whole.
      const ByteView part = is_in_memory_ ? data : data.substr(0, kWritebackStepBytes);
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(fd(), part.data(), part.size(), to_off(offset)));
      TRY(check(count >= 0, "write"));
      if (!is_in_memory_) writeback_.note_write({offset, static_cast<std::uint64_t>(count)});
      offset += count;
      data.remove_prefix(count);
    }
    return {};
  }

  Result<std::uint64_t> size() override {
    const off_t end = lseek(fd(), 0, SEEK_END);
    TRY(check(end >= 0, "measure"));
    return end;
  }

  void start_writeback() override { writeback_.start(); }

  Status sync() override {
    const int code = writeback_.sync();
    return code == 0 ? Status{} : cannot("sync", path_, code);
  }

 protected:
  int fd() const { return descriptor_.get(); }
  const std::string& path() const { return path_; }

  Status check(bool succeeded, std::string_view action) const {
    if (succeeded) return {};
    return cannot(action, path_);
  }

  Status change_blocks(int mode, Range range, std::string_view action) const {
    if (range.length == 0) return {};
    return check(
        TEMP_FAILURE_RETRY(fallocate(fd(), mode, to_off(range.offset), to_off(range.length))) == 0,
        action);
  }

 private:
  void advise(Range range, int advice) const {
    if (range.length != 0) posix_fadvise(fd(), to_off(range.offset), to_off(range.length), advice);
  }

  bool fill(std::uint64_t offset, std::span<char> out, int flags) {
    while (!out.empty()) {
      const iovec into{out.data(), out.size()};
      const ssize_t count = TEMP_FAILURE_RETRY(preadv2(fd(), &into, 1, to_off(offset), flags));
      if (count < 0) return false;
      if (count == 0) {
        // On Linux 5.9 and 5.10, RWF_NOWAIT may give 0 before the end (readv(2), BUGS).
        if (flags != 0 && offset < size().value_or(UINT64_MAX)) return false;
        std::ranges::fill(out, '\0');
        break;
      }
      offset += count;
      out = out.subspan(count);
    }
    return true;
  }

  std::string path_;
  Descriptor descriptor_;
  bool is_in_memory_;
  PacedWriteback writeback_;
};

class RegularFile final : public OpenFile {
 public:
  RegularFile(std::string path, Descriptor descriptor, long file_system, bool keeps_floor)
      : OpenFile(std::move(path), std::move(descriptor), file_system == TMPFS_MAGIC),
        keeps_floor_(keeps_floor),
        may_pass_cache_by_(file_system == EXT4_SUPER_MAGIC || file_system == XFS_SUPER_MAGIC) {
    if (file_system == EXT4_SUPER_MAGIC) first_writes_.emplace(fd());
  }

  Status write(std::uint64_t offset, ByteView data) override {
    TRY(check_floor({offset, data.size()}, Use::kWrite, "write"));
    reserve_if_lone({offset, data.size()});
    return OpenFile::write(offset, data);
  }

  // After any trouble all are written again in the usual way, which names the cause.
  Status write_scattered(std::span<const env::Write> writes) override {
    const auto admits = [this](Range range) {
      return check_floor(range, Use::kWrite, "write").has_value();
    };
    // All first, since each would wait for the direct writes that are under way.
    for (const auto& [offset, data] : writes) reserve_if_lone({offset, data.size()});
    if (may_pass_cache_by_ && write_past_cache(fd(), writes, direct_depth_, admits)) return {};
    return OpenFile::write_scattered(writes);
  }

  Status zero(Range range) override {
    auto punched =
        change_blocks(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range, "punch a hole in");
    forget_data(to_off(range.offset), to_off(range.offset + range.length));
    return punched || punched.error().code != EOPNOTSUPP ? punched : write_zeroes(range);
  }

  Result<std::string> identity() override { return identity_of_file(fd(), path()); }

  env::Standing standing() override {
    struct stat open{};
    struct stat named{};
    if (fstat(fd(), &open) != 0) return env::Standing::kInPlace;
    if (open.st_nlink == 0) return env::Standing::kDeleted;
    if (stat(path().c_str(), &named) != 0) {
      return errno == ENOENT ? env::Standing::kMoved : env::Standing::kInPlace;
    }
    const bool is_same = named.st_dev == open.st_dev && named.st_ino == open.st_ino;
    return is_same ? env::Standing::kInPlace : env::Standing::kMoved;
  }

  Status allocate(Range range) override {
    TRY(check_floor(range, Use::kReserve, "reserve space for"));
    Status reserved = change_blocks(0, range, "reserve space for");
    // XFS asks for free space for the whole range, even if the file has every block of it.
    const bool is_needless = !reserved && reserved.error().code == ENOSPC &&
                             size().value_or(0) >= range.offset + range.length &&
                             has_blocks(fd(), range, Use::kReserve);
    if (!is_needless) TRY(reserved);
    if (has_blocks(fd(), range, Use::kWrite)) return {};
    // It shares blocks with a copy. Where they cannot be parted, every write takes new ones anyway.
    const Status own = change_blocks(FALLOC_FL_UNSHARE_RANGE, range, "reserve space for");
    return own || own.error().code == EOPNOTSUPP ? Status{} : own;
  }

  Status resize(std::uint64_t size) override {
    forget_data(0, std::numeric_limits<off_t>::max());
    return check(TEMP_FAILURE_RETRY(ftruncate(fd(), to_off(size))) == 0, "resize");
  }

  Result<std::optional<Range>> next_data(std::uint64_t offset) override {
    for (;;) {
      const off_t begin = lseek(fd(), to_off(offset), SEEK_DATA);
      const off_t end = begin < 0 ? begin : end_of_data(begin);
      if (end < 0 && errno == ENXIO) return std::nullopt;
      TRY(check(end >= 0, "find data in"));
      // Another thread may have zeroed the run between the two calls.
      if (end > begin) return Range{std::uint64_t(begin), std::uint64_t(end - begin)};
    }
  }

 private:
  Status check_floor(Range range, Use use, std::string_view action) {
    if (!keeps_floor_ || floor_.admits(fd(), range, use)) return {};
    return cannot(action, path(), ENOSPC);
  }

  // If this fails, the write is tried all the same, and tells of the cause.
  void reserve_if_lone(Range range) {
    if (first_writes_ && first_writes_->must_reserve(range) &&
        check_floor(range, Use::kReserve, "write")) {
      std::ignore = change_blocks(FALLOC_FL_KEEP_SIZE, range, "write");
    }
  }

  // SEEK_HOLE visits every extent up to the next hole, so it is asked only where one is near, or
  // where the file system cannot list extents. Then it is asked once for each long run.
  off_t end_of_data(off_t begin) {
    {
      const std::scoped_lock lock(mutex_);
      if (long_run_.first <= begin && begin < long_run_.second) return long_run_.second;
    }
    if (const auto end = end_of_unbroken_extents(begin)) return *end;
    const off_t end = lseek(fd(), begin, SEEK_HOLE);
    const std::scoped_lock lock(mutex_);
    if (end - begin >= to_off(kMiB)) long_run_ = {begin, end};
    return end;
  }

  // None unless the next so many extents follow each other without a hole.
  std::optional<off_t> end_of_unbroken_extents(off_t begin) {
    constexpr std::uint32_t kExtents = 64;
    alignas(fiemap) std::array<char, sizeof(fiemap) + kExtents * sizeof(fiemap_extent)> buffer{};
    auto* map = reinterpret_cast<fiemap*>(buffer.data());
    map->fm_start = begin;
    map->fm_length = FIEMAP_MAX_OFFSET - begin;
    map->fm_extent_count = kExtents;
    if (ioctl(fd(), FS_IOC_FIEMAP, map) != 0 || map->fm_mapped_extents < kExtents) return {};
    std::uint64_t end = begin;
    for (const fiemap_extent& extent : std::span(&map->fm_extents[0], kExtents)) {
      const auto flags = FIEMAP_EXTENT_UNWRITTEN | FIEMAP_EXTENT_LAST;
      if (extent.fe_logical > end || (extent.fe_flags & flags) != 0) return {};
      end = extent.fe_logical + extent.fe_length;
    }
    return to_off(end);
  }

  void forget_data(off_t begin, off_t end) {
    const std::scoped_lock lock(mutex_);
    if (end <= long_run_.first || begin >= long_run_.second) return;
    long_run_.first = end;  // Readers move forwards.
  }

  // Writes only over data. A file system that cannot punch holes may not report them either.
  Status write_zeroes(Range range) {
    constexpr std::uint64_t kStepBytes = 256 * kKiB;
    const std::uint64_t end = range.offset + range.length;
    Bytes step;
    for (std::uint64_t at = range.offset; at < end; at += step.size()) {
      const auto run = next_data(at);
      TRY(run);
      if (!*run || (*run)->offset >= end) break;
      at = (*run)->offset;
      step.resize(std::min({(*run)->length, end - at, kStepBytes}));
      TRY(read(at, step));
      if (!is_zeroes(step)) TRY(write(at, Bytes(step.size(), '\0')));
    }
    return {};
  }

  bool keeps_floor_;
  // These drop what a read has cached during a direct write, when that ends. A device does not.
  bool may_pass_cache_by_;
  QueueDepth direct_depth_{4};
  Floor floor_;
  std::optional<FirstWrites> first_writes_;
  std::mutex mutex_;
  std::pair<off_t, off_t> long_run_;  // Held data when it was last asked about.
};

class BlockDevice final : public OpenFile {
 public:
  using OpenFile::OpenFile;

  Status zero(Range range) override {
    const auto capacity = size();
    TRY(capacity);
    const std::uint64_t end = std::min(range.offset + range.length, *capacity);
    if (range.offset >= end) return {};
    const auto first = std::min((range.offset + kAlignment - 1) / kAlignment * kAlignment, end);
    const auto last = std::max(end / kAlignment * kAlignment, first);
    TRY(write(range.offset, Bytes(first - range.offset, '\0')));
    TRY(write(last, Bytes(end - last, '\0')));
    return zero_blocks({first, last - first});
  }

  Result<std::string> identity() override {
    struct stat facts{};
    TRY(check(fstat(fd(), &facts) == 0, "identify"));
    const std::string folder =
        fmt::format("/sys/dev/block/{}:{}", major(facts.st_rdev), minor(facts.st_rdev));
    auto lasting = identity_of_device(folder);
    return lasting && lasting->empty() ? attachment_of_device(folder) : lasting;
  }

  std::uint32_t sector_bytes() override {
    int bytes = 0;
    CHECK(ioctl(fd(), BLKSSZGET, &bytes) == 0);  // It asks no driver.
    return bytes;
  }

  Status allocate(Range range) override {
    const auto capacity = size();
    TRY(capacity);
    if (range.offset + range.length <= *capacity) return {};
    return cannot("reserve space on", path(), ENOSPC);
  }

  Status resize(std::uint64_t wanted) override {
    const auto capacity = size();
    TRY(capacity);
    if (wanted == *capacity) return {};
    return fail("cannot resize {} from {} to {} bytes: it is a block device", path(), *capacity,
                wanted);
  }

  Result<std::optional<Range>> next_data(std::uint64_t offset) override {
    const auto capacity = size();
    TRY(capacity);
    if (offset >= *capacity) return std::nullopt;
    return Range{offset, *capacity - offset};
  }

 private:
  // The kernel zeroes whole logical blocks only. This is a multiple of every such size.
  static constexpr std::uint64_t kAlignment = 64 * kKiB;

  // Punching needs the device's help; with ZERO_RANGE the kernel writes the zeroes itself.
  Status zero_blocks(Range blocks) {
    Status zeroed = change_blocks(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, blocks, "zero");
    if (!zeroed && zeroed.error().code == EOPNOTSUPP) {
      zeroed = change_blocks(FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE, blocks, "zero");
    }
    if (zeroed || zeroed.error().code != EBUSY) return zeroed;
    // While another descriptor claims the device, as the node's own does, the kernel refuses a
    // range with a page that is dirty or in use. Only the blocks with such pages are written over.
    if (blocks.length == kAlignment) return write(blocks.offset, Bytes(kAlignment, '\0'));
    const std::uint64_t half = blocks.length / kAlignment / 2 * kAlignment;
    TRY(zero_blocks({blocks.offset, half}));
    return zero_blocks({blocks.offset + half, blocks.length - half});
  }
};

}  // namespace

Result<std::shared_ptr<env::File>> open_file(const std::string& path, env::OpenMode mode,
                                             bool keeps_floor) {
  const int create = mode == env::OpenMode::kCreate ? O_CREAT : 0;
  Descriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | create, 0600));
  struct stat facts{};
  struct statfs file_system{};
  if (!file.is_open() || fstat(file.get(), &facts) != 0 || fstatfs(file.get(), &file_system) != 0) {
    return cannot("open", path);
  }
  fcntl(file.get(), F_SETFL, O_NOATIME);  // Only the file's owner may; others do without.
  if (S_ISBLK(facts.st_mode)) return std::make_shared<BlockDevice>(path, std::move(file), false);
  if (!S_ISREG(facts.st_mode)) return fail("{} is neither a file nor a block device", path);
  return std::make_shared<RegularFile>(path, std::move(file), file_system.f_type, keeps_floor);
}

}  // namespace tidemark::os
