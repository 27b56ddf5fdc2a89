#include "store/journal.h"

#include <algorithm>
#include <mutex>
#include <set>

#include "base/check.h"
#include "store/lineage.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kRecentBytes = 32 * kMiB;       // At most, besides what is unsynced.
constexpr std::uint64_t kMaxUnsyncedBytes = 64 * kMiB;  // Beyond it there is no room.
// Each takes about 110 bytes of memory. A larger journal may have more, of the least bulk.
constexpr std::uint64_t kMostRecords = 512 * kKiB;
constexpr std::uint64_t kLeastBulk = 512;
constexpr std::ptrdiff_t kReleasedPerTurn = 4096;
constexpr std::ptrdiff_t kGallop = 8;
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

  Status read(Lsn at, std::span<char> out) override { return ring_.read(at, out); }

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

Journal::Journal(env::Env env, Host& host, Ring ring, SyncMark sync_mark, RecoveredJournal found,
                 const pb::Superblock& superblock)
    : env_(env),
      host_(host),
      ring_(std::move(ring)),
      sync_mark_(std::move(sync_mark)),
      tail_(found.tail),
      records_(std::move(found.records)),
      pins_(std::make_shared<Pins>()),
      pin_poll_(env.loop.timer([this] { host_.wake(); })) {
  begin(found.head, superblock);
}

void Journal::begin(Boundary head, const pb::Superblock& superblock) {
  incarnation_ = newest_incarnation(superblock.lineage());
  head_ = head;
  prepared_.clear();
  warm_from_ = head.lsn;
  ring_.recent().restart(head.lsn);
  syncer_.emplace(env_, host_, ring_, sync_mark_, superblock.log_key(), tail(), head.lsn);
}

std::uint64_t Journal::least_bulk() const {
  return std::min(ring_.capacity() / kMostRecords, kLeastBulk);
}

std::uint64_t Journal::bulk(Lsn from, Lsn to) const {
  if (to <= from) return 0;
  // The search is needless unless some are tiny.
  if (records_.size() * least_bulk() <= to - from) return to - from;
  const auto records = static_cast<std::uint64_t>(record_after(to) - record_after(from));
  return std::max(to - from, records * least_bulk());
}

std::uint64_t Journal::room_after(Lsn lsn) const {
  return ring_.capacity() - std::min(bulk(lsn, head()), ring_.capacity());
}

bool Journal::has_room(std::uint64_t payload_bytes, std::uint64_t records) const {
  const std::uint64_t needed = payload_bytes + records * (sizeof(Header) + kRecordAlignment - 1);
  return needed <= ring_.capacity() - (head() - tail()) &&
         (records_.size() + records) * least_bulk() <= ring_.capacity() &&
         head() - durable() < kMaxUnsyncedBytes;
}

const Record& Journal::append(RecordKind kind, const Extent& extent, Payload payload) {
  drop_prepared();
  prepare(kind, extent, payload);
  append_prepared();
  return records_.back();
}

void Journal::prepare(RecordKind kind, const Extent& extent, Payload payload) {
  const Boundary at =
      prepared_.empty() ? head_ : Boundary{prepared_.back().end, prepared_.back().hash};
  prepared_.push_back(encode_record(incarnation_, at, kind, extent, payload,
                                    [this](ByteView bytes) { ring_.recent().append(bytes); }));
}

void Journal::append_prepared() {
  CHECK(!truncating_to_ && !prepared_.empty());
  for (const Record& record : prepared_) records_.push_back(record);
  prepared_.clear();
  head_ = {records_.back().end, records_.back().hash};
  CHECK(head() - tail() <= ring_.capacity());
}

void Journal::drop_prepared() {
  if (!prepared_.empty()) ring_.recent().forget_after(head());
  prepared_.clear();
}

void Journal::flush() {
  // Nothing behind a damaged record can be recovered, so nothing more may be called durable.
  if (const Status intact = ring_.check_intact(); !intact) host_.halt(intact.error());
  if (!host_.is_halted()) syncer_->sync(head());
}

void Journal::cool(Lsn lsn, Lsn pinned) {
  const Lsn oldest{std::max(std::to_underlying(durable()), kRecentBytes) - kRecentBytes};
  warm_from_ =
      std::max(warm_from_, std::min({syncer_->in_ring(), pinned, std::max({oldest, tail(), lsn})}));
  ring_.recent().forget_before(warm_from_);
}

bool Journal::settle() { return durable() == head() && syncer_->settle(); }

// Most questions are about the newest records, and a search of all would miss the cache at each
// step.
Journal::Records::const_iterator Journal::record_after(Lsn lsn) const {
  auto last = records_.end();
  for (std::ptrdiff_t step = 1; step <= last - records_.begin(); step *= kGallop) {
    const auto first = last - step;
    if (first->begin <= lsn) return std::ranges::upper_bound(first, last, lsn, {}, &Record::end);
    last = first;
  }
  return std::ranges::upper_bound(records_.begin(), last, lsn, {}, &Record::end);
}

Boundary Journal::boundary_before(const Records::const_iterator& record) const {
  return record == records_.begin() ? tail_ : Boundary{record->begin, std::prev(record)->hash};
}

std::optional<Boundary> Journal::boundary_at(Lsn lsn) const {
  if (lsn == tail()) return tail_;
  if (lsn == head()) return head_;
  const auto record = record_after(lsn);
  if (record == records_.end() || record->begin != lsn) return std::nullopt;
  return boundary_before(record);
}

Lsn Journal::boundary_within(Lsn from, Lsn limit, std::uint64_t max_bytes) const {
  CHECK(tail() <= from && from <= limit && limit <= head());
  if (records_.size() * least_bulk() > max_bytes) {
    const auto first = record_after(from);
    const auto most =
        static_cast<std::ptrdiff_t>(std::max<std::uint64_t>(max_bytes / least_bulk(), 1));
    if (records_.end() - first > most) limit = std::min(limit, first[most].begin);
  }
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
  CHECK(first && last && from <= to && to <= head());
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

void Journal::finish_truncation(Boundary head, const pb::Superblock& superblock) {
  records_.erase(record_after(head.lsn), records_.end());
  if (head.lsn < tail()) tail_ = head;
  begin(head, superblock);
  truncating_to_.reset();
  syncer_->begin_log_later(tail());
}

}  // namespace tidemark::store
