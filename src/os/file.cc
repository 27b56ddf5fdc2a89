#include "os/file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/zeroes.h"
#include "os/descriptor.h"
#include "os/identity.h"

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
        cached_read_flags_(is_in_memory ? 0 : RWF_NOWAIT) {}

  Status read(std::uint64_t offset, std::span<char> out) override {
    return check(fill(offset, out, 0), "read");
  }

  bool read_cached(std::uint64_t offset, std::span<char> out) override {
    return fill(offset, out, cached_read_flags_);
  }

  Status write(std::uint64_t offset, ByteView data) override {
    while (!data.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(fd(), data.data(), data.size(), to_off(offset)));
      TRY(check(count >= 0, "write"));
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

  // With no WAIT flag this leaves a failure for sync() to report.
  void start_writeback() override { sync_file_range(fd(), 0, 0, SYNC_FILE_RANGE_WRITE); }

  Status sync() override { return check(TEMP_FAILURE_RETRY(fdatasync(fd())) == 0, "sync"); }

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
  int cached_read_flags_;
};

class RegularFile final : public OpenFile {
 public:
  using OpenFile::OpenFile;

  Status zero(Range range) override {
    auto punched =
        change_blocks(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range, "punch a hole in");
    return punched || punched.error().code != EOPNOTSUPP ? punched : write_zeroes(range);
  }

  Result<std::string> identity() override { return identity_of_file(fd(), path()); }

  Status allocate(Range range) override { return change_blocks(0, range, "reserve space for"); }

  Status resize(std::uint64_t size) override {
    return check(TEMP_FAILURE_RETRY(ftruncate(fd(), to_off(size))) == 0, "resize");
  }

  Result<std::optional<Range>> next_data(std::uint64_t offset) override {
    for (;;) {
      const off_t begin = lseek(fd(), to_off(offset), SEEK_DATA);
      const off_t end = begin < 0 ? begin : lseek(fd(), begin, SEEK_HOLE);
      if (end < 0 && errno == ENXIO) return std::nullopt;
      TRY(check(end >= 0, "find data in"));
      // Another thread may have zeroed the run between the two calls.
      if (end > begin) return Range{std::uint64_t(begin), std::uint64_t(end - begin)};
    }
  }

 private:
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
    return identity_of_device(
        fmt::format("/sys/dev/block/{}:{}", major(facts.st_rdev), minor(facts.st_rdev)));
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

Result<std::shared_ptr<env::File>> open_file(const std::string& path, env::OpenMode mode) {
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
  return std::make_shared<RegularFile>(path, std::move(file), file_system.f_type == TMPFS_MAGIC);
}

}  // namespace tidemark::os
