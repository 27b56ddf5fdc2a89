// A journal's bytes, addressed by lsn. The newest are in memory. In the file, byte N of the history
// lies at N modulo the ring's size, and the ring is followed by the two copies of its log.
// Any thread may use it, and its copies share everything.
#pragma once

#include <atomic>
#include <memory>

#include "env/disk.h"
#include "store/recent_bytes.h"
#include "store/record_format.h"

namespace tidemark::store {

inline constexpr std::uint64_t kPageBytes = env::kSectorBytes;

constexpr Lsn sector_of(Lsn lsn) { return Lsn{std::to_underlying(lsn) / kPageBytes * kPageBytes}; }

// Reserved blocks still need room if a copy shares them. Such a write gets the code EAGAIN: unlike
// a failed sync, it may be repeated.
Status as_repeatable(Status written);

class Ring {
 public:
  using Visitor = absl::FunctionRef<bool(const Record&, const Header&, ByteView)>;

  Ring(std::shared_ptr<env::File> file, std::string path, std::uint64_t size,
       std::uint64_t log_size);

  const std::string& path() const { return path_; }
  env::File& file() const { return *file_; }
  RecentBytes& recent() const { return *recent_; }
  // Whole sectors are written, so the head must stay clear of the tail's.
  std::uint64_t capacity() const { return size_ - 2 * kPageBytes; }
  std::uint64_t log_offset() const { return size_; }
  std::uint64_t log_size() const { return log_size_; }  // Of one copy.

  // Blocks only for what has left memory.
  Status read(Lsn at, std::span<char> out) const;
  bool read_cached(Lsn at, std::span<char> out) const { return recent_->read(at, out) == 0; }
  // Whole sectors, to the file.
  Status write(Lsn at, ByteView sectors) const;
  // Durably, with zeroes up to the end of the last sector.
  Status store(Lsn at, Bytes bytes) const;

  // decode_records() over [from, limit), a chunk at a time.
  Result<Boundary> scan(Boundary from, Lsn limit, Visitor visit) const;
  std::unexpected<Error> damaged_at(Lsn lsn) const;
  // Fails once damaged_at() has been called.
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
  std::uint64_t log_size_;
  std::shared_ptr<RecentBytes> recent_ = std::make_shared<RecentBytes>();
  std::shared_ptr<std::atomic<Lsn>> damage_ = std::make_shared<std::atomic<Lsn>>(kIntact);
};

}  // namespace tidemark::store
