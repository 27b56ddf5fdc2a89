#include "mirror/run.h"

#include <algorithm>

#include "base/rules.h"
#include "ship/batch.h"
#include "ship/voucher.h"
#include "store/record_format.h"
#include "wire/extents.h"

namespace tidemark::mirror {
namespace {

using store::RecordKind;

constexpr std::uint64_t kVouchedBytes = 2 * kMiB;  // A sound neighbour is less far behind.

bool fits(const store::Record& record, const ship::VolumeSizes& volumes) {
  if (record.kind == RecordKind::kNote) return record.extent.length <= store::kMaxNoteBytes;
  return ship::is_writable(record.extent, volumes) &&
         (record.kind == RecordKind::kZero || record.extent.length <= store::kMaxRecordPayload);
}

store::Boundary begin_of(const proto::Run& run) { return {Lsn{run.begin()}, run.hash()}; }

Status for_each_record(const proto::Run& run, store::Boundary from,
                       absl::FunctionRef<Status(const store::Record&, ByteView)> visit) {
  Status visited;
  const store::Boundary reached =
      store::decode_records(ByteView(run.data()).substr(from.lsn - Lsn{run.begin()}), from,
                            [&](const store::Record& record, const auto&, ByteView payload) {
                              visited = visit(record, payload);
                              return visited.has_value();
                            });
  TRY(visited);
  if (reached.lsn == end_of(run)) return {};
  return fail("the record at position {} does not match its checksum",
              std::to_underlying(reached.lsn));
}

Status vouch_from(store::Boundary from, proto::Run& run, const store::Store& store,
                  const Bytes& secret,
                  absl::FunctionRef<void(const store::Record&, std::uint64_t)> note) {
  const std::uint64_t last = store.position(end_of(run)).incarnation;
  std::uint64_t writer = store.position(from.lsn).incarnation;
  ship::Notary notary(secret, writer);
  return for_each_record(run, from, [&](const store::Record& record, ByteView payload) {
    const std::uint64_t before = writer;
    if (writer != last) writer = store.position(record.end).incarnation;
    if (writer != before) notary = ship::Notary(secret, writer);
    const std::uint64_t voucher =
        notary.voucher(record.begin, record.kind, record.extent, payload, before);
    run.add_vouchers(voucher);
    note(record, voucher);
    return Status{};
  });
}

}  // namespace

Result<proto::Run> RunReader::read(Lsn from) {
  const Lsn to = store_.boundary_within(from, store_.head(), store::kMaxRecordPayload);
  std::optional<Bytes> records = store_.recent_records(from, to);
  if (!records) return fail("it fell behind what the journal keeps in memory");
  proto::Run run;
  run.set_begin(std::to_underlying(from));
  run.set_hash(store_.position(from).hash);
  run.set_is_whole(to == store_.head());
  run.set_data(std::move(*records));

  if (from > newest_end_) newest_.clear();
  if (newest_.empty()) newest_end_ = from;
  if (!newest_.empty() && from < newest_.front().begin) {
    TRY(vouch_for(run, store_, secret_));
    return run;
  }
  for (auto known = std::ranges::lower_bound(newest_, from, {}, &Vouched::begin);
       known != newest_.end() && known->begin < to; ++known) {
    run.add_vouchers(known->voucher);
  }
  if (to <= newest_end_) return run;
  TRY(vouch_from({newest_end_, store_.position(newest_end_).hash}, run, store_, secret_,
                 [this](const store::Record& record, std::uint64_t voucher) {
                   newest_.push_back({record.begin, voucher});
                   newest_end_ = record.end;
                 }));
  while (newest_end_ - newest_.front().begin > kVouchedBytes) newest_.pop_front();
  return run;
}

Status vouch_for(proto::Run& run, const store::Store& store, const Bytes& secret) {
  return vouch_from(begin_of(run), run, store, secret, [](const store::Record&, std::uint64_t) {});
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

Status check_run(const proto::Run& run) {
  if (!rule_holds("check-each-run")) return {};
  return for_each_record(run, begin_of(run),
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
    TRY(for_each_record(run, begin_of(run), take));
  }
  if (records.empty()) return fail("a neighbour sent none of the records that it was asked for");
  return records;
}

}  // namespace tidemark::mirror
