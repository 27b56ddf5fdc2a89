// An outbox and its feed, in front of a target that is a string and answers a turn late.
#include "ship/feed.h"

#include "ship/batch.h"
#include "store/tests/rig.h"

namespace tidemark::ship {
namespace {

using store::kData;

constexpr std::uint64_t kPage = 4 * kKiB;
constexpr std::uint64_t kVolumeBytes = 4 * kMiB;

class DecidedGate final : public cut::Gate {
 public:
  cut::Ticket sequence() override { return {}; }
  bool may_reply(cut::Ticket /*ticket*/) override { return true; }
  void hold(cut::Ticket /*ticket*/, Callback<> /*reply*/) override {}
  std::optional<Lsn> first_undecided() const override { return std::nullopt; }
  void withdraw_before(Lsn /*lsn*/) override {}
  void raise_number(std::uint64_t /*number*/) override {}
};

class FeedTest : public store::StoreTest {
 protected:
  void begin(std::uint64_t save_bytes) {
    outbox = *Outbox::open(machine.env(), *store, gate, {"/chain", save_bytes}, Lsn{});
    proto::Progress start;
    *start.mutable_exact() = to_wire(store->position(store->head()));
    feed.emplace(*outbox, start);
  }

  void write_page(std::uint64_t page) {
    const Bytes data = store::pattern(++writes, kPage);
    write(kData, page * kPage, data);
    source.replace(page * kPage, kPage, data);
    sync();
    outbox->make_room(feed->position());
  }

  void mark_cut() {
    const std::uint64_t number = hashes.size() + 1;
    hashes[number] = std::hash<Bytes>()(source);
    outbox->cuts().add({.cut = {.number = number}, .lsn = store->head()});
    outbox->make_room(feed->position());
  }

  // Whenever a batch names a cut, the target must be exactly that cut.
  void send_batch(std::uint64_t max_bytes) {
    if (feed->supply() == Feed::Supply::kNothing) return;
    std::optional<Draft> draft;
    ASSERT_TRUE(wait_for([&](Callback<> done) {
      feed->next(max_bytes, [&, done = std::move(done)](auto next) mutable {
        draft = std::move(next.value());
        done();
      });
    }));
    if (!draft) return;
    ASSERT_TRUE(draft->read_journal());
    const Pieces pieces = pieces_of(draft->head, {{kData, kVolumeBytes}}).value();
    ByteView data = draft->data;
    for (const auto& [extent, is_zero] : pieces.list) {
      target.replace(extent.offset, extent.length, data.substr(0, extent.length));
      data.remove_prefix(extent.length);
    }
    sent_bytes += pieces.data_bytes;
    unacknowledged = draft->head.after();
    if (!draft->cut) return;
    arrived_cut = draft->cut->cut.number;
    EXPECT_EQ(std::hash<Bytes>()(target), hashes.at(arrived_cut)) << "cut " << arrived_cut;
  }

  void acknowledge() {
    outbox->on_delivered(delivery_of(unacknowledged));
    feed->on_delivered(unacknowledged.batches());
  }

  void drain() {
    for (int batch = 0; batch < 1000 && arrived_cut < hashes.size(); ++batch) {
      send_batch(kMaxBatchBytes);
      acknowledge();
    }
    EXPECT_EQ(arrived_cut, hashes.size());
  }

  DecidedGate gate;
  std::unique_ptr<Outbox> outbox;
  std::optional<Feed> feed;
  Bytes source = Bytes(kVolumeBytes, '\0');
  Bytes target = source;
  std::map<std::uint64_t, std::size_t> hashes;  // Of the source, by cut.
  proto::Progress unacknowledged;
  std::uint64_t writes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t arrived_cut = 0;
};

TEST_F(FeedTest, NothingFoldsWhileTheSenderKeepsUp) {
  begin(kMiB);
  for (int cycle = 0; cycle < 100; ++cycle) {
    write_page(0);
    mark_cut();
    drain();
  }
  EXPECT_EQ(sent_bytes, 100 * kPage);
}

TEST_F(FeedTest, CyclesFoldWhenBehindThoughTheJournalHasRoom) {
  begin(kMiB);
  for (int cycle = 0; cycle < 96; ++cycle) {
    write_page(0);
    mark_cut();
  }
  ASSERT_LT(store->head() - Lsn{}, store->capacity() / 2);
  drain();
  EXPECT_EQ(sent_bytes, 3 * kPage);
}

TEST_F(FeedTest, MergesInEveryRoundTripDoNotStopIt) {
  constexpr std::uint64_t kHotPage = kVolumeBytes / kPage - 1;  // Sent last, so always owed.
  begin(0);
  for (std::uint64_t page = 0; page <= kHotPage; ++page) write_page(page);
  for (int trip = 0; trip < 30; ++trip) {
    for (int step = 0; step < 2; ++step) {
      send_batch(kMaxBatchBytes);
      for (int i = 0; i < 20; ++i) write_page(kHotPage);
    }
    acknowledge();
  }
  EXPECT_GT(outbox->summary().merges, 10);
  EXPECT_TRUE(target.starts_with(ByteView(source).substr(0, kHotPage * kPage)));
  mark_cut();
  drain();
}

}  // namespace
}  // namespace tidemark::ship
