// A file that is put back if it is deleted or replaced while it is open. What is open is still the
// right one, so it is copied to its path, while writes go to both. Any thread may call.
#pragma once

#include <atomic>
#include <mutex>

#include "env/disk.h"

namespace tidemark::store {

class KeptFile final : public env::File {
 public:
  // An operator may move a file of their own, so that one is put back only once it is deleted.
  enum class Owner : std::uint8_t { kStore, kOperator };

  static Result<std::shared_ptr<KeptFile>> open(env::Disk& disk, const std::string& path,
                                                env::OpenMode mode, Owner owner);
  KeptFile(env::Disk& disk, std::string path, std::shared_ptr<env::File> file, Owner owner)
      : disk_(disk), path_(std::move(path)), owner_(owner), file_(std::move(file)) {}

  const std::string& path() const { return path_; }
  Owner owner() const { return owner_; }
  // Looks at the path, or copies one more piece. True while there is more to copy. One thread only.
  Result<bool> keep_up();

  Status read(std::uint64_t offset, std::span<char> out) override {
    return file_.load()->read(offset, out);
  }
  bool read_cached(std::uint64_t offset, std::span<char> out) override {
    return file_.load()->read_cached(offset, out);
  }
  void prefetch(env::Range range) override { file_.load()->prefetch(range); }
  void evict(env::Range range) override { file_.load()->evict(range); }
  Result<std::uint64_t> size() override { return file_.load()->size(); }
  std::uint32_t sector_bytes() override { return file_.load()->sector_bytes(); }
  Result<std::string> identity() override { return file_.load()->identity(); }
  Result<std::optional<env::Range>> next_data(std::uint64_t offset) override {
    return file_.load()->next_data(offset);
  }
  void start_writeback() override { file_.load()->start_writeback(); }
  Status sync() override { return file_.load()->sync(); }

  Status write(std::uint64_t offset, ByteView data) override {
    return change([&](env::File& file) { return file.write(offset, data); });
  }
  Status write_scattered(std::span<const env::Write> writes) override {
    return change([&](env::File& file) { return file.write_scattered(writes); });
  }
  Status zero(env::Range range) override {
    return change([&](env::File& file) { return file.zero(range); });
  }
  Status allocate(env::Range range) override {
    return change([&](env::File& file) { return file.allocate(range); });
  }
  Status resize(std::uint64_t size) override {
    return change([&](env::File& file) { return file.resize(size); });
  }

 private:
  Status change(const auto& apply) {
    const std::scoped_lock lock(mutex_);
    Status status = apply(*file_.load());
    if (copy_ && (!status || !apply(*copy_))) copy_.reset();  // It begins again.
    return status;
  }
  Status begin_copy();
  Result<bool> copy_more();
  Status take_copy();

  env::Disk& disk_;
  const std::string path_;
  const Owner owner_;
  std::atomic<std::shared_ptr<env::File>> file_;
  std::mutex mutex_;  // For changes, and the rest.
  std::shared_ptr<env::File> copy_;
  std::uint64_t copied_ = 0;
};

}  // namespace tidemark::store
