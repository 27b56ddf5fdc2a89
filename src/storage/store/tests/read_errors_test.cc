// What a volume's file or device may do other than give its bytes.
#include "store/blocks.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kSize = 8 * kMiB;

class ReadErrors : public testing::Test, public Rig {
 protected:
  void put(const std::string& path, ByteView content, bool syncs = true) {
    ASSERT_TRUE(disk.remove(path));
    const auto file = disk.open(path, env::OpenMode::kCreate).value();
    ASSERT_TRUE(file->write(0, content));
    ASSERT_TRUE(!syncs || (file->sync() && disk.sync_folder("/")));
  }
  void adopt(const std::string& log_path, const std::string& data_path) {
    options.volumes = {{"log", kSize, log_path}, {"data", kSize, data_path}};
  }
  // They have no checksums yet when this returns.
  void adopt_both() {
    put("/a", log);
    put("/b", data);
    adopt("/a", "/b");
    restart();
  }
  void adopt_devices() {
    machine.restart();
    put("/a", log);
    put("/b", data);
    for (const char* path : {"/a", "/b"}) disk.make_device(path);
    adopt("/a", "/b");
    restart();
  }
  void cut_short(const std::string& path, std::uint64_t size) {
    ASSERT_TRUE(disk.open(path, env::OpenMode::kExisting).value()->resize(size));
  }
  Result<Bytes> read_marking(const Extent& extent) {
    Result<Bytes> content = fail("no answer");
    wait_for([&](Callback<> done) {
      auto take = [&content, done = std::move(done)](Result<Bytes> bytes) mutable {
        content = std::move(bytes);
        done();
      };
      store->read(extent, std::move(take), OnBad::kMark);
    });
    return content;
  }

  const Bytes log = pattern(1, kSize);
  const Bytes data = pattern(2, kSize);
  const Extent last{kData, kSize - kBlockBytes, kBlockBytes};
};

// As when the store's folder is an old one, and its node is about to find that out.
TEST_F(ReadErrors, AnAdoptedFileKeepsWhatTheStoreKnowsNothingOfUntilThatTakesAWrite) {
  put("/a", log);
  put("/b", "");
  adopt("/a", "/b");
  restart();
  ASSERT_TRUE(disk.open("/b", env::OpenMode::kExisting).value()->write(0, data));
  restart();
  store->blocks().scrub_now();
  EXPECT_EQ(read(last), Bytes(kBlockBytes, '\0'));
  world.run_for(60s);
  EXPECT_TRUE(read_file("/b", 0, kSize) == data);

  write(kLog, 0, "mail");
  EXPECT_EQ(read(last), Bytes(kBlockBytes, '\0'));
  EXPECT_EQ(read_file("/b", last.offset, kBlockBytes), Bytes(kBlockBytes, '\0'));
}

TEST_F(ReadErrors, WhatIsCutFromAFileWithNoChecksumsYetIsNotZeroes) {
  adopt_both();
  cut_short("/b", kSize - 100);
  EXPECT_FALSE(read(last));
}

TEST_F(ReadErrors, IntentsThatNothingNeedsMayStayUnreadable) {
  restart();
  write(kData, 0, data.substr(0, kBlockBytes));
  store->set_apply_limit(sync());
  ASSERT_TRUE(wait_until([&] { return store->applied() == store->head(); }));
  disk.faults().read_errors_in = "intents-";
  disk.faults().unreadable_offset = 0;
  ASSERT_EQ(open_error(), "(it opened)");
  drain();
  EXPECT_TRUE(read({kData, 0, kBlockBytes}) == data.substr(0, kBlockBytes));
}

TEST_F(ReadErrors, ThoseOfAPartialWriteAreNotGivenUpUnasked) {
  restart();
  write(kData, 0, data.substr(0, kBlockBytes));
  drain();
  write(kData, 0, "new");
  store->set_apply_limit(sync());
  ASSERT_TRUE(wait_until([&] { return store->applied() == store->head(); }));
  disk.faults().read_errors_in = "intents-";
  disk.faults().unreadable_offset = 0;
  EXPECT_THAT(open_error(), HasSubstr("delete the file"));
  disk.faults() = {};
  restart();
  drain();
  EXPECT_TRUE(read({kData, 0, kBlockBytes}) == "new" + data.substr(3, kBlockBytes - 3));
}

TEST_F(ReadErrors, NorIsItAHole) {
  adopt_both();
  cut_short("/b", kMiB);
  std::vector<Extent> runs;
  wait_for([&](Callback<> done) {
    store->data_runs(last, 1, [&runs, done = std::move(done)](auto found) mutable {
      runs = found.value();
      done();
    });
  });
  EXPECT_EQ(runs, std::vector{last});
}

TEST_F(ReadErrors, AWriteThatMakesTheFileLongAgainHidesNothing) {
  adopt_both();
  cut_short("/b", kMiB);
  write(kData, last.offset, pattern(3, kBlockBytes));
  drain();
  restart();
  EXPECT_FALSE(read({kData, 7 * kMiB, kBlockBytes}));
  EXPECT_TRUE(read(last) == pattern(3, kBlockBytes));
}

