#include "ship/mover.h"

#include "store/tests/rig.h"

namespace tidemark::ship {
namespace {

using store::kData;

class MoverTest : public testing::Test, public store::Rig {
 protected:
  static constexpr std::uint64_t kSize = 64 * kMiB;

  MoverTest() : Rig(1, kSize) { restart(); }

  void fill(std::uint64_t from, std::uint64_t to) {
    for (; from < to; from += kMaxBatchBytes) {
      store->set_apply_limit(write(kData, from, store::pattern(from, kMaxBatchBytes)));
    }
    drain();
  }

  // Lays all that the mover gives over `copy`, through a disk whose every read takes 5 ms.
  Status move(const std::vector<Extent>& owed) {
    Original original(*store);
    original.read_mended = [this, read = original.read_mended](const Extent& extent, auto done) {
      most_in_flight = std::max(most_in_flight, ++in_flight);
      read_bytes += extent.length;
      world.after(world.random().between(4ms, 6ms), [=, this, done = std::move(done)]() mutable {
        --in_flight;
        extent.offset == failing_offset ? done(fail("unreadable")) : read(extent, std::move(done));
      });
    };
    Mover mover(machine.env().loop, original);
    for (const Extent& extent : owed) mover.owe(extent);
    Status moved;
    std::function<void()> pump = [&] {
      while (mover.has_content()) {
        mover.read([&](const Result<Content>& content) {
          EXPECT_TRUE(moved);
          content ? take(*content) : void(moved = std::unexpected(content.error()));
          pump();
        });
      }
    };
    pump();
    EXPECT_TRUE(wait_until([&] { return in_flight == 0 && (!moved || mover.is_done()); }));
    EXPECT_EQ(mover.is_done(), moved.has_value());
    return moved;
  }

  void take(const Content& content) {
    EXPECT_LE(content.data.size(), kMaxBatchBytes);
    EXPECT_LE(content.pieces.size(), 1024);
    ByteView rest = content.data;
    for (const auto& [extent, is_zero, checksum] : content.pieces) {
      EXPECT_GE(extent.offset, std::exchange(taken_until, extent.end()));
      const ByteView data = rest.substr(0, is_zero ? 0 : extent.length);
      EXPECT_EQ(checksum, store::checksum_of(data));
      std::fill_n(&copy[extent.offset], extent.length, '\0');
      data.copy(&copy[extent.offset], data.size());
      rest.remove_prefix(data.size());
    }
    sent_bytes += content.data.size();
  }

  Bytes copy = Bytes(kSize, '?');
  std::uint64_t failing_offset = UINT64_MAX;
  int in_flight = 0;
  int most_in_flight = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t taken_until = 0;
};

TEST_F(MoverTest, GetsPastDataThatEndsInsideACell) {
  write(kData, 3, "hello");
  write(kData, kMiB + 3, "again");
  ASSERT_TRUE(move({{kData, 3, 1000}, {kData, kMiB + 3, kMiB}}));
  EXPECT_EQ(copy.substr(3, 1000), "hello" + Bytes(995, '\0'));
  EXPECT_TRUE(copy.substr(kMiB + 3, kMiB) == "again" + Bytes(kMiB - 5, '\0'));
}

TEST_F(MoverTest, KeepsASlowDiskBusy) {
  fill(0, kSize);
  const Nanos began = world.now();
  ASSERT_TRUE(move({{kData, 0, kSize}}));
  EXPECT_LT(world.now() - began, 200ms);  // One read at a time takes 1,280.
  EXPECT_GE(most_in_flight, 32);
  EXPECT_EQ(read_bytes, kSize);
  EXPECT_TRUE(copy == read({kData, 0, kSize}));
}

TEST_F(MoverTest, ReadsOnlyTheScatteredPagesThatAreOwed) {
  fill(0, 16 * kMiB);
  std::vector<Extent> pages;
  for (std::uint64_t at = 0; at < 16 * kMiB; at += 16 * kKiB)
    pages.push_back({kData, at, 4 * kKiB});
  ASSERT_TRUE(move(pages));
  EXPECT_GE(most_in_flight, 32);
  EXPECT_EQ(read_bytes, 4 * kMiB);
  for (const Extent& page : pages) ASSERT_TRUE(copy.substr(page.offset, page.length) == read(page));
}

TEST_F(MoverTest, SendsHolesAsZeroesAlsoWhereItReadThem) {
  fill(kMiB, 3 * kMiB);
  fill(4 * kMiB, 5 * kMiB);
  ASSERT_TRUE(move({{kData, 0, kSize}}));
  EXPECT_EQ(sent_bytes, 3 * kMiB);
  EXPECT_LE(read_bytes, kSize / 2);
  EXPECT_TRUE(copy == read({kData, 0, kSize}));
}

TEST_F(MoverTest, GivesNothingAfterAFailedRead) {
  fill(0, 8 * kMiB);
  failing_offset = 4 * kMiB;
  EXPECT_FALSE(move({{kData, 0, 8 * kMiB}}));
  EXPECT_EQ(taken_until, failing_offset);
}

}  // namespace
}  // namespace tidemark::ship
