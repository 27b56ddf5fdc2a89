#include "fake/disk.h"

#include <gmock/gmock.h>

#include <cerrno>
#include <set>

#include "base/check.h"

namespace tidemark::fake {
namespace {

using testing::ElementsAre;

std::shared_ptr<env::File> create(Disk& disk, const std::string& path, ByteView data = "") {
  auto file = disk.open(path, env::OpenMode::kCreate).value();
  CHECK(file->write(0, data) && file->sync() && disk.sync_folder("/"));
  return file;
}

Bytes content(Disk& disk, const std::string& path) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  if (!file) return "missing";
  Bytes bytes((*file)->size().value(), '?');
  CHECK((*file)->read(0, bytes));
  return bytes;
}

// Every result that `scenario` gives over many seeds.
std::set<Bytes> outcomes(auto scenario) {
  std::set<Bytes> seen;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Disk disk(seed);
    seen.insert(scenario(disk));
  }
  return seen;
}

TEST(SimDisk, AgreesWithAPlainStringAndKeepsExactlyWhatWasSynced) {
  Random random(7);
  Disk disk;
  disk.faults().keep_chance = 0;
  auto file = create(disk, "/f");
  Bytes model;
  Bytes synced;
  for (int step = 0; step < 5000; ++step) {
    const env::Range range{random.below(40'000), 1 + random.below(10'000)};
    const std::size_t grown = std::max(model.size(), range.offset + range.length);
    const std::uint64_t choice = random.below(8);
    if (choice < 3) {
      const Bytes data(range.length, static_cast<char>(random.next()));
      ASSERT_TRUE(file->write(range.offset, data));
      model.resize(grown);
      model.replace(range.offset, range.length, data);
    } else if (choice == 3) {
      ASSERT_TRUE(file->zero(range));
      const std::size_t size = model.size();
      model.resize(grown);
      model.replace(range.offset, range.length, range.length, '\0').resize(size);
    } else if (choice == 4) {
      ASSERT_TRUE(file->resize(range.offset));
      model.resize(range.offset);
    } else if (choice == 5) {
      ASSERT_TRUE(file->allocate(range));
      model.resize(grown);
    } else if (choice == 6) {
      ASSERT_TRUE(file->sync());
      synced = model;
    } else {
      disk.power_cut();
      file = disk.open("/f", env::OpenMode::kExisting).value();
      model = synced;
    }
    ASSERT_TRUE(content(disk, "/f") == model) << "step " << step;
    ASSERT_LT(disk.bytes_used(), model.size() + 4096);
  }
}

TEST(SimDisk, BlockSetAgreesWithAPlainSet) {
  Random random(3);
  BlockSet blocks;
  std::set<std::uint64_t> model;
  for (int step = 0; step < 5000; ++step) {
    const std::uint64_t first = random.below(100);
    const std::uint64_t end = first + random.below(12);
    const bool adds = random.chance(0.5);
    adds ? blocks.add(first, end) : blocks.remove(first, end);
    for (std::uint64_t block = first; block < end; ++block) {
      adds ? void(model.insert(block)) : void(model.erase(block));
    }
    ASSERT_EQ(blocks.size(), model.size());
    ASSERT_EQ(blocks.count_missing(0, 200), 200 - model.size());
  }
}

TEST(SimDisk, APowerCutTearsBetweenSectorsAndMayKeepAnyVersion) {
  EXPECT_THAT(outcomes([](Disk& disk) {
                const auto file = create(disk, "/f", Bytes(1024, 'a'));
                CHECK(file->write(0, Bytes(1024, 'b')) && file->write(0, Bytes(512, 'c')));
                disk.kill();
                CHECK(content(disk, "/f")[0] == 'c');
                disk.power_cut();
                const Bytes left = content(disk, "/f");
                CHECK(left == Bytes(512, left[0]) + Bytes(512, left[512]));
                return Bytes{left[0], left[512]};
              }),
              ElementsAre("aa", "ab", "ba", "bb", "ca", "cb"));
}