TEST_F(ReadErrors, ADiskThatFailsEverywhereGivesNoMarks) {
  adopt_both();
  disk.faults().read_errors_in = "/b";
  disk.faults().unreadable_offset = last.offset;
  EXPECT_TRUE(find_mark(kData, last.offset, read_marking(last).value()));
  disk.faults().read_error_chance = 1;
  EXPECT_FALSE(read_marking(last));
}

TEST_F(ReadErrors, APartialWriteWaitsForADiskThatFailsEverywhere) {
  adopt_both();
  disk.faults().read_errors_in = "/b";
  disk.faults().read_error_chance = 1;
  write(kData, last.offset, "new");
  store->set_apply_limit(sync());
  world.run_for(10s);
  disk.faults() = {};
  drain();
  EXPECT_TRUE(read(last) == "new" + data.substr(last.offset + 3));
}

// leave-a-bad-block-under-its-own-mark
TEST_F(ReadErrors, ABlockThatIsReadableAgainHasOutlastedTheMarkThatAFirstCopyWroteOverIt) {
  adopt_both();
  world.run_for(60s);
  const Extent step{kData, kBlockBytes, 32 * kBlockBytes};
  disk.faults().read_errors_in = "/b";
  disk.faults().unreadable_offset = 5 * kBlockBytes;
  const Bytes content = read_marking(step).value();
  ASSERT_TRUE(find_mark(kData, step.offset, content));
  write(kData, step.offset, content);
  drain();
  disk.faults() = {};
  EXPECT_TRUE(read(step) == data.substr(step.offset, step.length));
  restart();
  EXPECT_TRUE(read(step) == data.substr(step.offset, step.length));
}

TEST_F(ReadErrors, AnUnreadableBlockWithNoChecksumYetOutlastsItsOwnMarkAndNoOther) {
  adopt_both();
  disk.faults().read_errors_in = "/b";
  disk.faults().unreadable_offset = last.offset;
  const Bytes mark = read_marking(last).value();
  EXPECT_NE(named_by_mark(kData, last.offset, mark), kSumOfZeroes) << "a first copy would wait";
  write(kData, last.offset, mark);
  drain();
  disk.faults() = {};
  EXPECT_TRUE(read(last) == data.substr(last.offset));
  world.run_for(60s);  // The scrub gives it a checksum.
  write(kData, last.offset, mark);
  drain();
  EXPECT_TRUE(read(last) == data.substr(last.offset));
  for (const Bytes& content : {Bytes("newer"), mark}) {
    write(kData, last.offset, content);
    drain();
  }
  EXPECT_FALSE(read(last)) << "as after a rollback";

  machine.restart();
  disk.wipe();
  adopt_both();
  write(kData, last.offset, mark);
  drain();
  EXPECT_FALSE(read(last));
}

TEST_F(ReadErrors, AFileThatWasCutShortStaysLostThoughTheStoreDiesOnceItHasItsLengthBack) {
  for (const bool is_running : {true, false}) {
    for (std::uint64_t operations = 0; operations < 60; ++operations) {
      machine.restart();
      disk.wipe();
      adopt_both();
      if (!is_running) machine.restart();
      cut_short("/b", kSize - 8 * kBlockBytes);
      disk.crash_after(operations, fake::Crash::kKill);
      is_running ? void(read(last)) : void(open());
      machine.restart();
      restart();
      ASSERT_FALSE(read(last)) << is_running << " " << operations;
    }
  }
}

TEST_F(ReadErrors, ADeadDeviceGivesNeitherZeroesNorMarksAndStopsTheStore) {
  for (const Nanos age : {0s, 60s}) {
    machine.kill();
    disk.wipe();
    adopt_devices();
    world.run_for(age);
    disk.kill_device("/b");
    EXPECT_FALSE(read_marking(last));
    world.run_for(10s);
    ASSERT_TRUE(failure);
    EXPECT_THAT(failure->message, HasSubstr("volume data has only 0 of its"));
  }
}

TEST_F(ReadErrors, OneUnreadableSlotOfTheSuperblockCostsNothing) {
  restart();
  for (const std::uint64_t offset : {0 * kKiB, 128 * kKiB, 256 * kKiB}) {
    ASSERT_TRUE(save_state(std::to_string(offset)));
    disk.faults().read_errors_in = "superblock";
    disk.faults().unreadable_offset = offset;
    ASSERT_TRUE(open());
    EXPECT_EQ(store->state(), std::to_string(offset));
  }
}

TEST_F(ReadErrors, ALackOfMemoryIsNoBadBlock) {
  adopt_both();
  disk.faults().read_errors_in = "/b";
  disk.faults().unreadable_offset = last.offset;
  disk.faults().read_error_code = ENOMEM;
  EXPECT_FALSE(read_marking(last));
  EXPECT_EQ(store->blocks().counts().found, 0);
}

TEST_F(ReadErrors, StagingGoesOnOnceThereAreDescriptorsAgain) {
  restart();
  disk.faults().descriptor_shortage_chance = 1;
  for (int count = 0; count < 6; ++count) {
    store->set_spill_limit(write(kData, 0, data.substr(0, 128 * kKiB)));
  }
  world.run_for(5s);
  disk.faults() = {};
  EXPECT_TRUE(wait_until([&] { return store->staged_bytes() != 0; }));
}

