#include <random>
#include <set>
#include <thread>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

using testing::HasSubstr;

constexpr env::ChannelOptions kBulk{.silence_limit = 10min, .bulk = true};
// Stripes are added at once, and one that is ahead is soon paused.
constexpr NetworkLimits kEager{.stripes = {.backlog_bytes = 1, .reorder_bytes = 256 * kKiB}};

env::Message numbered(std::size_t number) {
  std::mt19937 random(number);
  const std::size_t most = std::array{1, 100, 20'000, 900'000}.at(random() % 4);
  Bytes body(random() % most, '\0');
  for (std::size_t at = 0; at < body.size(); at += 509) body[at] = static_cast<char>(random());
  return {std::to_string(number), std::move(body)};
}

void send_numbered(End& from, std::size_t count) {
  for (std::size_t number = 0; number < count; ++number) from.channel->send(numbered(number));
}

void expect_numbered_prefix(const End& end) {
  for (std::size_t number = 0; const env::Message& message : end.received) {
    const env::Message sent = numbered(number++);
    ASSERT_EQ(message.head, sent.head);
    ASSERT_TRUE(message.body == sent.body) << "message " << sent.head;
  }
}

std::ptrdiff_t open_sockets() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                               [](const auto& entry) { return entry.is_socket(); });
}

class Channel : public NetworkTest {
 protected:
  void SetUp() override {
    start("a", kEager);
    start("b", kEager);
    sockets_before_ = open_sockets();
  }
  std::ptrdiff_t connections() const { return (open_sockets() - sockets_before_) / 2; }

  // The receiver stalls, so that the sender backs up.
  void send_too_fast(End& from, std::size_t count) {
    paused_ = from.channel->peer().name;
    send_numbered(from, count);
    run_for(20ms);
    paused_.clear();
  }

  void stripe_from(End& from, End& to) {
    ASSERT_TRUE(passes_a_message());
    for (int round = 0; round < 5; ++round) {
      to.received.clear();
      send_too_fast(from, 400);
      ASSERT_TRUE(run_until([&] { return to.received.size() == 400; }));
      expect_numbered_prefix(to);
    }
    EXPECT_GE(connections(), 2);
    EXPECT_LE(connections(), 8);
    EXPECT_TRUE(run_until([&] { return from.channel->queued_bytes() == 0; }));
  }

  std::ptrdiff_t sockets_before_ = 0;
};

TEST_F(Channel, CarriesMessagesBothWaysAndNamesThePeers) {
  dial("a", "b");
  send_numbered(caller_, 100);
  EXPECT_GT(caller_.channel->queued_bytes(), kMiB);
  ASSERT_TRUE(run_until([&] { return callee_.received.size() == 100; }));
  send_numbered(callee_, 100);
  ASSERT_TRUE(run_until([&] { return caller_.received.size() == 100; }));
  expect_numbered_prefix(caller_);
  expect_numbered_prefix(callee_);
  EXPECT_EQ(caller_.channel->peer().name, "b");
  EXPECT_EQ(callee_.channel->peer().name, "a");
  EXPECT_FALSE(callee_.channel->peer().is_operator);
  EXPECT_EQ(caller_.channel->queued_bytes(), 0);
  EXPECT_EQ(connections(), 1);
}

TEST_F(Channel, ReachesItsOwnNode) {
  dial("a", "a");
  EXPECT_TRUE(passes_a_message());
}

TEST_F(Channel, ReachesANodeByHostName) {
  config_.nodes["b"].address.host = "localhost";
  dial("a", "b");
  EXPECT_TRUE(passes_a_message());
}

TEST_F(Channel, QuietBulkChannelKeepsToOneConnection) {
  dial("a", "b", kBulk);
  for (int i = 0; i < 50; ++i) ASSERT_TRUE(passes_a_message());
  EXPECT_EQ(connections(), 1);
}

TEST_F(Channel, StripesKeepTheDiallersOrder) {
  dial("a", "b", kBulk);
  stripe_from(caller_, callee_);
}

TEST_F(Channel, StripesKeepTheAcceptorsOrder) {
  dial("a", "b", kBulk);
  stripe_from(callee_, caller_);
}

// A standby's busy loop has fewer turns than its busiest shard has batches.
class BusyStream : public NetworkTest {
 protected:
  static constexpr std::size_t kBatches = 7;

