// What a copy lets reach its volumes.
#include "ship/inbox.h"

#include "ship/vitals.h"
#include "store/tests/rig.h"
#include "wire/record.h"

namespace tidemark::ship {
namespace {

using store::kData;

class InboxTest : public store::StoreTest {
 protected:
  void SetUp() override {
    machine.on_death([this] {
      inbox.reset();
      store.reset();
    });
    start();
  }

  void start() {
    restart();
    auto save = [this](const Commitment& commitment, Callback<> done) {
      if (is_saving_stuck) return;
      stored = commitment;
      machine.env().loop.post(std::move(done));
    };
    inbox = Inbox::open(machine.env(), *store, stored, {save, [] {}, [] {}}).value();
    store->set_events({.on_progress = [this] { inbox->on_store_progress(); }});
    ASSERT_TRUE(wait_until([&] { return inbox->is_settled(); }));
  }

  // A batch that writes `data` at the start of the volume, and is then the next cut.
  void take_cut(ByteView data) {
    Pieces pieces{.data_bytes = data.size()};
    if (!data.empty()) pieces.list.push_back({{kData, 0, data.size()}});
    last_cut.set_number(last_cut.number() + 1);
    proto::Progress after;
    after.set_format(kVersion);
    after.set_epoch(stored.record.epoch().number());
    *after.mutable_cut()->mutable_name() = last_cut;
    set_checksums(pieces.list, data);
    inbox->append(pieces, data, after);
    ASSERT_TRUE(wait_until([&] { return inbox->is_settled(); }));
  }

  // What the volume begins with, well after the last cut was committed.
  Bytes commit() {
    wire::SiteRecord record = stored.record;
    *record.mutable_committed() = last_cut;
    inbox->on_record(record);
    world.run_until([] { return false; }, 5s);
    return read_image({kData, 0, 3}).value();
  }

  Commitment stored{wire::first_record("east")};
  bool is_saving_stuck = false;
  wire::CutName last_cut;
  std::unique_ptr<Inbox> inbox;
};

TEST_F(InboxTest, HalfABatchIsNoPartOfTheNextCut) {
  take_cut("old");
  write(kData, 0, "new");
  sync();
  start();
  take_cut("");
  EXPECT_EQ(commit(), "old");
}

TEST_F(InboxTest, TheVolumesStayAtTheCutThatARestartWouldClaim) {
  take_cut("old");
  ASSERT_EQ(commit(), "old");
  take_cut("new");
  is_saving_stuck = true;
  EXPECT_EQ(commit(), "old");
  is_saving_stuck = false;
  start();
  EXPECT_EQ(stored.image->cut().name().number(), 1);
  EXPECT_EQ(commit(), "new");
}

TEST_F(InboxTest, VolumesThatHangAreReportedThoughTheJournalHasRoomButAStallIsNot) {
  Vitals vitals(machine.env(), *inbox, {[] { return false; }, [] { return std::nullopt; }, [] {}});
  for (const Nanos stall : {2s, 8s}) {
    take_cut("new");
    const auto usual = std::exchange(machine.timing().background_job, {stall, stall});
    store->run_between_steps([](store::Image&) {}, [] {});
    machine.timing().background_job = usual;
    wire::SiteRecord record = stored.record;
    *record.mutable_committed() = last_cut;
    inbox->on_record(record);
    std::set<std::string> said;
    for (Nanos passed{}; passed < 15s; passed += 100ms) {
      vitals.watch();
      world.run_for(100ms);
      said.insert(vitals.complaint());
      ASSERT_FALSE(vitals.is_sick());
    }
    EXPECT_EQ(said.contains("its disk hangs"), stall > 2s);
    EXPECT_EQ(vitals.complaint(), "");
  }
}

TEST_F(InboxTest, AKeptCutWhoseCommitItMissedBecomesTheImage) {
  take_cut("old");
  ASSERT_EQ(commit(), "old");
  take_cut("new");
  wire::SiteRecord record = stored.record;
  wire::Parting& parting = *record.mutable_members()->add_partings();
  *parting.mutable_cut() = last_cut;
  parting.add_volumes(std::to_underlying(kData));
  record.mutable_committed()->set_number(9);
  inbox->on_record(record);
  world.run_until([] { return false; }, 5s);
  EXPECT_EQ(stored.kept.size(), 1);
  EXPECT_EQ(read_image({kData, 0, 3}).value(), "new");
}

}  // namespace
}  // namespace tidemark::ship
