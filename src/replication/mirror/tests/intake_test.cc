#include "mirror/intake.h"

#include <gmock/gmock.h>

#include <thread>

#include "mirror/link.h"
#include "store/tests/rig.h"

namespace tidemark::mirror {
namespace {

using testing::HasSubstr;

class Intakes : public store::StoreTest {
 protected:
  struct Frame {
    Bytes head;
    Bytes body;
    Lsn end{};
  };

  void SetUp() override {
    options.journal_size = 16 * kMiB;
    restart();
    begin = store->append_note("");
    store->keep_in_memory_from(begin);
    source.emplace(*store, "secret");
    worker = machine.env().loop.worker("tails", env::Priority::kBackground);
    tail.emplace(disk, *worker, LongTail::Place{"/tails/1", "/pieces/1"}, Tail("s", 1));
    tail->count_in(ledger.memory_bytes);
    ledger.ample_bytes = ledger.piece_bytes = 64 * kKiB;
    intake.emplace(*tail, ledger);
  }

  Frame next_frame(std::uint64_t bytes) {
    const Lsn from = store->head();
    store->append_write(store::kLog, 0, ByteView(store::pattern(bytes, bytes)));
    const mirror::Run run = source->run_from(from).value();
    return {Bytes(source->head_of(&run)), Bytes(run.records), run.end()};
  }

  // Where its sound records end, if they follow on from `from`.
  Lsn follow(Lsn from, Lsn until) {
    while (from < until) {
      std::optional<Result<proto::Tail>> part;
      tail->fetch(from, kMiB, [&](Result<proto::Tail> found) { part = std::move(found); });
      while (!part) world.run_for(1ms);
      if (!*part) break;
      const auto records = records_of(**part, from, {{store::kLog, 8 * kMiB}});
      if (!records) break;
      from = records->back().end;
    }
    return from;
  }

  Lsn begin{};
  std::optional<RunSource> source;
  std::unique_ptr<env::Worker> worker;
  Ledger ledger;
  std::optional<LongTail> tail;
  std::optional<Intake> intake;
};

TEST_F(Intakes, AnAnswerHasTheEndAndTheRoundOfItsFrame) {
  const Round round = source->begin_round();
  const Frame frame = next_frame(100);
  const Round later = source->begin_round();
  const auto ack = from_bytes<Ack>(intake->respond(frame.head, frame.body).answer);
  EXPECT_EQ(std::tie(ack.received, ack.end, ack.round), std::tie(frame.end, frame.end, round));
  const auto next = from_bytes<Ack>(intake->respond(source->head_of(nullptr), {}).answer);
  EXPECT_EQ(std::tie(next.end, next.round), std::tie(frame.end, later));
}

TEST_F(Intakes, NothingIsAnsweredAfterAGap) {
  const Frame first = next_frame(100);
  const Frame second = next_frame(100);
  const Frame third = next_frame(100);
  EXPECT_NE(intake->respond(first.head, first.body).answer, "");
  const env::LaneReply reply = intake->respond(third.head, third.body);
  EXPECT_EQ(reply.answer, "");
  EXPECT_TRUE(reply.wants_attention);
  EXPECT_THAT(intake->failure().error().message, HasSubstr("do not follow on"));
  EXPECT_EQ(intake->respond(second.head, second.body).answer, "");
}

TEST_F(Intakes, AHeadThatIsCutShortIsRefused) {
  const Frame frame = next_frame(100);
  for (std::size_t bytes = 0; bytes < frame.head.size(); ++bytes) {
    if (bytes == sizeof(RunHead)) continue;  // A record with no voucher fails where it is used.
    EXPECT_EQ(Intake(*tail, ledger).respond(frame.head.substr(0, bytes), frame.body).answer, "");
  }
}

TEST_F(Intakes, AWrongDiskAnswersNoRead) {
  ledger.is_on_wrong_disk = true;
  EXPECT_EQ(intake->respond(source->head_of(nullptr), {}).answer, "");
}

TEST_F(Intakes, AnUnfinishedWriteLeavesMemoryButIsNotHandedOut) {
  const Frame small = next_frame(100);
  intake->respond(small.head, small.body);
  for (int i = 0; i < 8; ++i) store->append_write(store::kLog, 0, Bytes(256 * kKiB, 'x'));
  for (Lsn from = small.end; from < store->head();) {
    EXPECT_EQ(tail->summary().end(), std::to_underlying(small.end));
    EXPECT_EQ(follow(begin, store->head()), small.end);
    const mirror::Run run = source->run_from(from).value();
    from = run.end();
    intake->respond(source->head_of(&run), run.records);
    tail->put_away(ledger.piece_bytes);
    world.run_for(100ms);
    EXPECT_LT(tail->memory_bytes(), 256 * kKiB);
  }
  EXPECT_EQ(follow(begin, store->head()), store->head());
}

// For ThreadSanitizer, above all.
TEST_F(Intakes, TheLoopMovesTrimsAndReadsATailThatAnotherThreadExtends) {
  std::vector<Frame> frames;
  for (std::size_t index = 0; index < 1500; ++index) {
    if (index % 100 == 0 && index >= 800) source->set_trim(frames[index - 800].end);
    frames.push_back(next_frame(index % 50 == 0 ? 40'000 : 1 + index * 37 % 5000));
  }
  const Lsn last_trim = frames[600].end;
  std::atomic<std::size_t> allowed = 0;
  std::atomic<Lsn> acknowledged{};
  std::jthread lane([&] {
    for (std::size_t index = 0; index < frames.size(); ++index) {
      while (index >= allowed) std::this_thread::yield();
      const ByteView answer = intake->respond(frames[index].head, frames[index].body).answer;
      acknowledged = answer.empty() ? frames.back().end : from_bytes<Ack>(answer).end;
    }
  });
  for (Lsn read = last_trim; read < frames.back().end && !HasFailure();) {
    allowed += 10;
    tail->tidy();
    tail->put_away(ledger.piece_bytes);
    EXPECT_LE(tail->summary().begin(), std::to_underlying(last_trim));
    world.run_for(1ms);
    const Lsn until = acknowledged;
    read = follow(read, until);
    EXPECT_GE(read, until);
  }
  allowed = frames.size();
  lane.join();
  EXPECT_TRUE(intake->failure());
  tail->tidy();
  EXPECT_EQ(follow(last_trim, frames.back().end), frames.back().end);
  EXPECT_EQ(ledger.memory_bytes, tail->memory_bytes());
  intake.reset();
  tail.reset();
  EXPECT_EQ(ledger.memory_bytes, 0);
}

}  // namespace
}  // namespace tidemark::mirror
