#include "os/direct_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <optional>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "env/latched_file.h"
#include "os/descriptor.h"
#include "os/file.h"
#include "os/write_queue.h"
#include "os/zeroer.h"

namespace tidemark::os {
namespace {

using env::kSectorBytes;
using env::Range;

constexpr std::uint64_t kMostZeroedAtOnce = 4 * kMiB;

ByteView aligned(ByteView data, AlignedBuffer& buffer) {
  if (reinterpret_cast<std::uintptr_t>(data.data()) % AlignedBuffer::kAlignment == 0) return data;
  const std::span<char> copy = buffer.get(data.size());
  data.copy(copy.data(), copy.size());
  return {copy.data(), copy.size()};
}

class DirectFile final : public env::File {
 public:
  DirectFile(std::string path, Descriptor direct, std::shared_ptr<env::File> plain)
      : path_(std::move(path)), direct_(std::move(direct)), plain_(std::move(plain)) {}

  Status read(std::uint64_t offset, std::span<char> out) override {
    const std::uint64_t skip = offset % kSectorBytes;
    AlignedBuffer buffer;
    const std::span<char> sectors =
        buffer.get((skip + out.size() + kSectorBytes - 1) / kSectorBytes * kSectorBytes);
    for (std::uint64_t done = 0; done < skip + out.size();) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(direct_.get(), &sectors[done], sectors.size() - done,
                                   static_cast<off_t>(offset - skip + done)));
      if (count < 0) return cannot("read", path_);
      done += count;
      if (count > 0 && done % kSectorBytes == 0) continue;
      std::ranges::fill(sectors.subspan(done), '\0');  // The file ends here.
      break;
    }
    std::ranges::copy(sectors.subspan(skip, out.size()), out.begin());
    return {};
  }

  bool read_cached(std::uint64_t /*offset*/, std::span<char> /*out*/) override { return false; }

  Status write(std::uint64_t offset, ByteView data) override {
    if (zeroer_) zeroer_->keep_clear_of({offset, data.size()});
    return put(offset, data, 0);
  }
  Status write_twice_durably(std::array<std::uint64_t, 2> offsets, ByteView data) override {
    for (const std::uint64_t offset : offsets) {
      if (zeroer_) zeroer_->keep_clear_of({offset, data.size()});
    }
    AlignedBuffer buffer;
    data = aligned(data, buffer);
    WriteQueue queue(direct_.get(), offsets.size());
    queue.start(std::array{env::Write{offsets[0], data}, env::Write{offsets[1], data}});
    queue.await(0);
    const int code = queue.failure();
    if (code == EAGAIN) return File::write_twice_durably(offsets, data);
    return code == 0 ? sync() : cannot("write", path_, code);
  }

  // The first write to a block that is only reserved must wait for the file system's own journal.
  Status allocate(Range range) override {
    TRY(plain_->allocate(range));
    if (range.length <= kMostZeroedAtOnce) return zero_if_unwritten(range);
    zeroer_.emplace(range, [this](Range step) { return zero_if_unwritten(step); });
    return {};
  }

  Status zero(Range range) override { return plain_->zero(range); }
  Status resize(std::uint64_t size) override { return plain_->resize(size); }
  Result<std::uint64_t> size() override { return plain_->size(); }
  Result<std::string> identity() override { return plain_->identity(); }
  Result<std::optional<Range>> next_data(std::uint64_t offset) override {
    return plain_->next_data(offset);
  }
  void start_writeback() override {}
  Status sync() override { return plain_->sync(); }

 private:
  Status zero_if_unwritten(Range range) {
    const auto run = plain_->next_data(range.offset);
    TRY(run);
    if (*run && (*run)->offset == range.offset && (*run)->length >= range.length) return {};
    return put(range.offset, Bytes(range.length, '\0'), RWF_DSYNC);
  }

  Status put(std::uint64_t offset, ByteView data, int flags) {
    CHECK(offset % kSectorBytes == 0 && data.size() % kSectorBytes == 0);
    AlignedBuffer buffer;
    data = aligned(data, buffer);
    while (!data.empty()) {
      const iovec from{const_cast<char*>(data.data()), data.size()};
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwritev2(direct_.get(), &from, 1, static_cast<off_t>(offset), flags));
      if (count < 0) return cannot("write", path_);
      offset += count;
      data.remove_prefix(count);
    }
    return {};
  }

  std::string path_;
  Descriptor direct_;
  std::shared_ptr<env::File> plain_;  // For all that moves no data.
  std::optional<Zeroer> zeroer_;
};

}  // namespace

Result<std::shared_ptr<env::File>> open_direct_file(const std::string& path) {
  auto plain = open_file(path, env::OpenMode::kExisting);
  TRY(plain);
  Descriptor direct(open(path.c_str(), O_RDWR | O_CLOEXEC | O_DIRECT));
  if (!direct.is_open() && errno == EINVAL) return env::latched(std::move(*plain));
  struct statfs file_system{};
  if (!direct.is_open() || fstatfs(direct.get(), &file_system) != 0) return cannot("open", path);
  if (file_system.f_type == TMPFS_MAGIC) return plain;
  return std::make_shared<DirectFile>(path, std::move(direct), std::move(*plain));
}

}  // namespace tidemark::os
