#include "mirror/run.h"

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <deque>

#include "base/rules.h"
#include "mirror/lane_format.h"
#include "ship/batch.h"
#include "ship/voucher.h"
#include "store/record_format.h"
#include "wire/extents.h"

namespace tidemark::mirror {
namespace {

using store::RecordKind;

constexpr std::uint64_t kVouchedBytes = 2 * kMiB;       // A sound neighbour is less far behind.
constexpr std::uint64_t kBytesPerWriteEnd = 64 * kKiB;  // Of smaller writes, not every end is kept.

bool fits(const store::Record& record, const ship::VolumeSizes& volumes) {
  if (record.kind == RecordKind::kNote) return record.extent.length <= store::kMaxNoteBytes;
  return ship::is_writable(record.extent, volumes) &&
         (record.kind == RecordKind::kZero || record.extent.length <= store::kMaxRecordPayload);
}

Status for_each_record(const Run& run, store::Boundary from,
                       absl::FunctionRef<Status(const store::Record&, ByteView)> visit) {
  Status visited;
  const store::Boundary reached =
      store::decode_records(run.records.substr(from.lsn - run.begin), from,
                            [&](const store::Record& record, const auto&, ByteView payload) {
                              visited = visit(record, payload);
                              return visited.has_value();
                            });
  TRY(visited);
  if (reached.lsn == run.end()) return {};
  return fail("the record at position {} does not match its checksum",
              std::to_underlying(reached.lsn));
}

// Keeps a notary for as long as the records are of one incarnation.
class Witness {
 public:
  Witness(const store::Store& store, Bytes secret) : store_(store), secret_(std::move(secret)) {}

  // For the records of `run` from `from` on. `last` wrote the last of them.
  Status vouch(const Run& run, const store::Position& from, std::uint64_t last,
               absl::FunctionRef<void(const store::Record&, std::uint64_t)> note) {
    std::uint64_t writer = from.incarnation;
    const auto visit = [&](const store::Record& record, ByteView payload) {
      const std::uint64_t before = writer;
      if (writer != last) writer = store_.position(record.end).incarnation;
      if (std::exchange(incarnation_, writer) != writer) notary_.emplace(secret_, writer);
      note(record, notary_->voucher(record.begin, record.kind, record.extent, payload, before));
      return Status{};
    };
    return for_each_record(run, {from.lsn, from.hash}, visit);
  }

 private:
  const store::Store& store_;
  Bytes secret_;
  std::optional<std::uint64_t> incarnation_;
  std::optional<ship::Notary> notary_;
};

}  // namespace

Run view_of(const proto::Run& run) {
  const ByteView vouchers(reinterpret_cast<const char*>(run.vouchers().data()),
                          sizeof(std::uint64_t) * run.vouchers_size());
  return {Lsn{run.begin()}, run.hash(), run.is_whole(), run.data(), vouchers};
}

proto::Run copy_of(const Run& run) {
  proto::Run copy;
  copy.set_begin(std::to_underlying(run.begin));
  copy.set_hash(run.hash);
  copy.set_is_whole(run.is_whole);
  copy.set_data(run.records.data(), run.records.size());
  for (std::size_t at = 0; at < run.vouchers.size(); at += sizeof(std::uint64_t)) {
    copy.add_vouchers(from_bytes<std::uint64_t>(run.vouchers.substr(at)));
  }
  return copy;
}

class RunReader::State {
 public:
  State(const store::Store& store, Bytes secret)
      : store_(store), witness_(store, std::move(secret)) {}

  void note_write() {
    const Lsn head = store_.head();
    while (!write_ends_.empty() && write_ends_.front() <= store_.tail()) write_ends_.pop_front();
    if (write_ends_.size() >= 2 && head - write_ends_.rbegin()[1] <= kBytesPerWriteEnd) {
      write_ends_.pop_back();
    }
    write_ends_.push_back(head);
  }