// Also in their first seconds, long before all their blocks have checksums.
class DevicesWithNoSerialNumber : public ReadErrors, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    const Bytes other = pattern(3, kLarge);
    put("/a", Bytes(kLarge, 'a'));
    put("/b", other);
    put("/blank", Bytes(kLarge, '\0'));
    for (const char* path : {"/a", "/b", "/blank"}) disk.make_device(path);
    open_as("/a", "/b");
    ASSERT_TRUE(open());
    if (GetParam() == 0) {
      ASSERT_NE(store->blocks().counts().unknown_bytes, 0);
    }
    world.run_for(GetParam() * 1s);
  }
  void open_as(const std::string& log_path, const std::string& data_path) {
    options.volumes = {{"log", kLarge, log_path}, {"data", kLarge, data_path}};
  }

  static constexpr std::uint64_t kLarge = 16 * kMiB;
};
INSTANTIATE_TEST_SUITE_P(AfterSeconds, DevicesWithNoSerialNumber, testing::Values(0, 60));

TEST_P(DevicesWithNoSerialNumber, AreRefusedOnceTheyAreSwapped) {
  open_as("/b", "/a");
  EXPECT_THAT(open_error(), HasSubstr("is not the file or device that volume log had"));
  open_as("/a", "/b");
  restart();
  EXPECT_EQ(read({kLog, kLarge - 3, 3}), "aaa");
}

TEST_P(DevicesWithNoSerialNumber, GiveNoZeroesFromABlankOne) {
  open_as("/blank", "/b");
  restart();
  EXPECT_FALSE(read({kLog, kLarge - 3, 3}));
}

TEST_P(DevicesWithNoSerialNumber, AreNotRefusedForWritesThatACrashMet) {
  options.volumes.push_back({"blank", kLarge, "/blank"});
  restart();
  world.run_for(GetParam() * 1s);
  const Lsn end = write(volume_id("blank"), 0, "first");
  store->set_apply_limit(sync());
  ASSERT_TRUE(wait_until([&] { return read_file("/blank", 0, 5) == "first"; }));
  ASSERT_LT(store->tail(), end);
  ASSERT_TRUE(open());
  EXPECT_EQ(read({volume_id("blank"), 0, 5}), "first");
}

TEST_F(ReadErrors, OtherContentInAFileWithNoChecksumsYetIsNotServed) {
  adopt_both();
  machine.kill();
  write_file("/b", 0, log);
  restart();
  EXPECT_FALSE(read(last));
  EXPECT_TRUE(read({kLog, last.offset, last.length}) == log.substr(last.offset));
}

TEST_F(ReadErrors, OneBlockOfTheSampleThatTurnsToZeroesCondemnsNoOther) {
  adopt_both();
  machine.kill();
  write_file("/b", 0, Bytes(kBlockBytes, '\0'));
  restart();
  EXPECT_FALSE(read({kData, 0, kBlockBytes}));
  EXPECT_TRUE(read(last) == data.substr(last.offset));
}

TEST_F(ReadErrors, WhatADeviceGainsDoesNotSpoilAShortLastBlock) {
  std::uint64_t size = 5000;
  put("/b", data.substr(0, size));
  options.volumes = {{"data", size, "/b"}};
  restart();
  for (const bool restarts : {true, false}) {
    write(kData, 0, data.substr(0, size));
    drain();
    write_file("/b", size, log.substr(0, 5000));
    options.volumes[0].size = size + 5000;
    if (restarts) {
      restart();
    } else {
      wait_for([&](Callback<> done) {
        store->set_volumes(options.volumes, [done = std::move(done)](const Status& set) mutable {
          EXPECT_TRUE(set);
          done();
        });
      });
    }
    store->append_zero({kData, size, 5000});
    drain();
    EXPECT_TRUE(read({kData, 0, size}) == data.substr(0, size)) << size;
    size += 5000;
  }
}

TEST_F(ReadErrors, ACopiedFolderIsSyncedBeforeItIsUsed) {
  restart();
  write(kData, 0, data.substr(0, 64 * kKiB));
  drain();
  put("/shard/other", "what another part keeps");
  machine.kill();
  for (const std::string& path : disk.files()) {
    put(path, read_file(path, 0, disk.peek(path)->size()), false);
  }
  restart();
  cut_power();
  restart();
  EXPECT_TRUE(read({kData, 0, 64 * kKiB}) == data.substr(0, 64 * kKiB));
  EXPECT_EQ(read_file("/shard/other", 0, 4), "what");
}

TEST_F(ReadErrors, SoIsACopiedVolumeOutsideIt) {
  adopt_both();
  ASSERT_TRUE(wait_until([&] { return store->blocks().counts().unknown_bytes == 0; }));
  world.run_for(10s);
  machine.kill();
  put("/b", data, false);
  restart();
  cut_power();
  restart();
  EXPECT_TRUE(read(last) == data.substr(last.offset));
}

}  // namespace
}  // namespace tidemark::store
