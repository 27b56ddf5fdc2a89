// The journal file, addressed by lsn: byte N of the history lies at N modulo the file's size.
// Any thread may use it.
#pragma once

#include <atomic>
#include <memory>

#include "env/disk.h"
#include "store/record_format.h"

namespace tidemark::store {

inline constexpr std::uint64_t kPageBytes = 4 * kKiB;

class Ring {
 public:
  using Visitor = absl::FunctionRef<bool(const Record&, const Header&, ByteView)>;

  Ring(std::shared_ptr<env::File> file, std::string path, std::uint64_t size)
      : file_(std::move(file)), path_(std::move(path)), size_(size) {}

  const std::string& path() const { return path_; }
  // Leaves room for the end mark and the padding that follow the head.
  std::uint64_t capacity() const { return size_ - 2 * kPageBytes; }

  Status read(Lsn at, std::span<char> out) const;
  bool read_cached(Lsn at, std::span<char> out) const;
  Status write(Lsn at, ByteView data) const;
  Status sync() const { return file_->sync(); }

  // decode_records() over [from, limit), a chunk at a time.
  Result<Boundary> scan(Boundary from, Lsn limit, Visitor visit) const;
  std::unexpected<Error> damaged_at(Lsn lsn) const;
  // Fails once damaged_at() has been called, on this or on any copy of it.
  Status check_intact() const;

 private:
  static constexpr Lsn kIntact{~std::uint64_t{0}};

  std::uint64_t offset_of(Lsn lsn) const { return std::to_underlying(lsn) % size_; }
  std::uint64_t before_wrap(Lsn at, std::uint64_t length) const {
    return std::min(length, size_ - offset_of(at));
  }

  std::shared_ptr<env::File> file_;
  std::string path_;
  std::uint64_t size_;
  std::shared_ptr<std::atomic<Lsn>> damage_ = std::make_shared<std::atomic<Lsn>>(kIntact);
};

}  // namespace tidemark::store
