// A read that meets a bad block waits for whoever mends it.
#include "store/displaced.h"
#include "store/tests/rig.h"

namespace tidemark::store {
namespace {

using Mender = StoreTest;

TEST_F(Mender, AReadOutlastsARoundThatMissedItsBlock) {
  const Bytes block = pattern(1, kBlockBytes);
  restart();
  write(kData, 0, block);
  drain();
  int rounds = 0;
  store->set_mender({[&](const Extent&, Callback<> done) {
    if (++rounds == 1) return done();
    store->blocks().put_back(kData, 0, {block},
                             [done = std::move(done)](const auto&) mutable { done(); });
  }});
  disk.flip_bit("/shard/volumes/data", 7);
  EXPECT_EQ(read({kData, 0, kBlockBytes}), block);
  EXPECT_EQ(rounds, 2);
}

class Waiting : public StoreTest {
 protected:
  // Gives how long a read of a bad block took. `round` is told the time since it began.
  Nanos read_bad_block(const std::function<void(Nanos, Callback<>)>& round) {
    restart();
    write(kData, 0, block);
    drain();
    disk.flip_bit("/shard/volumes/data", 7);
    const Nanos began = world.now();
    store->set_mender(
        {[&](const Extent&, Callback<> done) { round(world.now() - began, std::move(done)); },
         [this] { return help; }});
    store->read({kData, 0, kBlockBytes},
                [this](Result<Bytes> bytes) { outcome = std::move(bytes); });
    world.run_until([&] { return outcome.has_value(); }, 60s);
    return world.now() - began;
  }
  void give(Callback<> done) {
    store->blocks().put_back(kData, 0, {block},
                             [done = std::move(done)](const auto&) mutable { done(); });
  }
  Nanos now() { return machine.env().clock.steady(); }

  const Bytes block = pattern(1, kBlockBytes);
  Store::Mender::Help help;
  std::optional<Result<Bytes>> outcome;
};

TEST_F(Waiting, AReadWaitsItsTurnForAsLongAsOtherBlocksArrive) {
  read_bad_block([&](Nanos, Callback<> done) {
    for (Nanos at = 3s; at < 20s; at += 3s) world.after(at, [this] { help.given_at = now(); });
    world.after(20s, [this, done = std::move(done)]() mutable { give(std::move(done)); });
  });
  EXPECT_EQ(outcome, block);
}

TEST_F(Waiting, AReadOutlastsACopyThatRefusesAtFirst) {
  read_bad_block([&](Nanos waited, Callback<> done) {
    if (waited > 3s) return give(std::move(done));
    help.missed_at = now();
    done();
  });
  EXPECT_EQ(outcome, block);
}

TEST_F(Waiting, AReadFailsAtOnceIfEveryCopyLacksTheBlock) {
  EXPECT_LT(read_bad_block([](Nanos, Callback<> done) { done(); }), 100ms);
  EXPECT_EQ(outcome.value().error().code, kBadBlock);
}

TEST_F(Waiting, AReadFailsAfterFiveSecondsOfSilence) {
  EXPECT_NEAR(to_seconds(read_bad_block([](Nanos, Callback<>) {})), 5, 0.1);
  EXPECT_EQ(outcome.value().error().code, kBadBlock);
}

TEST_F(Mender, AMarkReplacesASoundBlockOnlyOnceThatIsKeptWhereverThePowerFails) {
  const Bytes blocks = pattern(1, 3 * kBlockBytes);
  restart();
  write(kData, 0, blocks);
  drain();
  write(kData, kBlockBytes + 32, bad_mark({kData, kBlockBytes + 32, kBlockBytes}));
  sync();
  const fake::Disk::Snapshot before = disk.snapshot();
  for (std::uint64_t operations = 0; operations < 30; ++operations) {
    machine.kill();
    disk.restore(before);
    restart();
    disk.crash_after(operations, fake::Crash::kPowerCut);
    store->set_apply_limit(store->head());
    world.run_for(1s);
    disk.disarm();
    restart();
    drain();
    Bytes kept(blocks.size(), '\0');
    disk.peek(displaced_path("/shard", "data"))->read(0, kept);
    ASSERT_TRUE(kept == Bytes(kBlockBytes, '\0') + blocks.substr(kBlockBytes)) << operations;
  }
}

class Marks : public StoreTest {
 protected:
  // Pushes all that was written out of the journal, into staging.
  void stage() {
    const Lsn written = store->head();
    for (int count = 0; count < 8; ++count) {
      store->set_spill_limit(write(kLog, 0, pattern(9, 128 * kKiB)));
    }
    ASSERT_TRUE(wait_until([&] { return store->applied() >= written; }));
  }
  void mark() { write(kData, 0, bad_mark(block)); }
  Bytes kept() {
    Bytes content(kBlockBytes, '\0');
    if (const auto* file = disk.peek(displaced_path("/shard", "data"))) file->read(0, content);
    return content;
  }

  const Extent block{kData, 0, kBlockBytes};
  const Bytes older = pattern(1, kBlockBytes);
  const Bytes newer = pattern(2, kBlockBytes);
};

TEST_F(Marks, ABlockThatIsStillInTheJournalIsKept) {
  write(kData, 0, older);
  drain();
  write(kData, 100, newer.substr(100));
  mark();
  drain();
  EXPECT_TRUE(kept() == older.substr(0, 100) + newer.substr(100));
}

TEST_F(Marks, ABlockThatIsStillInStagingIsKeptAndTheVolumesOlderOneDoesNotReplaceIt) {
  write(kData, 0, older);
  drain();
  write(kData, 0, newer);
  stage();
  mark();
  stage();
  save_state("checkpoint");
  cut_power();
  restart();
  drain();
  EXPECT_FALSE(read(block));
  EXPECT_TRUE(kept() == newer);
}

TEST_F(Marks, ABlockThatWasWrittenAgainIsKeptAgain) {
  for (const Bytes& version : {older, newer}) {
    write(kData, 0, version);
    mark();
    drain();
    EXPECT_TRUE(kept() == version);
  }
}

TEST_F(Marks, TheRestOfACutCellIsNeverKeptAsData) {
  write(kData, 0, older);
  mark();
  write(kData, 3, newer.substr(3));
  mark();
  drain();
  EXPECT_TRUE(kept() == older);
}

TEST_F(Marks, WritesThatMeetInsideACellLeaveNothingOfAStagedMark) {
  mark();
  stage();
  write(kData, 0, older);
  write(kData, 142, newer.substr(142));
  const Bytes right = older.substr(0, 142) + newer.substr(142);
  ASSERT_TRUE(read(block) == right);
  stage();
  EXPECT_TRUE(read(block) == right);
  drain();
  EXPECT_TRUE(read(block) == right);
}

}  // namespace
}  // namespace tidemark::store
