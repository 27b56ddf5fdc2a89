// The journal is quick, and the volumes take 400 scattered writes a second.
#include "store/graft.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kPage = 4 * kKiB;
constexpr std::uint64_t kPages = 6000;  // 15 s of those volumes.
constexpr std::uint64_t kSize = 2 * kPages * kPage;

class SlowVolumes : public testing::Test, public Rig {
 protected:
  SlowVolumes() : Rig(1, kSize) {
    options.journal_size = 64 * kMiB;
    machine.timing().volume_write = 2500us;
    restart();
  }

  // Some cover a block only in part, and some reach into the next.
  void scatter(std::uint64_t seed) {
    for (std::uint64_t page = 0; page < kPages; ++page) {
      const std::uint64_t offset = page * 7919 % kPages * 2 * kPage + (page % 50 == 0 ? 700 : 0);
      const Bytes data = pattern(seed + page, page % 100 == 0 ? 100 : kPage);
      write(kData, offset, data);
      expected.replace(offset, data.size(), data);
    }
    sync();
  }
  Nanos time_until(auto is_done) {
    const Nanos began = world.now();
    EXPECT_TRUE(wait_until(is_done));
    return world.now() - began;
  }
  void expect_all_in_the_volume() {
    drain();
    EXPECT_TRUE(read({kData, 0, kSize}) == expected);
    EXPECT_TRUE(read_file("/shard/volumes/data", 0, kSize) == expected);
  }

  Bytes expected = Bytes(kSize, '\0');
};

// a-step-ends-in-time
TEST_F(SlowVolumes, KeepNoJobWaitingForASecond) {
  scatter(1);
  store->set_apply_limit(store->head());
  while (store->applied() < store->head()) {
    const std::uint64_t work_before = store->work_done();
    bool has_run = false;
    store->run_between_steps([](Image&) {}, [&] { has_run = true; });
    ASSERT_LT(time_until([&] { return has_run; }), 1s);
    ASSERT_LT(time_until([&] { return store->work_done() > work_before; }), 1s);
  }
  expect_all_in_the_volume();
}

TEST_F(SlowVolumes, LoseNothingToAPowerCutInsideABatch) {
  scatter(1);
  for (const Nanos after : {700ms, 2300ms, 3100ms, 4400ms}) {
    store->set_apply_limit(store->head());
    world.run_for(after);
    cut_power(0.5);
    restart();
    EXPECT_TRUE(read({kData, 0, kSize}) == expected);
  }
  expect_all_in_the_volume();
}

// an-heir-stages-its-journal
TEST_F(SlowVolumes, HoldUpNoGraftAndTakeTheRestAfterIt) {
  store->keep_ready_for_graft();
  scatter(1);
  store->set_apply_limit(store->head());
  world.run_for(1s);
  store->hurry_to_graft();
  EXPECT_LT(time_until([&] { return store->may_be_grafted(); }), 1500ms);
  cut_power();
  machine.restart();
  ASSERT_TRUE(graft(machine.env(), "/shard", {7, Lsn{kGiB}}, "state"));
  restart();
  EXPECT_TRUE(read({kData, 0, kSize}) == expected);
  world.run_for(3s);
  ASSERT_NE(store->staged_bytes(), 0);
  scatter(kPages);
  expect_all_in_the_volume();
}

TEST(PartsOfBlocks, AreOverwrittenOnAFullDiskThoughTheirIntentsPassTheReserve) {
  constexpr std::uint64_t kBlocks = 4000;
  Rig rig(1, kBlocks * kPage);
  rig.options.journal_size = 256 * kMiB;
  rig.restart();
  Bytes expected = pattern(0, kBlocks * kPage);
  for (std::uint64_t at = 0; at < expected.size(); at += 8 * kPage) {
    rig.write(kData, at, ByteView(expected).substr(at, 8 * kPage));
  }
  rig.drain();
  for (std::uint64_t block = 0; block < kBlocks; ++block) {
    const Bytes part = pattern(block + 1, 3 * kKiB);
    rig.write(kData, block * kPage, part);
    expected.replace(block * kPage, part.size(), part);
  }
  rig.sync();
  rig.disk.faults().capacity = rig.disk.bytes_used() + kMiB;
  rig.drain();
  EXPECT_TRUE(rig.read({kData, 0, expected.size()}) == expected);
}

}  // namespace
}  // namespace tidemark::store
