// Writes to a part of a block that cannot be read for a long while.
#include "env/whole_file.h"
#include "store/blocks.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

class UnreadableBlock : public testing::Test, public Rig {
 protected:
  void make_unreadable(const std::string& path) {
    disk.faults().read_errors_in = path;
    disk.faults().unreadable_offset = block.offset;
  }
  void adopt_unreadable(const Bytes& content) {
    wanted = content.substr(block.offset, kBlockBytes);
    ASSERT_TRUE(env::replace_file(disk, "/adopted", content));
    options.volumes[0].path = "/adopted";
    make_unreadable("/adopted");
    restart();
  }
  void write_part(std::uint64_t at) {
    constexpr std::uint64_t kLength = 512;
    const Lsn end = write(kLog, block.offset + at, Bytes(kLength, 'n'));
    wanted.replace(at, kLength, kLength, 'n');
    store->set_apply_limit(sync());
    ASSERT_TRUE(wait_until([&] { return store->applied() == end; }));
  }
  // As a mender does, with no other copy.
  Bytes filled_in() {
    Bytes content;
    wait_for([&](Callback<> done) {
      auto take = [&content, done = std::move(done)](Result<Bytes> bytes) mutable {
        content = bytes.value();
        done();
      };
      store->read(block, std::move(take), OnBad::kMark);
    });
    wait_for([&](Callback<> done) {
      auto take = [&, done = std::move(done)](Result<std::vector<Bytes>> found) mutable {
        fill_in_mark(kLog, block.offset, content, found.value().front());
        done();
      };
      store->blocks().find(block, {named_by_mark(kLog, block.offset, content)}, std::move(take));
    });
    return content;
  }
  std::size_t unplaced_files() {
    return std::ranges::count_if(disk.files(),
                                 [](const std::string& path) { return path.contains("unplaced"); });
  }

  const Extent block{kLog, 1001 * kBlockBytes, kBlockBytes};
  Bytes wanted = pattern(1, kBlockBytes);
};

TEST_F(UnreadableBlock, OutlastsWritesToPartsOfItAndPowerCuts) {
  restart();
  write(kLog, block.offset, wanted);
  drain();
  for (const std::uint64_t at : {512, 1024, 3072}) {
    make_unreadable("volumes/log");
    write_part(at);
    if (at == 1024) drain();
    cut_power();
    disk.faults() = {};
    restart();
    drain();
    EXPECT_TRUE(filled_in() == wanted) << at;
  }
  EXPECT_EQ(unplaced_files(), 1);
  write(kLog, block.offset, wanted);
  drain();
  EXPECT_TRUE(read(block) == wanted);
  EXPECT_EQ(unplaced_files(), 0);
}

TEST_F(UnreadableBlock, OutlastsItsOwnMarkWithAWriteInIt) {
  restart();
  write(kLog, block.offset, wanted);
  drain();
  make_unreadable("volumes/log");
  write(kLog, block.offset, bad_mark(block, block_sum(wanted)));
  write_part(512);
  disk.faults() = {};
  EXPECT_TRUE(filled_in() == wanted);
}

TEST_F(UnreadableBlock, OutlastsAWriteBeforeItHasAChecksum) {
  adopt_unreadable(pattern(2, 8 * kMiB));
  write_part(512);
  write_part(2048);
  drain();
  EXPECT_FALSE(read(block));
  disk.faults() = {};
  restart();
  EXPECT_TRUE(filled_in() == wanted);
}

TEST_F(UnreadableBlock, KeepsItsVolumeFromBeingTakenAsItIs) {
  adopt_unreadable(pattern(2, 8 * kMiB));
  write_part(512);
  drain();
  disk.faults() = {};
  ASSERT_TRUE(env::replace_file(disk, "/shard/trust-volume-log", ""));
  ASSERT_THAT(open_error(), testing::HasSubstr("/shard/checksums/1.unplaced"));
  ASSERT_TRUE(disk.remove("/shard/trust-volume-log"));
  restart();
  EXPECT_TRUE(filled_in() == wanted);

  // The other way out, as the manual gives it.
  ASSERT_TRUE(env::replace_file(disk, "/shard/trust-volume-log", ""));
  const std::string folder = "/shard/checksums/1.unplaced/";
  const std::string name = disk.list(folder.substr(0, folder.size() - 1)).value().at(0);
  write_file("/adopted", std::stoull(name) * kBlockBytes, read_file(folder + name, 0, kBlockBytes));
  ASSERT_TRUE(disk.remove(folder + name));
  restart();
  EXPECT_FALSE(read(block));
}

TEST_F(UnreadableBlock, OfZeroesOutlastsAWriteBeforeItHasAChecksum) {
  adopt_unreadable(pattern(2, 8 * kMiB).replace(block.offset, kBlockBytes, kBlockBytes, '\0'));
  write_part(512);
  drain();
  disk.faults() = {};
  restart();
  EXPECT_TRUE(filled_in() == wanted);
}

}  // namespace
}  // namespace tidemark::store