  void SetUp() override {
    start("a");
    start("b");
    dial("a", "b", kBulk);
    ASSERT_TRUE(passes_a_message());
    callee_.received.clear();
    paused_ = "b";
    for (std::size_t sent = 0; sent < kBatches; ++sent) {
      caller_.channel->send({"", Bytes(130 * kKiB, 'x')});
    }
  }
};

TEST_F(BusyStream, BatchesThatWaitedLeaveInOneJob) {
  std::set<std::uint64_t> queued;
  std::unique_ptr<env::Timer> each_turn = loops_.at("a")->timer([&] {
    queued.insert(caller_.channel->queued_bytes());
    each_turn->set(0ns);
  });
  each_turn->set(0ns);
  ASSERT_TRUE(run_until([&] { return queued.contains(0); }));
  EXPECT_LE(queued.size(), 3);
}

TEST_F(BusyStream, SeveralBatchesAreReadInOneTurn) {
  ASSERT_TRUE(run_until([&] { return caller_.channel->queued_bytes() == 0; }));
  std::size_t in_this_turn = 0;
  std::size_t most_in_a_turn = 0;
  callee_.after_message = [&] {
    most_in_a_turn = std::max(most_in_a_turn, ++in_this_turn);
    loops_.at("b")->post([&] { in_this_turn = 0; });
  };
  paused_.clear();
  ASSERT_TRUE(run_until([&] { return callee_.received.size() == kBatches; }));
  EXPECT_GE(most_in_a_turn, 2);
}

TEST_F(Channel, LargeMessagesCrossOnOneConnectionAndAnswerEachOther) {
  dial("a", "b");
  ASSERT_TRUE(passes_a_message());
  callee_.received.clear();
  callee_.after_message = [&] { callee_.channel->send(callee_.received.back()); };
  send_numbered(caller_, 300);
  ASSERT_TRUE(run_until([&] { return caller_.received.size() == 300; }));
  expect_numbered_prefix(caller_);
}

TEST_F(Channel, ClosingAtAnyMomentLeavesAPrefixAndNoSocket) {
  std::mt19937 random(1);
  for (int round = 0; round < 60; ++round) {
    dial("a", "b", kBulk);
    send_numbered(caller_, 120);
    End& closer = round % 2 == 0 ? caller_ : callee_;
    if (round % 3 == 0) {
      ASSERT_TRUE(run_until([&] { return closer.channel != nullptr; }));
      run_for(Nanos(random() % 3'000'000));
      closer.channel.reset();
    } else {
      ASSERT_TRUE(run_until([&] { return callee_.channel != nullptr; }));
      callee_.after_message = [&, last = random() % 120] {
        if (callee_.received.size() > last) closer.channel.reset();
      };
      caller_.channel->send(numbered(120));  // In case the others have arrived already.
    }
    ASSERT_TRUE(run_until([&] { return !closer.channel && open_sockets() == sockets_before_; }));
    EXPECT_FALSE(closer.closed);
    EXPECT_TRUE(caller_.closed || callee_.closed || (!caller_.channel && !callee_.channel));
    expect_numbered_prefix(callee_);
  }
}

TEST_F(Channel, LastWordsArriveBeforeTheClose) {
  dial("a", "b");
  ASSERT_TRUE(passes_a_message());
  callee_.channel->send({"goodbye"});
  callee_.channel.reset();
  for (int i = 0; i < 3; ++i) caller_.channel->send({"unheard"});
  EXPECT_THAT(why_closed(caller_), HasSubstr("channel 'test' with b"));
  ASSERT_EQ(caller_.received.size(), 1);
  EXPECT_EQ(caller_.received[0].head, "goodbye");
}

