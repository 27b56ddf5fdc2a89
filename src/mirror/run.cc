#include "mirror/run.h"

#include <deque>

#include "base/rules.h"
#include "ship/batch.h"
#include "ship/voucher.h"
#include "store/record_format.h"
#include "wire/extents.h"

namespace tidemark::mirror {
namespace {

using store::RecordKind;

bool fits(const store::Record& record, const ship::VolumeSizes& volumes) {
  if (record.kind == RecordKind::kNote) return record.extent.length <= store::kMaxNoteBytes;
  return ship::is_writable(record.extent, volumes) &&
         (record.kind == RecordKind::kZero || record.extent.length <= store::kMaxRecordPayload);
}

Status for_each_record(const proto::Run& run,
                       absl::FunctionRef<Status(const store::Record&, ByteView)> visit) {
  Status visited;
  const store::Boundary reached =
      store::decode_records(run.data(), {Lsn{run.begin()}, run.hash()},
                            [&](const store::Record& record, const auto&, ByteView payload) {
                              visited = visit(record, payload);
                              return visited.has_value();
                            });
  TRY(visited);
  if (reached.lsn == end_of(run)) return {};
  return fail("the record at position {} does not match its checksum",
              std::to_underlying(reached.lsn));
}

}  // namespace

Result<proto::Run> read_run(const store::Store& store, Lsn from, const Bytes& secret) {
  const Lsn to = store.boundary_within(from, store.head(), store::kMaxRecordPayload);
  std::optional<Bytes> records = store.recent_records(from, to);
  if (!records) return fail("it fell behind what the journal keeps in memory");
  proto::Run run;
  run.set_begin(std::to_underlying(from));
  run.set_hash(store.position(from).hash);
  run.set_is_whole(to == store.head());
  run.set_data(std::move(*records));
  TRY(vouch_for(run, store, secret));
  return run;
}

Status vouch_for(proto::Run& run, const store::Store& store, const Bytes& secret) {
  const std::uint64_t last = store.position(end_of(run)).incarnation;
  std::uint64_t writer = store.position(Lsn{run.begin()}).incarnation;
  ship::Notary notary(secret, writer);
  return for_each_record(run, [&](const store::Record& record, ByteView payload) {
    const std::uint64_t before = writer;
    if (writer != last) writer = store.position(record.end).incarnation;
    if (writer != before) notary = ship::Notary(secret, writer);
    run.add_vouchers(notary.voucher(record.begin, record.kind, record.extent, payload, before));
    return Status{};
  });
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
  return for_each_record(run, [](const store::Record&, ByteView) { return Status{}; });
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
    TRY(for_each_record(run, take));
  }
  if (records.empty()) return fail("a neighbour sent none of the records that it was asked for");
  return records;
}

}  // namespace tidemark::mirror
