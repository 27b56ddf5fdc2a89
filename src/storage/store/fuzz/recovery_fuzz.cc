// Builds a journal and damages it, both as the input says. Recovery must refuse it, or else give
// all that was written. It must not refuse if no more than one sector of the log is bad.
#include <set>

#include "base/check.h"
#include "fake/world.h"
#include "store/lineage.h"
#include "store/recovery.h"
#include "store/syncer.h"

namespace {

class SoundHost final : public tidemark::store::Host {
  void wake() override {}
  void note_delay(const tidemark::Error& /*cause*/) override {}
  void halt(tidemark::Error /*error*/) override { CHECK(false); }
  bool is_halted() const override { return false; }
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  using namespace tidemark::store;
  constexpr std::uint64_t kRingBytes = 64 * kKiB;
  constexpr std::uint64_t kLogBytes = 48 * kKiB;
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
  fake::World world(1);
  fake::Machine& machine = world.add_machine("host", "east");
  fake::Disk& disk = machine.disk();
  const auto file = disk.open("/journal", env::OpenMode::kCreate).value();
  const Ring ring(file, "/journal", kRingBytes, kLogBytes);

  SyncMark sync_mark = SyncMark::open(disk, "/witness").value();
  const Lsn tail{number_below(kRingBytes) * kRecordAlignment};
  pb::Superblock superblock;
  superblock.set_log_size(kLogBytes);
  superblock.set_has_two_logs(true);
  superblock.mutable_checkpoint()->set_lsn(std::to_underlying(tail));
  CHECK(begin_incarnation(superblock, tail, 1));

  ring.recent().restart(tail);
  SoundHost host;
  Syncer syncer(machine.env(), host, ring, sync_mark, superblock.log_key(), tail, tail);
  Boundary head{tail, 0};
  std::vector<Record> written;
  for (auto count = number_below(16); count > 0; --count) {
    const auto kind = static_cast<RecordKind>(1 + number_below(3));
    const Bytes payload(kind == RecordKind::kZero ? 0 : number_below(3000), 'x');
    written.push_back(encode_record(newest_incarnation(superblock.lineage()), head, kind,
                                    {.length = payload.size()}, payload,
                                    [&](ByteView bytes) { ring.recent().append(bytes); }));
    head = {written.back().end, written.back().hash};
    if (number_below(2) == 0) syncer.sync(head.lsn);
    world.run_for(number_below(200) * 1us);
  }
  syncer.sync(head.lsn);
  world.run_for(1s);
  CHECK(syncer.durable() == head.lsn);

  std::set<std::uint64_t> bad_sectors;
  while (!input.empty()) {
    const std::uint64_t sector = number_below((kRingBytes + kLogCopies * kLogBytes) / kSectorBytes);
    const std::uint64_t at = sector * kSectorBytes + number_below(kSectorBytes - 200);
    CHECK(file->write(at, take(number_below(200)) + '!'));
    bad_sectors.insert(sector);
  }

  const auto found =
      recover_journal(Ring(file, "/journal", kRingBytes, kLogBytes), sync_mark, superblock);
  if (bad_sectors.empty() ||
      (bad_sectors.size() == 1 && *bad_sectors.begin() >= kRingBytes / kSectorBytes)) {
    CHECK(found && found->head == head);
  }
  if (!found) return 0;
  CHECK(found->records.size() == written.size());
  for (std::size_t index = 0; index < found->records.size(); ++index) {
    CHECK(found->records[index].hash == written[index].hash);
  }
  return 0;
}