  End end_of_run_from(Lsn from) const {
    const Lsn to = store_.boundary_within(from, store_.head(), store::kMaxRecordPayload);
    if (to == store_.head()) return {to, true};
    const auto later = std::ranges::upper_bound(write_ends_, to);
    if (later == write_ends_.begin() || *std::prev(later) <= from) return {to, false};
    return {*std::prev(later), true};
  }

  Result<Run> read(Lsn from) {
    const auto [to, is_whole] = end_of_run_from(from);
    std::optional<Bytes> records = store_.recent_records(from, to);
    if (!records) return fail("it fell behind what the journal keeps in memory");
    records_ = std::move(*records);
    const bool follows_on = !newest_.empty() && from == newest_end_.lsn;
    const store::Position begin = follows_on ? newest_end_ : store_.position(from);
    Run run{from, begin.hash, is_whole, records_};
    vouchers_.clear();
    TRY(vouch(run, begin));
    run.vouchers = vouchers_;
    return run;
  }

 private:
  struct Vouched {
    Lsn begin{};
    std::uint64_t voucher = 0;
  };

  Status vouch(const Run& run, const store::Position& begin) {
    if (run.begin > newest_end_.lsn) newest_.clear();
    if (newest_.empty()) newest_end_ = begin;
    if (!newest_.empty() && run.begin < newest_.front().begin) {
      return witness_.vouch(run, begin, store_.position(run.end()).incarnation,
                            [this](const auto&, std::uint64_t one) { vouchers_ += bytes_of(one); });
    }
    if (run.begin < newest_end_.lsn) {
      for (auto known = std::ranges::lower_bound(newest_, run.begin, {}, &Vouched::begin);
           known != newest_.end() && known->begin < run.end(); ++known) {
        vouchers_ += bytes_of(known->voucher);
      }
    }
    if (run.end() <= newest_end_.lsn) return {};
    const store::Position end = store_.position(run.end());
    const Status vouched = witness_.vouch(run, newest_end_, end.incarnation,
                                          [this](const store::Record& record, std::uint64_t one) {
                                            if (newest_.full())
                                              newest_.set_capacity(2 * newest_.size() + 1);
                                            newest_.push_back({record.begin, one});
                                            vouchers_ += bytes_of(one);
                                          });
    newest_end_ = end;
    if (!vouched) newest_.clear();
    while (!newest_.empty() && end.lsn - newest_.front().begin > kVouchedBytes) newest_.pop_front();
    return vouched;
  }