TEST_F(Channel, OutlivesAChangeOfTlsKeys) {
  networks_.erase("b");
  paused_ = "b";
  dial("a", "a");
  ASSERT_TRUE(passes_a_message());
  callee_.after_message = [&] { callee_.channel->send({}); };
  caller_.after_message = [&] {
    if (caller_.received.size() < 40'000) caller_.channel->send({});
  };
  caller_.channel->send({});
  ASSERT_TRUE(run_until([&] { return caller_.closed || caller_.received.size() == 40'000; }));
  EXPECT_EQ(caller_.closed, std::nullopt);
}

TEST_F(Channel, CarriesTheLargestMessageAndClosesOnALargerOne) {
  dial("a", "b");
  caller_.channel->send({"", Bytes(env::kMaxMessageBytes, 'x')});
  ASSERT_TRUE(run_until([&] { return !callee_.received.empty(); }));
  EXPECT_EQ(callee_.received[0].body.size(), env::kMaxMessageBytes);
  caller_.channel->send({"x", std::move(callee_.received[0].body)});
  EXPECT_FALSE(caller_.closed);  // Not from inside send().
  caller_.channel->send({"after the gap"});
  EXPECT_THAT(why_closed(caller_), HasSubstr("the limit is"));
  EXPECT_THAT(why_closed(callee_), HasSubstr("with a"));
  EXPECT_EQ(callee_.received.size(), 1);
}

// The peer's half of the handshake runs in the background, and may wait longer for a processor.
constexpr env::ChannelOptions kBriskOnceGreeted{.silence_limit = 200ms, .waits_its_turn = true};

TEST_F(Channel, IdleChannelKeepsItselfAlive) {
  dial("a", "b", kBriskOnceGreeted);
  ASSERT_TRUE(passes_a_message());
  run_for(1s);
  EXPECT_TRUE(passes_a_message());
}

TEST_F(Channel, EitherEndClosesOnSilence) {
  for (const bool is_caller_paused : {true, false}) {
    paused_.clear();
    dial("a", "b", kBriskOnceGreeted);
    ASSERT_TRUE(passes_a_message());
    paused_ = is_caller_paused ? "a" : "b";
    EXPECT_THAT(why_closed(is_caller_paused ? callee_ : caller_), HasSubstr("silent for 0.2 s"));
  }
  dial("a", "b", {.silence_limit = 200ms});
  EXPECT_THAT(why_closed(caller_), HasSubstr("silent"));  // In the handshake too.
}

TEST_F(Channel, PausedLoopDoesNotBlameThePeer) {
  dial("a", "b", kBriskOnceGreeted);
  ASSERT_TRUE(passes_a_message());
  std::this_thread::sleep_for(600ms);
  run_for(100ms);
  EXPECT_TRUE(passes_a_message());
}

TEST_F(Channel, AStreamThatMayGatherIsReadWholeAfterItsDelayOrAtItsEnd) {
  for (const bool is_closed : {false, true}) {
    dial("a", "b", {.silence_limit = 10min, .read_delay = 300ms});
    ASSERT_TRUE(passes_a_message());
    std::size_t sent = 1;
    ASSERT_TRUE(run_until([&] {
      caller_.channel->send({std::to_string(sent++)});
      run_for(2ms);
      return sent > callee_.received.size() + 3;
    }));
    if (is_closed) {
      caller_.channel.reset();
      EXPECT_THAT(why_closed(callee_), HasSubstr("closed by the peer"));
    } else {
      EXPECT_TRUE(run_until([&] { return callee_.received.size() >= sent; }));
    }
    ASSERT_EQ(callee_.received.size(), sent);
    EXPECT_EQ(callee_.received.back().head, std::to_string(sent - 1));
  }
}

TEST_F(Channel, AServiceOfAnotherVersionIsRefusedByName) {
  dial("a", "b");
  EXPECT_TRUE(passes_a_message());
  networks_["b"]->listen("test", nullptr);
  networks_["b"]->listen("test@2", [](auto) { ADD_FAILURE(); });
  dial("a", "b");
  EXPECT_THAT(why_closed(caller_), HasSubstr("version 2 of test, and this program version 1"));
}

TEST_F(Channel, SaysWhyItCouldNotOpen) {
  dial("a", "z");
  EXPECT_FALSE(caller_.closed);
  EXPECT_THAT(why_closed(caller_), HasSubstr("no such node"));
  networks_["b"]->listen("test", nullptr);
  dial("a", "b");
  EXPECT_FALSE(passes_a_message());
  EXPECT_THAT(why_closed(caller_), HasSubstr("not offered"));
  networks_.erase("b");
  dial("a", "b");
  EXPECT_THAT(why_closed(caller_), HasSubstr("Connection refused"));
}

}  // namespace
}  // namespace tidemark::os