TEST(SimDisk, ARenameIsWholeAndDurableOnlyAfterItsFolderIsSynced) {
  for (const bool syncs : {false, true}) {
    const auto seen = outcomes([&](Disk& disk) {
      create(disk, "/f", "old");
      const auto next = disk.open("/next", env::OpenMode::kCreate).value();
      CHECK(next->write(0, "new") && next->sync() && disk.rename("/next", "/f"));
      if (syncs) CHECK(disk.sync_folder("/"));
      disk.power_cut();
      return content(disk, "/f");
    });
    EXPECT_EQ(seen, (syncs ? std::set<Bytes>{"new"} : std::set<Bytes>{"new", "old"}));
  }
}

TEST(SimDisk, ARemovalMayBeUndoneButNotTheFolderMadeAfterIt) {
  EXPECT_THAT(outcomes([](Disk& disk) {
                create(disk, "/f", "kept");
                CHECK(disk.make_folders("/d/old") && disk.remove("/d") && disk.remove("/f"));
                CHECK(disk.make_folders("/d/new"));
                disk.power_cut();
                return disk.list("/d").value().at(0) + " " + content(disk, "/f");
              }),
              ElementsAre("new kept", "new missing"));
}

TEST(SimDisk, AFailedSyncMayLoseDataThatStillReadsBack) {
  EXPECT_THAT(outcomes([](Disk& disk) {
                const auto file = create(disk, "/f", "a");
                disk.faults().sync_error_chance = 1;
                CHECK(file->write(0, "b") && !file->sync());
                disk.faults().sync_error_chance = 0;
                CHECK(file->sync());
                const Bytes before = content(disk, "/f");
                disk.power_cut();
                return before + content(disk, "/f");
              }),
              ElementsAre("aa", "ba", "bb"));
}

TEST(SimDisk, ReservedBlocksStayWritableWhenItIsFull) {
  Disk disk;
  disk.faults().capacity = 64 * kKiB;
  const auto file = create(disk, "/f");
  ASSERT_TRUE(file->allocate({0, 64 * kKiB}));
  EXPECT_EQ(disk.free_bytes("/").value(), 0);
  EXPECT_TRUE(file->write(100, Bytes(60 * kKiB, 'x')));
  EXPECT_EQ(file->write(64 * kKiB, "x").error().code, ENOSPC);
  ASSERT_TRUE(file->zero({0, 8 * kKiB}));
  EXPECT_EQ(disk.free_bytes("/").value(), 8 * kKiB);
}

TEST(SimDisk, HugeFilesAreSparse) {
  Disk disk;
  const auto file = create(disk, "/f");
  ASSERT_TRUE(file->write(16 * kTiB - 1, "x"));
  EXPECT_EQ(file->write(16 * kTiB, "x").error().code, EFBIG);
  EXPECT_EQ(disk.bytes_used(), 4096);
  EXPECT_EQ(file->next_data(0).value()->offset, 16 * kTiB - 4096);
  EXPECT_FALSE(file->next_data(16 * kTiB).value());
}

TEST(SimDisk, ASnapshotIsUntouchedByLaterWritesAndDamage) {
  Disk disk;
  const auto file = create(disk, "/f", "old");
  const Disk::Snapshot snapshot = disk.snapshot();
  EXPECT_EQ(disk.flip_random_bit(), "/f");
  EXPECT_NE(content(disk, "/f"), "old");
  ASSERT_TRUE(file->write(0, "new"));
  disk.wipe();
  EXPECT_EQ(disk.open("/f", env::OpenMode::kExisting).error().code, ENOENT);
  disk.restore(snapshot);
  EXPECT_FALSE(file->write(0, "new"));
  EXPECT_EQ(content(disk, "/f"), "old");
}

TEST(SimDisk, NothingHasEffectAfterACrash) {
  Disk disk;
  const auto file = create(disk, "/f");
  disk.crash_after(1, Crash::kKill);
  EXPECT_TRUE(file->write(0, "a"));
  EXPECT_FALSE(file->write(1, "b"));
  EXPECT_FALSE(disk.remove("/f"));
  disk.kill();
  EXPECT_EQ(content(disk, "/f"), "a");
}

}  // namespace
}  // namespace tidemark::fake
