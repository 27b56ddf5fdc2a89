#include "store/journal.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "base/check.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMaxBufferBytes = 128 * kKiB;  // Keeps one write short.
// Unasked syncs, so that a flush never finds much to wait for.
constexpr std::uint64_t kSyncAfterBytes = 1 * kMiB;
constexpr Nanos kSyncAfter = 100ms;
constexpr std::uint64_t kMaxUnsyncedBytes = 64 * kMiB;  // Beyond it there is no room.
constexpr std::ptrdiff_t kReleasedPerTurn = 4096;
constexpr Nanos kPinPollPeriod = 1ms;

class PinnedReader final : public JournalReader {
 public:
  PinnedReader(Ring ring, Journal::Pin pin, Boundary from, Boundary to)
      : ring_(std::move(ring)), pin_(std::move(pin)), from_(from), to_(to) {}

  Status for_each(const std::function<void(const Record&, ByteView)>& visit) override {
    const Result<Boundary> reached =
        ring_.scan(from_, to_.lsn, [&](const Record& record, const Header&, ByteView payload) {
          visit(record, payload);
          return true;
        });
    TRY(reached);
    if (*reached != to_) return ring_.damaged_at(reached->lsn);
    return {};
  }

 private:
  Ring ring_;
  Journal::Pin pin_;
  Boundary from_;
  Boundary to_;
};

}  // namespace

struct Journal::Pins {
  std::mutex mutex;
  std::multiset<Lsn> held;
};

Journal::Journal(env::Loop& loop, Host& host, Ring ring, RecoveredJournal found,
                 std::uint64_t incarnation)
    : host_(host),
      ring_(std::move(ring)),
      writer_{incarnation, found.head, found.head.lsn},
      tail_(found.tail),
      written_(found.head.lsn),
      records_(std::move(found.records)),
      pins_(std::make_shared<Pins>()),
      pin_poll_(loop.timer([this] { host_.wake(); })),
      lazy_sync_(loop.timer([this] { request_sync(); })),
      syncer_(loop.worker("journal-sync", env::Priority::kUrgent)) {
  syncer_->allow_shortcut();
}

bool Journal::has_room(std::uint64_t payload_bytes, std::uint64_t records) const {
  const std::uint64_t needed = payload_bytes + records * (sizeof(Header) + kRecordAlignment - 1);
  return needed <= ring_.capacity() - (head() - tail()) && head() - durable() < kMaxUnsyncedBytes;
}

const Record& Journal::append(RecordKind kind, const Extent& extent, ByteView payload) {
  CHECK(!truncating_to_);
  const Record& record =
      records_.emplace_back(encode_record(writer_, kind, extent, payload, buffer_));
  writer_.head = {record.end, record.hash};
  CHECK(head() - tail() <= ring_.capacity());
  if (buffer_.size() >= kMaxBufferBytes) write_out();
  host_.wake();
  return record;
}

void Journal::request_sync() {
  if (std::exchange(sync_wanted_, head()) < head()) host_.wake();
}

void Journal::flush() {
  // Nothing behind a damaged record can be recovered, so nothing more may be called written.
  if (const Status intact = ring_.check_intact(); !intact) host_.halt(intact.error());
  if (!buffer_.empty()) write_out();
  sync_if_due();
}

void Journal::write_out() {
  if (!host_.is_halted()) {
    encode_end_mark(writer_, buffer_);
    // Ending on a page boundary spares the kernel from first reading a page that left the cache.
    const std::uint64_t start = std::to_underlying(written_);
    buffer_.resize(round_up(start + buffer_.size(), kPageBytes) - start);
    if (const Status status = ring_.write(written_, buffer_)) {
      written_ = head();
    } else {
      host_.halt(status.error());
    }
  }
  buffer_.clear();
}

void Journal::sync_if_due() {
  if (is_syncing_ || written_ == durable() || host_.is_halted()) return;
  if (sync_wanted_ <= durable() && written_ - durable() < kSyncAfterBytes) {
    if (!lazy_sync_->is_set()) lazy_sync_->set(kSyncAfter);
    return;
  }
  is_syncing_ = true;
  syncer_->compute([this] { return ring_.sync(); },
                   [this, covered = written_](const Status& status) {
                     if (!status) host_.halt(status.error());
                     if (host_.is_halted()) return;
                     is_syncing_ = false;
                     writer_.durable = covered;
                     write_out();  // Even with no records: the end mark vouches for this sync.
                     sync_if_due();
                     host_.wake();
                   });
}

Journal::Records::const_iterator Journal::record_after(Lsn lsn) const {
  return std::ranges::upper_bound(records_, lsn, {}, &Record::end);
}

Boundary Journal::boundary_before(const Records::const_iterator& record) const {
  return record == records_.begin() ? tail_ : Boundary{record->begin, std::prev(record)->hash};
}

std::optional<Boundary> Journal::boundary_at(Lsn lsn) const {
  if (lsn == tail()) return tail_;
  const auto record = std::ranges::lower_bound(records_, lsn, {}, &Record::end);
  if (record == records_.end() || record->end != lsn) return std::nullopt;
  return Boundary{lsn, record->hash};
}

Lsn Journal::boundary_within(Lsn from, Lsn limit, std::uint64_t max_bytes) const {
  CHECK(tail() <= from && from <= limit && limit <= head());
  if (limit - from <= max_bytes) return limit;
  const Record& straddling = *record_after(from + max_bytes);
  return straddling.begin > from ? straddling.begin : straddling.end;
}

Journal::Pin Journal::pin(Lsn from) {
  const std::scoped_lock lock(pins_->mutex);
  const auto entry = pins_->held.insert(from);
  return {&*entry, [pins = pins_, entry](const void*) {
            const std::scoped_lock unpin_lock(pins->mutex);
            pins->held.erase(entry);
          }};
}

std::unique_ptr<JournalReader> Journal::reader(Lsn from, Lsn to) {
  const auto first = boundary_at(from);
  const auto last = boundary_at(to);
  CHECK(first && last && from <= to && to <= written_);
  if (!ring_.check_intact()) host_.wake();
  return std::make_unique<PinnedReader>(ring_, pin(from), *first, *last);
}

void Journal::release(Lsn lsn) {
  if (lsn <= tail()) return;
  {
    const std::scoped_lock lock(pins_->mutex);
    if (!pins_->held.empty() && *pins_->held.begin() < lsn) {
      lsn = *pins_->held.begin();
      if (!pin_poll_->is_set()) pin_poll_->set(kPinPollPeriod);
    }
  }
  const auto count = std::min(record_after(lsn) - records_.cbegin(), kReleasedPerTurn);
  if (count == 0) return;
  tail_ = {records_[count - 1].end, records_[count - 1].hash};
  records_.erase(records_.begin(), records_.begin() + count);
  host_.wake();
}

void Journal::finish_truncation(Boundary head, std::uint64_t incarnation) {
  CHECK(buffer_.empty() && !is_syncing_);
  records_.erase(record_after(head.lsn), records_.end());
  if (head.lsn < tail()) tail_ = head;
  writer_ = {incarnation, head, head.lsn};
  written_ = sync_wanted_ = head.lsn;
  truncating_to_.reset();
}

}  // namespace tidemark::store
