// Damage to the last sync, after a power cut took the end mark that vouched for it.
#include "store/record_format.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kJournal = "/shard/journal";

class LastSync : public StoreTest {
 protected:
  void sync_and_cut_power() {
    end = sync();
    cut_power();
    intact = disk.snapshot();
  }
  void start_again() {
    machine.kill();
    disk.restore(intact);
  }
  void damage(std::uint64_t position, std::uint64_t bits) {
    for (unsigned bit = 0; bit < 64; ++bit) {
      if ((bits >> bit & 1) != 0) disk.flip_bit(kJournal, (position + bit / 8) % kMiB, bit % 8);
    }
  }
  void expect_kept(const Bytes& data) {
    restart();
    cut_power();  // The repair must be durable.
    restart();
    ASSERT_EQ(store->head(), end);
    ASSERT_TRUE(read({kLog, 0, data.size()}) == data);
  }

  Lsn end{};
  sim::Disk::Snapshot intact;
};

TEST_F(LastSync, SurvivesDamageToAnyByteOfAnyKindOfRecord) {
  store->append_write(kLog, 0, "twenty-one bytes long");
  store->append_zero({kLog, 6, 1});
  store->append_note("note");
  store->append_write(kLog, 0, "T");
  sync_and_cut_power();
  for (std::uint64_t at = 0; at < end - Lsn{}; ++at) {
    for (const std::uint64_t bits : {1U << at % 8, 0x80U, 0xffU}) {
      SCOPED_TRACE(fmt::format("byte {}, bits {:x}", at, bits));
      start_again();
      damage(at, bits);
      ASSERT_NO_FATAL_FAILURE(expect_kept(Bytes("Twenty\0one bytes long", 21)));
    }
  }
}

TEST_F(LastSync, SurvivesABadWordInEachOfTheLargestRecordsAcrossTheRingsEnd) {
  for (int record = 0; record < 3; ++record) write(kData, 0, pattern(1, kMaxRecordPayload));
  drain();
  const Bytes data = Bytes(kMaxRecordPayload, '\xff') + pattern(2, kMaxRecordPayload);
  const Lsn first = store->head();
  const Lsn second = store->append_write(kLog, 0, data.substr(0, kMaxRecordPayload));
  store->append_write(kLog, kMaxRecordPayload, data.substr(kMaxRecordPayload));
  sync_and_cut_power();
  sim::Random random(1);
  for (const std::uint64_t at : {0UL, 4UL, 1000UL, 131072UL, kMaxRecordPayload - 4}) {
    start_again();
    for (const Lsn record : {first, second}) {
      damage(record - Lsn{} + sizeof(Header) + at, random.next() >> 32);
    }
    ASSERT_NO_FATAL_FAILURE(expect_kept(data)) << at;
  }
}

TEST_F(LastSync, TearThatTookOneBitIsNoCauseToRefuse) {
  const Bytes data = Bytes(512 - sizeof(Header), 'x') + '\1';
  write(kLog, 0, data);
  sync_and_cut_power();
  write_file(kJournal, 512, Bytes(512, '\0'));
  expect_kept(data);
}

TEST_F(LastSync, TearAtAnyByteEndsTheJournalOrLeavesTheRecordWhole) {
  const Bytes data = pattern(1, 200);
  write(kLog, 0, data);
  sync_and_cut_power();
  for (std::uint64_t at = 0; at < end - Lsn{}; ++at) {
    start_again();
    write_file(kJournal, at, Bytes(512, '\0'));
    restart();
    const bool is_whole = at + 4 >= end - Lsn{};
    EXPECT_EQ(store->head(), is_whole ? end : Lsn{}) << at;
    EXPECT_TRUE(read({kLog, 0, 200}) == (is_whole ? data : Bytes(200, '\0'))) << at;
  }
}

}  // namespace
}  // namespace tidemark::store
