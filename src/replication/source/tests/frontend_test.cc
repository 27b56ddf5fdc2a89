#include "source/frontend.h"

#include "nbd/widener.h"
#include "source/exports.h"
#include "store/block.h"
#include "store/tests/rig.h"

namespace tidemark::source {
namespace {

using store::kData;
using store::kLog;

class FrontendTest : public testing::Test, public store::Rig {
 protected:
  void SetUp() override { start(32 * kMiB); }
  void start(std::uint64_t journal_size, takeover::SwitchedGate* gate = nullptr) {
    frontend.reset();
    options.journal_size = journal_size;
    restart();
    frontend = std::make_shared<Frontend>(*store, gate);
    store->set_events({.on_progress = [this] { frontend->on_store_progress(); }});
  }

  Callback<Status> noted(std::string name) {
    return [this, name = std::move(name)](const Status& outcome) {
      answers += name + (outcome ? " " : "-failed ");
    };
  }
  void prepare_a_little() {
    frontend->open(kData)->write_lent(0, large, false, noted("large"));
    ASSERT_TRUE(wait_until([&] { return store->prepared_records() == 3; }));
    ASSERT_EQ(store->head(), Lsn{});
  }

  const Bytes large = store::pattern(1, 4 * kMiB + 5);
  std::shared_ptr<Frontend> frontend;
  std::string answers;
};

TEST_F(FrontendTest, NeitherAPlainWriteNorAReadOfItIsAnsweredUntilItIsDurable) {
  machine.timing().disk = fake::kHung;
  const auto log = frontend->open(kLog);
  log->write(0, "new", false, noted("write"));
  log->read(0, 3, [this](const Result<Bytes>& data) { answers += data.value_or("?"); });
  log->flush(noted("flush"));
  world.run_for(1s);
  EXPECT_EQ(answers, "flush ");
  machine.timing().disk = {};
  world.run_for(1s);
  EXPECT_EQ(answers, "flush write new");
}

// A cut that holds every reply for as long as the gate lives.
struct HoldingGate final : cut::Gate {
  ~HoldingGate() override {
    for (Callback<>& reply : held) reply();
  }
  cut::Ticket sequence() override { return {}; }
  bool may_reply(cut::Ticket /*ticket*/) override { return false; }
  void hold(cut::Ticket /*ticket*/, Callback<> reply) override { held.push_back(std::move(reply)); }
  std::optional<Lsn> first_undecided() const override { return std::nullopt; }
  void withdraw_before(Lsn /*lsn*/) override {}
  void raise_number(std::uint64_t /*number*/) override {}

