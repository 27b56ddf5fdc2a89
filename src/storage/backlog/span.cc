#include "backlog/span.h"

#include <zstd.h>

#include <algorithm>
#include <ranges>

#include "backlog/extent_set.h"
#include "backlog/varint.h"
#include "base/check.h"
#include "base/unfilled.h"

namespace tidemark::backlog {
namespace {

constexpr int kZstdLevel = 1;
// What a record counts for beside its data, as in the journal. It bounds the records of a slice.
constexpr std::uint64_t kRecordOverheadBytes = 48;

}  // namespace

class Span::Reader final : public store::JournalReader {
 public:
  Reader(std::shared_ptr<const Span> span, std::span<const Write> writes)
      : span_(std::move(span)), writes_(writes) {}

  Status for_each(const std::function<void(const store::Record&, ByteView)>& visit) override {
    for (const Write& write : writes_) {
      const auto kind = write.is_zero ? store::RecordKind::kZero : store::RecordKind::kWrite;
      visit({.end = write.end, .kind = kind, .extent = write.extent, .checksum = write.checksum},
            span_->data_of(write));
    }
    return {};
  }

 private:
  std::shared_ptr<const Span> span_;
  std::span<const Write> writes_;
};

Result<Span> Span::fold(store::JournalReader& journal, Lsn begin, Lsn end) {
  Span span(begin, end);
  span.bytes_.reserve(end - begin);
  std::vector<Write> all;
  TRY(journal.for_each([&](const store::Record& record, ByteView payload) {
    if (record.kind == store::RecordKind::kNote || record.extent.length == 0) return;
    all.push_back({record.end, record.extent, record.kind == store::RecordKind::kZero,
                   span.bytes_.size(), record.checksum});
    span.bytes_ += payload;
  }));
  ExtentSet later;
  for (const Write& write : std::views::reverse(all)) {
    const std::uint64_t covered = later.bytes();
    later.add(write.extent);
    if (later.bytes() == covered) continue;
    span.writes_.push_back(write);
    span.data_bytes_ += write.data_bytes();
  }
  std::ranges::reverse(span.writes_);
  return span;
}

std::uint64_t Span::checksum() const {
  std::uint64_t folded = 0;
  for (const Write& write : writes_) {
    folded = store::fold_checksum(folded, write.extent, write.is_zero, write.checksum);
  }
  return folded;
}

Bytes Span::encode() const {
  Bytes plain;
  put_varint(plain, checksum());
  put_varint(plain, writes_.size());
  Lsn last = begin_;
  for (const Write& write : writes_) {
    put_varint(plain, write.end - std::exchange(last, write.end));
    put_varint(plain, std::to_underlying(write.extent.volume));
    put_varint(plain, write.extent.offset);
    put_varint(plain, 2 * write.extent.length + (write.is_zero ? 1 : 0));
  }
  plain.reserve(plain.size() + data_bytes_);
  for (const Write& write : writes_) plain += data_of(write);

  Bytes stored;
  resize_unfilled(stored, ZSTD_compressBound(plain.size()));
  const std::size_t size =
      ZSTD_compress(stored.data(), stored.size(), plain.data(), plain.size(), kZstdLevel);
  CHECK(ZSTD_isError(size) == 0);
  stored.resize(size);
  return stored;
}

Result<Span> Span::decode(ByteView stored, Lsn begin, Lsn end) {
  const auto size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  if (size > 2 * kMaxSpanBytes) return fail("a span is not a zstd frame of a known, sane size");
  Span span(begin, end);
  Bytes& plain = span.bytes_;
  resize_unfilled(plain, size);
  if (ZSTD_decompress(plain.data(), size, stored.data(), stored.size()) != size) {
    return fail("a span cannot be decompressed");
  }

  const char* at = plain.data();
  const char* const limit = at + plain.size();
  const std::uint64_t checksum = get_varint(at, limit);
  Lsn last = begin;
  for (std::uint64_t count = get_varint(at, limit); count > 0; --count) {
    const std::uint64_t step = get_varint(at, limit);
    const auto volume = static_cast<VolumeId>(get_varint(at, limit));
    const std::uint64_t offset = get_varint(at, limit);
    const std::uint64_t length = get_varint(at, limit);
    const Write write{last + step, {volume, offset, length / 2}, length % 2 == 1, span.data_bytes_};
    if (step == 0 || step > end - last || !write.extent.lies_within(kMaxOffset) ||
        write.data_bytes() > store::kMaxRecordPayload) {
      return fail("a span lists an impossible record");
    }
    last = write.end;
    span.data_bytes_ += write.data_bytes();
    span.writes_.push_back(write);
  }
  if (span.data_bytes_ != static_cast<std::uint64_t>(limit - at)) {
    return fail("a span's data is not the size of its records");
  }
  for (Write& write : span.writes_) {
    write.at += at - plain.data();
    write.checksum = store::checksum_of(span.data_of(write));
  }
  if (span.checksum() != checksum) return fail("a span's records do not match their checksums");
  return span;
}

Span::Slice Span::slice(std::shared_ptr<const Span> span, Lsn from, std::uint64_t max_bytes) {
  const auto& writes = span->writes_;
  const auto first = std::ranges::upper_bound(writes, from, {}, &Write::end);
  Slice slice;
  auto next = first;
  for (std::uint64_t cost = 0; next != writes.end(); ++next) {
    cost += next->data_bytes() + kRecordOverheadBytes;
    if (cost > max_bytes && next != first) break;
    slice.data_bytes += next->data_bytes();
  }
  slice.end = next == writes.end() ? span->end_ : std::prev(next)->end;
  slice.records = std::make_unique<Reader>(std::move(span), std::span(first, next));
  return slice;
}

}  // namespace tidemark::backlog
