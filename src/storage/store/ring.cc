#include "store/ring.h"

#include <cerrno>

#include "base/unfilled.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kScanChunkBytes = 2 * kMiB;  // Several of the largest record.

}  // namespace

Status as_repeatable(Status written) {
  if (!written && written.error().code == ENOSPC) written.error().code = EAGAIN;
  return written;
}

Ring::Ring(std::shared_ptr<env::File> file, std::string path, std::uint64_t size,
           std::uint64_t log_size)
    : file_(std::move(file)), path_(std::move(path)), size_(size), log_size_(log_size) {
  recent_->restart(Lsn{UINT64_MAX});
}

Status Ring::read(Lsn at, std::span<char> out) const {
  out = out.first(recent_->read(at, out));
  const std::uint64_t first = before_wrap(at, out.size());
  if (first > 0) TRY(file_->read(offset_of(at), out.first(first)));
  return first == out.size() ? Status{} : file_->read(0, out.subspan(first));
}

Status Ring::write(Lsn at, ByteView sectors) const {
  const std::uint64_t first = before_wrap(at, sectors.size());
  if (first > 0) TRY(file_->write(offset_of(at), sectors.substr(0, first)));
  return first == sectors.size() ? Status{} : file_->write(0, sectors.substr(first));
}

Status Ring::store(Lsn at, Bytes bytes) const {
  bytes.resize(round_up(bytes.size(), kPageBytes));
  TRY(write(at, bytes));
  return file_->sync();
}

Result<Boundary> Ring::scan(Boundary from, Lsn limit, Visitor visit) const {
  Bytes chunk;
  while (from.lsn < limit) {
    resize_unfilled(chunk, std::min(limit - from.lsn, kScanChunkBytes));
    TRY(read(from.lsn, chunk));
    const Boundary reached = decode_records(chunk, from, visit);
    if (reached == from) break;
    from = reached;
  }
  return from;
}

Status Ring::check_intact() const {
  const Lsn damage = *damage_;
  return damage == kIntact ? Status{} : damaged_at(damage);
}

std::unexpected<Error> Ring::damaged_at(Lsn lsn) const {
  *damage_ = lsn;
  return fail(
      "journal {} is damaged at position {} (file offset {}); this copy of the shard must be "
      "rebuilt from another",
      path_, std::to_underlying(lsn), offset_of(lsn));
}

}  // namespace tidemark::store