  std::vector<Callback<>> held;
};

// hold-reads, hold-reads-of-held-writes
TEST_F(FrontendTest, ACutHoldsAReadOnlyIfItShowsAWriteThatIsNotAnswered) {
  takeover::SwitchedGate gate([this] { return store->durable(); });
  start(kMiB, &gate);
  const auto log = frontend->open(kLog);
  const auto note = [this](const Result<Bytes>& data) { answers += data.value_or("?") + " "; };
  log->write(0, "old", false, noted("first"));
  world.run_for(1s);
  gate.join(std::make_unique<HoldingGate>());
  log->read(0, 3, note);
  world.run_for(1s);
  EXPECT_EQ(answers, "first old ");

  machine.timing().disk = fake::kHung;
  log->write(0, "new", false, noted("second"));
  log->read(0, 3, note);
  world.run_for(1s);
  machine.timing().disk = {};
  world.run_for(1s);
  log->read(0, 2, note);
  world.run_for(1s);
  EXPECT_EQ(answers, "first old ");
  gate.leave();
  EXPECT_EQ(answers, "first old second new ne ");
}

// witness-before-answering
TEST_F(FrontendTest, DamageToAWriteThatWasJustAnsweredOrShownDoesNotPassForATear) {
  for (const bool is_shown : {false, true}) {
    machine.restart();
    ASSERT_TRUE(disk.remove("/shard"));
    start(kMiB);
    answers.clear();
    frontend->open(kLog)->write(0, "mail", false, is_shown ? [](const Status&) {} : noted("write"));
    sync();
    const auto pages = disk.peek("/shard/journal")->last_synced_pages();
    if (is_shown)
      frontend->open(kLog)->read(0, 4, [this](const Result<Bytes>& data) { answers = *data; });
    ASSERT_TRUE(wait_until([&] { return !answers.empty(); }));
    frontend->close({});
    machine.kill();
    for (const std::uint64_t page : pages) disk.spoil_sector("/shard/journal", page * 4 * kKiB);
    EXPECT_THAT(open_error(), testing::HasSubstr("is damaged at position"));
  }
}

// The write's client may have died, and the reader be its successor.
TEST_F(FrontendTest, AReadDoesNotPassAWriteThatWaitsForRoom) {
  while (store->has_room(large.size(), 64)) {
    frontend->open(kData)->write(0, large, false, [](const Status&) {});
  }
  frontend->open(kData)->write(0, large + large.substr(10), false, [](const Status&) {});
  frontend->open(kLog)->write(0, "ghost", false, noted("write"));
  const auto log = frontend->open(kLog);
  const auto note = [this](const Result<Bytes>& data) { answers += data.value_or("?") + " "; };
  log->read(1, 3, note);
  log->read(kMiB, 1, [this](const Result<Bytes>&) { answers += "other "; });
  world.run_for(1s);
  EXPECT_EQ(answers, "other ");
  store->set_apply_limit(store->head());
  world.run_for(10s);
  EXPECT_EQ(answers, "other write hos ");
}

TEST_F(FrontendTest, ALargeWriteTakesManyTurnsAndAppearsWholeAndInOrder) {
  prepare_a_little();
  frontend->open(kData)->write(0, "later", false, noted("small"));
  EXPECT_EQ(read({kData, kMiB, 8}), Bytes(8, '\0'));
  ASSERT_TRUE(wait_until([&] { return store->head() != Lsn{}; }));
  EXPECT_GT(store->head() - Lsn{}, large.size());
  ASSERT_TRUE(wait_until([&] { return answers == "large small "; }));
  cut_power();
  restart();
  EXPECT_TRUE(read({kData, 0, large.size()}) == "later" + large.substr(5));
}

TEST_F(FrontendTest, AdvertisesAQuarterOfTheJournalAndTakesThreeAtAnyOffsetAndNoMore) {
  for (const std::uint64_t journal_size : {kMiB, 4 * kMiB}) {
    options.folder = fmt::format("/{}", journal_size);
    start(journal_size);
    const auto volume = std::make_shared<nbd::Widener>()->in_front_of(frontend->open(kData));
    ASSERT_EQ(volume->max_write_bytes(), journal_size / 4);
    answers.clear();
    volume->write(0, Bytes(journal_size / 4 * 3 + 2 * nbd::kSectorBytes, 'x'), false,
                  noted("long"));
    EXPECT_EQ(store->head(), Lsn{});
    volume->write(1, Bytes(journal_size / 4 * 3, 'x'), false, noted("longest"));
    EXPECT_TRUE(wait_until([&] { return answers == "long-failed longest "; })) << answers;
  }
}

TEST_F(FrontendTest, OnlyAWriteThatIsLongerThanAdvertisedAsksForRoomAndItEntersWhole) {
  options.folder = "/small";
  start(kMiB);
  frontend->on_room_wanted([this] { answers += "room? "; });
  const auto volume = frontend->open(kData);
  volume->write(0, Bytes(300 * kKiB, 'a'), false, noted("first"));
  ASSERT_TRUE(wait_until([&] { return answers == "first "; })) << answers;
  const Lsn begin = store->head();
  volume->write(0, Bytes(768 * kKiB, 'b'), false, noted("long"));
  world.run_for(1s);
  EXPECT_EQ(store->head(), begin);
  EXPECT_GT(frontend->room_wanted(), 768 * kKiB);
  store->come_to_rest();
  ASSERT_TRUE(wait_until([&] { return answers == "first room? long "; })) << answers;

  volume->write(0, Bytes(256 * kKiB, 'c'), false, noted("short"));
  world.run_for(1s);
  EXPECT_EQ(answers, "first room? long ");
  EXPECT_EQ(frontend->room_wanted(), 0U);
}

TEST_F(FrontendTest, AnUnalignedZeroingWaitsForRoomForAllItsChangesAndNoCutPartsThem) {
  std::optional<Lsn> answerable;
  takeover::SwitchedGate gate([&] { return answerable.value_or(store->durable()); });
  options.folder = "/small";
  start(kMiB, &gate);
  const auto volume =
      std::make_shared<nbd::Widener>()->in_front_of(without_marks(frontend->open(kData), kData));
  // Leaves room for one sector, and not for two.
  while (store->has_room(2 * nbd::kSectorBytes, 2)) {
    const std::uint64_t length = store->has_room(8 * kKiB, 1) ? 4 * kKiB : 1;
    frontend->open(kLog)->write(0, Bytes(length, 'x'), false, [](const Status&) {});
  }
  ASSERT_TRUE(store->has_room(nbd::kSectorBytes, 1));
  const Lsn begin = store->head();
  volume->zero(1, 2 * kMiB, false, noted("done"));
  world.run_for(1s);
  EXPECT_EQ(store->head(), begin);

  store->set_apply_limit(begin);
  ASSERT_TRUE(wait_until([&] { return answers == "done "; }));
  answerable = store->boundary_within(begin, store->head(), 1);
  ASSERT_LT(begin, *answerable);
  ASSERT_LT(*answerable, store->head());
  EXPECT_EQ(gate.answerable(), begin);
}

// Behind the exports that a client's write passes. The mark shows how far it has been looked at.
TEST_F(FrontendTest, ALargeWriteIsCheckedInStepsAndRefusedWhole) {
  const auto volume = without_marks(cut_to(frontend->open(kData), 5 * kMiB), kData);
  for (const std::uint64_t at : {2560 * kKiB, 4 * kMiB - store::kMarkCellBytes}) {
    Bytes marked = large;
    marked.replace(at - 5, store::kMarkCellBytes,
                   store::bad_mark({kData, at, store::kMarkCellBytes}));
    answers.clear();
    volume->write_lent(5, marked, false, noted("marked"));
    EXPECT_EQ(answers, "");
    EXPECT_EQ(store->prepared_records(), 1);
    ASSERT_TRUE(wait_until([&] { return !answers.empty(); }));
    EXPECT_EQ(answers, "marked-failed ");
    EXPECT_EQ(store->head(), Lsn{});
  }
}

TEST_F(FrontendTest, ANoteInTheMidstOfALargeWriteMakesItBeginAgain) {
  prepare_a_little();
  store->append_note("note");
  ASSERT_TRUE(wait_until([&] { return answers == "large "; }));
  restart();
  EXPECT_TRUE(read({kData, 0, large.size()}) == large);
}

TEST_F(FrontendTest, NothingIsLeftOfALargeWriteThatIsWithdrawn) {
  prepare_a_little();
  frontend->withdraw(kData);
  frontend->open(kLog)->write(0, "next", false, noted("next"));
  ASSERT_TRUE(wait_until([&] { return answers == "large-failed next "; }));
  restart();
  EXPECT_EQ(read({kLog, 0, 4}), "next");
  EXPECT_EQ(read({kData, 0, 4}), Bytes(4, '\0'));
}

// A flush would confirm writes that a restore has taken back.
TEST_F(FrontendTest, AnOlderConnectionToAWithdrawnVolumeGetsNoFlushAndNoStatus) {
  const auto older = frontend->open(kData);
  frontend->withdraw(kData);
  older->flush(noted("flush"));
  older->block_status(0, kMiB, [this](const auto& runs) { answers += runs ? "runs " : "none "; });
  frontend->open(kData)->flush(noted("newer"));
  world.run_for(1s);
  EXPECT_EQ(answers, "flush-failed none newer ");
}

}  // namespace
}  // namespace tidemark::source
