#include "store/ring.h"

#include "base/unfilled.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kScanChunkBytes = 2 * kMiB;  // Several of the largest record.

}  // namespace

Status Ring::read(Lsn at, std::span<char> out) const {
  const std::uint64_t first = before_wrap(at, out.size());
  TRY(file_->read(offset_of(at), out.first(first)));
  return first == out.size() ? Status{} : file_->read(0, out.subspan(first));
}

bool Ring::read_cached(Lsn at, std::span<char> out) const {
  const std::uint64_t first = before_wrap(at, out.size());
  return file_->read_cached(offset_of(at), out.first(first)) &&
         (first == out.size() || file_->read_cached(0, out.subspan(first)));
}

Status Ring::write(Lsn at, ByteView data) const {
  const std::uint64_t first = before_wrap(at, data.size());
  TRY(file_->write(offset_of(at), data.substr(0, first)));
  return first == data.size() ? Status{} : file_->write(0, data.substr(first));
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
