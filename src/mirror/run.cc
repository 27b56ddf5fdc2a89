#include "mirror/run.h"

#include <numeric>

#include "store/record_format.h"

namespace tidemark::mirror {
namespace {

using store::RecordKind;

bool fits(std::uint32_t kind, const Extent& extent, const ship::VolumeSizes& volumes) {
  if (kind == std::to_underlying(RecordKind::kNote)) return extent.length <= store::kMaxNoteBytes;
  const auto volume = volumes.find(extent.volume);
  if (volume == volumes.end() || extent.length == 0 || extent.offset > volume->second ||
      extent.length > volume->second - extent.offset) {
    return false;
  }
  return kind == std::to_underlying(RecordKind::kZero) ||
         (kind == std::to_underlying(RecordKind::kWrite) &&
          extent.length <= store::kMaxRecordPayload);
}

Status add_records(const proto::Run& run, Lsn from, const ship::VolumeSizes& volumes,
                   std::vector<Record>& records) {
  const int count = run.sizes_size();
  if (run.kinds_size() != count || run.volumes_size() != count || run.offsets_size() != count ||
      run.lengths_size() != count) {
    return fail("a neighbour's list of records is malformed");
  }
  ByteView data = run.data();
  Lsn begin{run.begin()};
  for (int i = 0; i < count; begin = begin + run.sizes(i++)) {
    const Extent extent{VolumeId{run.volumes(i)}, run.offsets(i), run.lengths(i)};
    const auto kind = static_cast<RecordKind>(run.kinds(i));
    const std::uint64_t bytes = kind == RecordKind::kZero ? 0 : extent.length;
    if (!fits(run.kinds(i), extent, volumes) || bytes > data.size() ||
        run.sizes(i) != sizeof(store::Header) + store::round_up(bytes, store::kRecordAlignment)) {
      return fail("a neighbour holds a record that does not fit the shard");
    }
    const ByteView payload = data.substr(0, bytes);
    data.remove_prefix(bytes);
    if (begin < from) continue;
    if (begin != (records.empty() ? from : records.back().end)) {
      return fail("a neighbour's records do not follow on");
    }
    records.push_back({begin, begin + run.sizes(i), kind, extent, Bytes(payload)});
  }
  return {};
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
    run.add_kinds(std::to_underlying(record.kind));
    run.add_volumes(std::to_underlying(record.extent.volume));
    run.add_offsets(record.extent.offset);
    run.add_lengths(record.extent.length);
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
