#include "store/blocks.h"
#include "store/displaced.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

class NamedMarks : public StoreTest {
 protected:
  Bytes read_marking() {
    Bytes content;
    wait_for([&](Callback<> done) {
      auto take = [&content, done = std::move(done)](Result<Bytes> bytes) mutable {
        content = bytes.value();
        done();
      };
      store->read(block, std::move(take), OnBad::kMark);
    });
    return content;
  }
  Bytes filled_in() {
    Bytes content = read_marking();
    fill_in_mark(kData, 0, content, version);
    return content;
  }
  void rot() {
    write(kData, 0, version);
    drain();
    restart();
    disk.flip_bit("/shard/volumes/data", 77);
  }

  const Extent block{kData, 0, kBlockBytes};
  const Bytes version = pattern(1, kBlockBytes);
  const Bytes mark = bad_mark(block, block_sum(version));
};

TEST_F(NamedMarks, ABadBlocksMarkNamesItsVersionAlsoAfterASmallWrite) {
  rot();
  EXPECT_TRUE(read_marking() == mark);
  write(kData, 512, Bytes(512, 'n'));
  drain();
  EXPECT_EQ(named_by_mark(kData, 0, read_marking()), block_sum(version));
  EXPECT_TRUE(filled_in() == Bytes(version).replace(512, 512, 512, 'n'));
}

// Or the version would undo that write.
TEST_F(NamedMarks, ACellThatAWriteHasCutIsNeverFilledIn) {
  for (const bool is_in_one_batch : {false, true}) {
    rot();
    if (is_in_one_batch) write(kData, 0, mark);
    write(kData, 35, "abc");
    EXPECT_TRUE(find_mark(kData, 0, filled_in()));
    drain();
    EXPECT_TRUE(find_mark(kData, 0, filled_in()));
  }
}

// Earlier releases journaled such writes. This one leaves three bytes of a mark, in no whole cell.
class CutMarks : public NamedMarks {
 protected:
  void expect_that_no_rest_passes_for_data() {
    write(kData, 3, ByteView(version).substr(3));
    for (int round = 0; round < 2; ++round) {
      EXPECT_FALSE(read({kData, 0, 2}));
      EXPECT_TRUE(read_marking() ==
                  bad_mark({kData, 0, kMarkCellBytes}) + version.substr(kMarkCellBytes));
      drain();
    }
  }
};

TEST_F(CutMarks, OneInTheJournalStaysAMark) {
  write(kData, 0, mark);
  expect_that_no_rest_passes_for_data();
}

TEST_F(CutMarks, OneForABadBlockStaysAMark) {
  rot();
  expect_that_no_rest_passes_for_data();
}

TEST_F(CutMarks, OneThatIsStagedStaysAMark) {
  const Lsn marked = write(kData, 0, mark);
  while (store->applied() < marked) {
    store->set_spill_limit(write(kLog, 0, pattern(3, 128 * kKiB)));
    world.run_for(1s);
  }
  ASSERT_GT(store->staged_bytes(), 0);
  expect_that_no_rest_passes_for_data();
}

TEST_F(NamedMarks, AMarkNeverReplacesTheVersionThatItNames) {
  write(kData, 0, version);
  drain();
  for (const std::uint64_t from : {0U, 1024U}) {
    write(kData, from, ByteView(mark).substr(from));
    drain();
    EXPECT_TRUE(read(block) == version);
  }
  EXPECT_EQ(disk.peek(displaced_path("/shard", "data")), nullptr);
}

TEST_F(NamedMarks, ABlockThatIsMendedWhileAMarkForItIsStagedIsKeptToo) {
  const Bytes earlier = pattern(2, kBlockBytes);
  write(kData, 0, earlier);
  drain();
  write(kData, 0, bad_mark(block));
  drain();
  rot();
  const Lsn marked = write(kData, 0, bad_mark(block));
  while (store->applied() < marked) store->set_spill_limit(write(kLog, 0, pattern(3, 128 * kKiB)));
  disk.flip_bit("/shard/volumes/data", 77);
  drain();
  const std::string kept = displaced_path("/shard", "data");
  EXPECT_TRUE(read_file(kept, 0, kBlockBytes) == earlier);
  ASSERT_NE(disk.peek(kept + ".second"), nullptr);
  EXPECT_TRUE(read_file(kept + ".second", 0, kBlockBytes) == version);
}

TEST_F(NamedMarks, AnotherVersionDoesNotPassForItButCanStillBeFound) {
  const Bytes other = pattern(2, kBlockBytes);
  write(kData, 0, other);
  drain();
  write(kData, 0, mark);
  drain();
  EXPECT_FALSE(read(block));
  std::vector<Bytes> found;
  wait_for([&](Callback<> done) {
    store->blocks().find(block, {block_sum(other)},
                         [&found, done = std::move(done)](auto blocks) mutable {
                           found = blocks.value();
                           done();
                         });
  });
  EXPECT_TRUE(found == std::vector{other});
}

}  // namespace
}  // namespace tidemark::store
