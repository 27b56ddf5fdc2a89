// A comparison must see every batch that was sent before it asked, however long that batch waits.
#include "ship/receiver.h"

#include "store/tests/rig.h"
#include "wire/pack.h"
#include "wire/record.h"

namespace tidemark::ship {
namespace {

using store::kData;

class ReceiverTest : public store::StoreTest {
 protected:
  void SetUp() override {
    restart();
    terms.epoch = stored.record.epoch();
    terms.volumes[kData] = store->volume_size(kData).value();
    auto save = [this](const Commitment&, Callback<> done) {
      machine.env().loop.post(std::move(done));
    };
    auto on_change = [this] {
      if (receiver) receiver->on_inbox_change();
    };
    inbox = Inbox::open(machine.env(), *store, stored, {save, on_change, [] {}}).value();
    store->set_events({.on_progress = [this] { inbox->on_store_progress(); }});
    auto on_reply = [this](const env::Message& message) {
      const auto reply = wire::unpack<proto::ToSource>(message.head).value();
      if (reply.has_ack()) taken.push_back(reply.ack().batches_taken());
      if (reply.has_digests()) answer = reply.digests();
    };
    receiver.emplace(
        machine.env(), *inbox, *worker, terms,
        Receiver::Events{.send = on_reply,
                         .on_error = [](const Error& error) { ADD_FAILURE() << error.message; },
                         .on_batch = [](const auto&...) {},
                         .confirmed = [] { return nullptr; },
                         .is_sick = [] { return false; }});
    ASSERT_TRUE(wait_until([&] { return receiver->has_greeted(); }));
  }

  // A batch that fills the start of the volume.
  void send(char filler, bool is_compressed = false, bool may_wait = false) {
    Bytes data(64 * kKiB, filler);
    proto::ToStandby message;
    proto::Batch& batch = *message.mutable_batch();
    add_piece(batch, {{kData, 0, data.size()}, false, store::checksum_of(data)});
    batch.mutable_after()->set_format(kVersion);
    batch.mutable_after()->set_epoch(terms.epoch.number());
    batch.set_may_wait(may_wait);
    if (is_compressed) {
      ASSERT_TRUE(compressor.compress(data, 1));
      batch.set_is_compressed(true);
    }
    receiver->on_message(std::move(message), std::move(data));
  }

  Bytes checksums() {
    answer.reset();
    proto::ToStandby message;
    auto& page = *message.mutable_digest_request()->mutable_question()->add_pages();
    page.set_volume(std::to_underlying(store::kData));
    page.set_level(1);
    receiver->on_message(std::move(message), {});
    EXPECT_TRUE(wait_until([&] { return answer.has_value(); }));
    return answer.value_or(proto::Digests{}).SerializeAsString();
  }

  void expect_checksums_of_all_that_was_sent() {
    const Bytes at_once = checksums();
    ASSERT_TRUE(wait_until([&] { return receiver->waiting_bytes() == 0; }));
    world.run_for(5s);
    EXPECT_EQ(at_once, checksums());
  }

  Commitment stored{wire::first_record("east")};
  Terms terms;
  Compressor compressor;
  std::vector<std::uint64_t> taken;  // As each ack said.
  std::optional<proto::Digests> answer;
  std::unique_ptr<env::Worker> worker =
      machine.env().loop.worker("unpack", env::Priority::kBackground);
  std::unique_ptr<Inbox> inbox;
  std::optional<Receiver> receiver;
};

TEST_F(ReceiverTest, ChecksumsCoverABatchThatWaitsForRoomInTheJournal) {
  machine.timing().disk = 20ms;
  while (!receiver->is_full()) send('a');
  send('b');
  expect_checksums_of_all_that_was_sent();
}

TEST_F(ReceiverTest, ChecksumsCoverABatchThatIsBeingUnpacked) {
  send('a');
  const auto usual = std::exchange(machine.timing().background_job, {1s, 1s});
  send('b', true);
  machine.timing().background_job = usual;
  expect_checksums_of_all_that_was_sent();
}

TEST_F(ReceiverTest, BatchesThatMayWaitShareTheAckOfTheNext) {
  taken.clear();
  for (const char filler : {'a', 'b', 'c'}) {
    send(filler, true, filler != 'c');
    world.run_for(10ms);
  }
  world.run_for(1s);
  EXPECT_THAT(taken, testing::ElementsAre(3));
  EXPECT_EQ(read({kData, 0, 2}).value(), "cc");
}

TEST_F(ReceiverTest, ABatchWaitsOnlyAMomentForTheNext) {
  send('a', true, true);
  world.run_for(100ms);
  EXPECT_EQ(taken.back(), 1U);
}

}  // namespace
}  // namespace tidemark::ship
