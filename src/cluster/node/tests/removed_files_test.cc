// The files of a removed shard have every write that it answered, unless the operator says so.
#include "node/tests/copies_rig.h"
#include "notes/etcd_note.h"

namespace tidemark::node {
namespace {

using testing::HasSubstr;

class RemovedFiles : public CopiesRig {
 protected:
  void SetUp() override {
    group.file.source_copies = 1;
    group.file.shards["other"] = {.name = "other",
                                  .home = group.file.shards.at("s0").home,
                                  .volumes = {{"box", kSize, "box"}}};
    start_all();
    for (const char* node : {"west-0", "west-1"}) group.machine(node).kill();
    ASSERT_OK(write("east", "box", mail));
    with_it = group.file;
    group.file.shards.erase("other");
  }
  bool has_the_write() { return file_on("east-0", "/data/shards/other/volumes/box") == mail; }

  config::Config with_it;
};

using RemovedVolume = CopiesRig;

TEST_F(RemovedVolume, HasEveryAnsweredWriteInItsFileWhenTheReloadEnds) {
  constexpr std::uint64_t kPage = 4 * kKiB;
  constexpr std::uint64_t kPages = 100;
  group.file.shards.at("s0").volumes.push_back({"box", 2 * kPages * kPage, "box"});
  start_all();
  group.machine("east-0").timing().volume_write = 100ms;
  {
    const auto box = group.open("east", "box").value();
    for (std::uint64_t page = kPages; page-- > 0;) {
      ASSERT_OK(group.desk().await<Status>(
          [&](const auto& done) { box->write(2 * page * kPage, Bytes(kPage, 'm'), true, done); }));
    }
  }
  group.file.shards.at("s0").volumes.pop_back();
  ASSERT_OK(group.reload({.may_remove = true}));
  Bytes synced(2 * kPages * kPage, '\0');
  group.machine("east-0").disk().peek("/data/shards/s0/volumes/box")->read_synced(0, synced);
  EXPECT_EQ(std::ranges::count(synced, 'm'), kPages * kPage);
}

TEST_F(RemovedFiles, AreBroughtUpToDateByAStop) {
  group.stop("east-0");
  Bytes synced = blank;
  group.machine("east-0").disk().peek("/data/shards/other/volumes/box")->read_synced(0, synced);
  EXPECT_TRUE(synced == mail);
  ASSERT_OK(group.reload({.may_remove = true}));
  EXPECT_TRUE(has_the_write());
}

TEST_F(RemovedFiles, NeedAnotherStartAfterACrash) {
  group.machine("east-0").kill();
  ASSERT_FALSE(has_the_write());
  ASSERT_THAT(error_of(group.reload({.may_remove = true})), HasSubstr("only in its journal"));
  std::swap(group.file, with_it);
  group.start("east-0");
  run_for(7s);
  group.stop("east-0");
  std::swap(group.file, with_it);
  ASSERT_OK(group.reload({.may_remove = true}));
  EXPECT_TRUE(has_the_write());
}

TEST_F(RemovedFiles, AreNotTakenForCurrentAfterACrashThatEtcdMissed) {
  std::swap(group.file, with_it);
  for (const char* node : {"west-0", "west-1"}) group.start(node);
  run_for(15s);
  group.world.etcd("east").faults().unreachable_from.insert("east-0");
  run_for(10s);
  const auto box = group.open("east", "box").value();
  ASSERT_OK(
      group.desk().await<Status>([&](const auto& done) { box->write(0, later, true, done); }));
  group.machine("east-0").kill();
  ASSERT_TRUE(has_the_write());  // And not the later one.
  std::swap(group.file, with_it);
  EXPECT_THAT(error_of(group.reload({.may_remove = true})), HasSubstr("only in its journal"));
}

TEST_F(RemovedFiles, AreNotTakenForCurrentOnTheNoteOfAnEarlierRelease) {
  group.stop("east-0");
  fake::Etcd& etcd = group.world.etcd("east");
  const std::string key = notes::note_key_of("other");
  auto note = wire::unpack<mirror::proto::StoredNote>(etcd.get(key).value).value();
  note.clear_node();
  note.clear_host();
  etcd.put(key, note.SerializeAsString());
  EXPECT_THAT(error_of(group.reload({.may_remove = true})), HasSubstr("only in its journal"));
}

TEST_F(RemovedFiles, AreNotTakenForCurrentAfterEtcdWasEmptied) {
  group.machine("east-0").kill();
  group.world.etcd("east").wipe();
  EXPECT_FALSE(group.reload({.may_remove = true}));
  run_for(30s);
  EXPECT_THAT(error_of(group.reload({.may_remove = true})), HasSubstr("only in its journal"));
  EXPECT_OK(group.reload({.may_remove = true, .leaves_stale_files = true}));
}

TEST_F(RemovedFiles, AreNotTakenForCurrentOnAnEarlierStopThatABackupShows) {
  group.stop("east-0");
  const auto stopped = group.world.etcd("east").snapshot();
  std::swap(group.file, with_it);
  group.start("east-0");
  run_for(7s);
  ASSERT_OK(write("east", "box", later));
  group.machine("east-0").kill();
  group.world.etcd("east").roll_back(stopped);
  std::swap(group.file, with_it);
  for (const Nanos wait : {0s, 30s}) {
    run_for(wait);
    EXPECT_THAT(error_of(group.reload({.may_remove = true})), HasSubstr("only in its journal"));
  }
}

TEST_F(RemovedFiles, StayStaleOnTheOperatorsWord) {
  group.machine("east-0").kill();
  ASSERT_OK(group.reload({.may_remove = true, .leaves_stale_files = true}));
  EXPECT_THAT(group.said, HasSubstr("shard other on east-0 without its last writes"));
}

}  // namespace
}  // namespace tidemark::node
