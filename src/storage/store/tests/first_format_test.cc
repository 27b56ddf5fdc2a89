// Journals as 0.1.0 left them. tests/upgrade/test_upgrade.py opens whole groups that it stored.
#include <xxhash.h>

#include "store/lineage.h"
#include "store/ring.h"
#include "store/superblock.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

const std::string kJournal = "/shard/journal";

class FirstFormat : public StoreTest {
 protected:
  void SetUp() override {
    restart();
    head = {Lsn{}, store->id()};
    machine.restart();
    const std::string path = "/shard/superblock";
    SuperblockFile slots(disk.open(path, env::OpenMode::kExisting).value(), path);
    pb::Superblock superblock = slots.load().value();
    incarnation = newest_incarnation(superblock.lineage());
    superblock.clear_log_size();
    superblock.clear_log_key();
    for (pb::Volume& volume : *superblock.mutable_volumes()) volume.clear_checksums();
    ASSERT_TRUE(slots.write(superblock.SerializeAsString()));
    ASSERT_TRUE(disk.open(kJournal, env::OpenMode::kExisting).value()->resize(kMiB));
  }

  // Each is synced before the next. Kind 4 is an end mark.
  Position put(std::uint8_t kind, std::uint64_t offset, const Bytes& payload) {
    Header header{offset, payload.size(), kind, std::to_underlying(kLog), 0, 0x1234};
    std::array<std::uint64_t, 5> words{std::to_underlying(head.lsn)};
    std::memcpy(&words[1], &header, 32);
    header.seal = XXH3_64bits_withSeed(words.data(), sizeof words, incarnation);
    header.hash = XXH3_64bits(payload.data(), payload.size());
    header.hash = XXH3_64bits_withSeed(&header, sizeof header, head.hash);
    write_file(kJournal, head.lsn - Lsn{}, Bytes(header.bytes()) + payload);
    if (kind != 4) head = {head.lsn + record_size(payload.size()), header.hash};
    return {incarnation, head.lsn, head.hash};
  }

  Boundary head;
  std::uint64_t incarnation = 0;
};

TEST_F(FirstFormat, OpensWholeThroughAPowerCutAtAnyStep) {
  const Position first = put(1, 0, "old mail");
  const Position second = put(1, 8, pattern(1, 9001));
  put(4, 0, "");
  const fake::Disk::Snapshot old = disk.snapshot();
  for (std::uint64_t operations = 0, opened = 0; opened == 0; ++operations) {
    machine.kill();
    disk.restore(old);
    machine.restart();
    disk.crash_after(operations, fake::Crash::kPowerCut);
    opened = open() ? 1 : 0;
    disk.disarm();
    restart();
    write(kLog, 0, "new");
    sync();
    cut_power();
    restart();
    ASSERT_TRUE(read({kLog, 0, 9009}) == "new mail" + pattern(1, 9001)) << operations;
    ASSERT_EQ(store->position(first.lsn), first);
    ASSERT_TRUE(store->has_in_history(second));
  }
}

TEST_F(FirstFormat, ABlankFileIsLostUnlessTheWholeFolderWasCopied) {
  const auto replace = [&](const std::string& path) {
    CHECK(disk.remove(path) && disk.open(path, env::OpenMode::kCreate).value()->resize(8 * kMiB));
  };
  replace("/shard/volumes/data");
  const fake::Disk::Snapshot one_replaced = disk.snapshot();
  restart();
  EXPECT_FALSE(read({kData, 0, 4}));
  machine.restart();
  disk.restore(one_replaced);
  replace("/shard/volumes/log");
  restart();
  EXPECT_EQ(read({kData, 0, 4}), Bytes(4, '\0'));
}

TEST_F(FirstFormat, EndsAtATornRecordButRefusesADamagedOne) {
  const Position first = put(1, 0, "kept");
  put(1, 0, "last");
  disk.flip_bit(kJournal, first.lsn - Lsn{} + sizeof(Header));
  const fake::Disk::Snapshot torn = disk.snapshot();
  put(4, 0, "");
  EXPECT_THAT(open_error(), testing::HasSubstr("is damaged at position"));
  machine.kill();
  disk.restore(torn);
  restart();
  EXPECT_EQ(store->head(), first.lsn);
}

}  // namespace
}  // namespace tidemark::store
