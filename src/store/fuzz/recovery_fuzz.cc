// Builds a journal and damages it, both as the input says. Recovery must refuse it, or else give
// a prefix of what was written.
#include "base/check.h"
#include "sim/disk.h"
#include "store/lineage.h"
#include "store/recovery.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  using namespace tidemark::store;
  constexpr std::uint64_t kRingBytes = 32 * kKiB;
  ByteView input(reinterpret_cast<const char*>(data), size);
  const auto take = [&](std::size_t count) {
    const ByteView taken = input.substr(0, count);
    input.remove_prefix(taken.size());
    return Bytes(taken);
  };
  const auto number_below = [&](std::uint64_t bound) {
    std::uint64_t number = 0;
    for (const char byte : take(2)) number = number << 8 | static_cast<std::uint8_t>(byte);
    return number % bound;
  };
  sim::Disk disk;
  const Ring ring(disk.open("/journal", env::OpenMode::kCreate).value(), "/journal", kRingBytes);

  const Lsn tail{number_below(kRingBytes) * kRecordAlignment};
  pb::Superblock superblock;
  superblock.mutable_checkpoint()->set_lsn(std::to_underlying(tail));
  CHECK(begin_incarnation(superblock, tail, 1));

  WriterState writer{newest_incarnation(superblock.lineage()), {tail, 0}, tail};
  std::vector<Record> written;
  Bytes bytes;
  for (auto count = number_below(16); count > 0; --count) {
    const auto kind = static_cast<RecordKind>(1 + number_below(3));
    const Bytes payload = kind == RecordKind::kZero ? "" : take(number_below(200));
    written.push_back(encode_record(writer, kind, {.length = payload.size()}, payload, bytes));
    writer.head = {written.back().end, written.back().hash};
    if (number_below(2) == 0) writer.durable = writer.head.lsn;
  }
  encode_end_mark(writer, bytes);
  CHECK(ring.write(tail, bytes));

  const bool is_damaged = !input.empty();
  while (!input.empty()) {
    const Lsn at = tail + number_below(bytes.size());
    CHECK(ring.write(at, take(number_below(200)) + '!'));
  }

  const Result<RecoveredJournal> found = recover_journal(ring, superblock);
  CHECK(is_damaged || (found && found->head == writer.head));
  if (!found) return 0;
  CHECK(found->records.size() <= written.size());
  for (std::size_t index = 0; index < found->records.size(); ++index) {
    CHECK(found->records[index].hash == written[index].hash);
  }
  return 0;
}