  const store::Store& store_;
  Witness witness_;
  std::deque<Lsn> write_ends_;              // In the journal.
  boost::circular_buffer<Vouched> newest_;  // Consecutive records,
  store::Position newest_end_;              // which end here.
  Bytes records_;                           // These two are the last run.
  Bytes vouchers_;
};

RunReader::RunReader(const store::Store& store, Bytes secret)
    : state_(std::make_unique<State>(store, std::move(secret))) {}

RunReader::~RunReader() = default;

void RunReader::note_write() { state_->note_write(); }

RunReader::End RunReader::end_of_run_from(Lsn from) const { return state_->end_of_run_from(from); }

Result<Run> RunReader::read(Lsn from) { return state_->read(from); }

Status vouch_for(proto::Run& run, const store::Store& store, const Bytes& secret) {
  const Lsn begin{run.begin()};
  return Witness(store, secret)
      .vouch(view_of(run), {store.position(begin).incarnation, begin, run.hash()},
             store.position(end_of(run)).incarnation,
             [&](const store::Record&, std::uint64_t voucher) { run.add_vouchers(voucher); });
}

Result<proto::Run> read_run(store::JournalReader& reader, Lsn from) {
  proto::Run run;
  run.set_begin(std::to_underlying(from));
  store::Boundary at{from};
  TRY(reader.for_each([&](const store::Record& read, ByteView payload) {
    const store::Record record =
        store::encode_record(0, at, read.kind, read.extent, {payload, read.checksum},
                             [&](ByteView part) { *run.mutable_data() += part; });
    at = {record.end, record.hash};
  }));
  return run;
}

Result<proto::Run> join_runs(const proto::Tail& part, Lsn from) {
  Lsn whole_until = from;
  for (const proto::Run& run : part.runs()) {
    if (run.is_whole()) whole_until = std::max(whole_until, end_of(run));
  }
  proto::Run joined;
  joined.set_begin(std::to_underlying(from));
  joined.set_is_whole(whole_until > from);
  store::Boundary at{from};
  for (const proto::Run& run : part.runs()) {
    if (joined.is_whole() && at.lsn == whole_until) break;
    auto voucher = run.vouchers().begin();
    const auto take = [&](const store::Record& read, ByteView payload) -> Status {
      if (voucher == run.vouchers().end()) return fail("the other neighbour lacks a voucher");
      const std::uint64_t mark = *voucher++;
      if (read.end <= from) return {};
      if (read.begin != at.lsn) return fail("it fell behind what the other neighbour keeps");
      const store::Record record =
          store::encode_record(0, at, read.kind, read.extent, {payload, read.checksum},
                               [&](ByteView bytes) { *joined.mutable_data() += bytes; });
      at = {record.end, record.hash};
      joined.add_vouchers(mark);
      return {};
    };
    TRY(for_each_record(view_of(run), {Lsn{run.begin()}, run.hash()}, take));
  }
  if (at.lsn == from) return fail("the other neighbour lacks the records to copy");
  return joined;
}

Status check_run(const Run& run) {
  if (!rule_holds("check-each-run")) return {};
  return for_each_record(run, {run.begin, run.hash},
                         [](const store::Record&, ByteView) { return Status{}; });
}

Status upgrade_run(proto::Run& run) {
  if (run.old_is_note_size() != wire::count_of(run.old_extents())) {
    return fail("its list of records is malformed");
  }
  ByteView payloads = run.data();
  Bytes records;
  store::Boundary at{Lsn{run.begin()}, run.hash()};
  auto is_note = run.old_is_note().begin();
  TRY(wire::for_each_extent(run.old_extents(), [&](const Extent& extent, bool is_zero) -> Status {
    const RecordKind kind = *is_note++ ? RecordKind::kNote
                            : is_zero  ? RecordKind::kZero
                                       : RecordKind::kWrite;
    const std::uint64_t bytes = kind == RecordKind::kZero ? 0 : extent.length;
    if (bytes > payloads.size()) return fail("it lacks the data of a record");
    const store::Record record = store::encode_record(
        0, at, kind, extent, payloads.substr(0, bytes), [&](ByteView part) { records += part; });
    payloads.remove_prefix(bytes);
    at = {record.end, record.hash};
    return {};
  }));
  run.clear_old_extents();
  run.clear_old_is_note();
  run.set_data(std::move(records));
  return {};
}

Result<std::vector<Record>> records_of(const proto::Tail& part, Lsn from,
                                       const ship::VolumeSizes& volumes) {
  std::vector<Record> records;
  std::deque<std::uint64_t> vouchers;
  const auto take = [&](const store::Record& record, ByteView payload) -> Status {
    const std::uint64_t voucher = vouchers.empty() ? 0 : vouchers.front();
    if (!vouchers.empty()) vouchers.pop_front();
    if (!fits(record, volumes))
      return fail("a neighbour holds a record that does not fit the shard");
    if (record.begin < from) return {};
    if (record.begin != (records.empty() ? from : records.back().end)) {
      return fail("a neighbour's records do not follow on");
    }
    records.push_back({record.begin, record.end, record.kind, record.extent, Bytes(payload),
                       record.checksum, voucher});
    return {};
  };
  for (const proto::Run& run : part.runs()) {
    vouchers.assign(run.vouchers().begin(), run.vouchers().end());
    TRY(for_each_record(view_of(run), {Lsn{run.begin()}, run.hash()}, take));
  }
  if (records.empty()) return fail("a neighbour sent none of the records that it was asked for");
  return records;
}

}  // namespace tidemark::mirror
