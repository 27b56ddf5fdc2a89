#include "mirror/run.h"

#include <numeric>

#include "ship/batch.h"
#include "store/record_format.h"
#include "wire/extents.h"

namespace tidemark::mirror {
namespace {

using store::RecordKind;

bool fits(RecordKind kind, const Extent& extent, const ship::VolumeSizes& volumes) {
  if (kind == RecordKind::kNote) return extent.length <= store::kMaxNoteBytes;
  return ship::is_writable(extent, volumes) &&
         (kind == RecordKind::kZero || extent.length <= store::kMaxRecordPayload);
}

Status add_records(const proto::Run& run, Lsn from, const ship::VolumeSizes& volumes,
                   std::vector<Record>& records) {
  const int count = wire::count_of(run.extents());
  if (run.sizes_size() != count || run.is_note_size() != count) {
    return fail("a neighbour's list of records is malformed");
  }
  ByteView data = run.data();
  Lsn end{run.begin()};
  int i = 0;
  return wire::for_each_extent(run.extents(), [&](const Extent& extent, bool is_zero) -> Status {
    const RecordKind kind = is_zero          ? RecordKind::kZero
                            : run.is_note(i) ? RecordKind::kNote
                                             : RecordKind::kWrite;
    const std::uint64_t size = run.sizes(i++);
    const std::uint64_t bytes = is_zero ? 0 : extent.length;
    if (!fits(kind, extent, volumes) || bytes > data.size() ||
        size != sizeof(store::Header) + store::round_up(bytes, store::kRecordAlignment)) {
      return fail("a neighbour holds a record that does not fit the shard");
    }
    const ByteView payload = data.substr(0, bytes);
    data.remove_prefix(bytes);
    const Lsn begin = std::exchange(end, end + size);
    if (begin < from) return {};
    if (begin != (records.empty() ? from : records.back().end)) {
      return fail("a neighbour's records do not follow on");
    }
    records.push_back({begin, end, kind, extent, Bytes(payload)});
    return {};
  });
}

}  // namespace

Result<proto::Run> read_run(store::Store& store, Lsn from) {
  const Lsn to = store.boundary_within(from, store.written(), store::kMaxRecordPayload);
  proto::Run run;
  run.set_begin(std::to_underlying(from));
  run.set_is_whole(to == store.head());
  run.mutable_data()->reserve(to - from);
  TRY(store.read_journal(from, to)->for_each([&](const store::Record& record, ByteView payload) {
    run.add_sizes(static_cast<std::uint32_t>(record.end - record.begin));
    run.add_is_note(record.kind == RecordKind::kNote);
    wire::add_extent(*run.mutable_extents(), record.extent, record.kind == RecordKind::kZero);
    run.mutable_data()->append(payload);
  }));
  return run;
}

Lsn end_of(const proto::Run& run) {
  return Lsn{std::accumulate(run.sizes().begin(), run.sizes().end(), run.begin())};
}

Result<std::vector<Record>> records_of(const proto::Tail& part, Lsn from,
                                       const ship::VolumeSizes& volumes) {
  std::vector<Record> records;
  for (const proto::Run& run : part.runs()) TRY(add_records(run, from, volumes, records));
  if (records.empty()) return fail("a neighbour sent none of the records that it was asked for");
  return records;
}

}  // namespace tidemark::mirror
