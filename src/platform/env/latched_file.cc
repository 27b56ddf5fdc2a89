#include "env/latched_file.h"

#include <atomic>
#include <mutex>

namespace tidemark::env {
namespace {

class LatchedFile final : public File {
 public:
  explicit LatchedFile(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Status read(std::uint64_t offset, std::span<char> out) override {
    TRY(file_->read(offset, out));
    return health();
  }
  bool read_cached(std::uint64_t offset, std::span<char> out) override {
    return file_->read_cached(offset, out) && !has_failed_;
  }
  Result<std::optional<Range>> next_data(std::uint64_t offset) override {
    auto run = file_->next_data(offset);
    TRY(health());
    return run;
  }
  Status sync() override {
    const std::scoped_lock lock(syncing_);
    TRY(health());
    failure_ = file_->sync();
    has_failed_ = !failure_;
    return failure_;
  }

  Status write(std::uint64_t offset, ByteView data) override { return file_->write(offset, data); }
  Status write_scattered(std::span<const Write> writes) override {
    return file_->write_scattered(writes);
  }
  Status zero(Range range) override { return file_->zero(range); }
  Status allocate(Range range) override { return file_->allocate(range); }
  Status resize(std::uint64_t size) override { return file_->resize(size); }
  Result<std::uint64_t> size() override { return file_->size(); }
  std::uint32_t sector_bytes() override { return file_->sector_bytes(); }
  Result<std::string> identity() override { return file_->identity(); }
  void prefetch(Range range) override { file_->prefetch(range); }
  void evict(Range range) override { file_->evict(range); }
  Standing standing() override { return file_->standing(); }
  void start_writeback() override { file_->start_writeback(); }

 private:
  Status health() const { return has_failed_ ? failure_ : Status{}; }

  std::shared_ptr<File> file_;
  std::mutex syncing_;  // Of two syncs that overlap, the kernel tells only one of a lost write.
  Status failure_;      // Readers look only once has_failed_ is set.
  std::atomic<bool> has_failed_ = false;
};

}  // namespace

std::shared_ptr<File> latched(std::shared_ptr<File> file) {
  return std::make_shared<LatchedFile>(std::move(file));
}

Result<std::shared_ptr<File>> open_latched(Disk& disk, const std::string& path, OpenMode mode) {
  auto file = disk.open(path, mode);
  TRY(file);
  return latched(std::move(*file));
}

}  // namespace tidemark::env
