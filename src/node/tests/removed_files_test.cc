// The files of a removed shard have every write that it answered, unless the operator says so.
#include "node/tests/copies_rig.h"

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

TEST_F(RemovedFiles, StayStaleOnTheOperatorsWord) {
  group.machine("east-0").kill();
  ASSERT_OK(group.reload({.may_remove = true, .leaves_stale_files = true}));
  EXPECT_THAT(group.said, HasSubstr("shard other on east-0 without its last writes"));
}

}  // namespace
}  // namespace tidemark::node
