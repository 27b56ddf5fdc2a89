#include "store/displaced.h"
#include "store/scraps.pb.h"
#include "store/superblock.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using testing::UnorderedElementsAre;
using ScrapsOfFormatTwo = StoreTest;

TEST_F(ScrapsOfFormatTwo, AreSetAsideWhileTheirCellIsAMark) {
  write(kLog, 0, bad_mark({kLog, 0, kBlockBytes}) + pattern(1, kBlockBytes));
  drain();
  machine.kill();
  machine.restart();
  SuperblockFile file(disk.open("/shard/superblock", env::OpenMode::kExisting).value(), "it");
  pb::Superblock superblock = file.load().value();
  pb::Scraps scraps;
  for (const std::uint64_t offset : {kMarkCellBytes, kBlockBytes}) {
    pb::Scrap& scrap = *scraps.add_scraps();
    scrap.set_offset(offset);
    scrap.set_bytes("mail.........box");
    scrap.set_written(0b1110'0000'0000'1111);
  }
  ASSERT_EQ(superblock.volumes(0).name(), "log");
  ASSERT_TRUE(superblock.mutable_volumes(0)->mutable_checksums()->MergeFromString(
      scraps.SerializeAsString()));
  ASSERT_TRUE(file.write(superblock.SerializeAsString()));

  const std::string folder = disputed_folder("/shard");
  for (int starts = 0; starts < 2; ++starts) {
    restart();
    ASSERT_THAT(disk.list(folder).value_or(std::vector<std::string>()),
                UnorderedElementsAre("log.16.written", "log.29.written"));
    EXPECT_EQ(read_file(folder + "/log.16.written", 0, 4), "mail");
    EXPECT_EQ(read_file(folder + "/log.29.written", 0, 3), "box");
    ASSERT_TRUE(disk.remove(folder + "/log.16.written"));
    write(kLog, kBlockBytes, pattern(2 + starts, kBlockBytes));
    drain();
  }
}

}  // namespace
}  // namespace tidemark::store
