#include "env/lane.h"

#include <atomic>
#include <fstream>
#include <list>
#include <random>
#include <thread>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

using testing::HasSubstr;

Bytes body_of(std::size_t number) {
  std::mt19937 random(number);
  const std::size_t most = std::array{1, 100, 20'000, 300'000}.at(random() % 4);
  Bytes body(random() % most, '\0');
  for (std::size_t at = 0; at < body.size(); at += 509) body[at] = static_cast<char>(random());
  return body;
}

std::ptrdiff_t lane_threads() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/task"),
                               [](const auto& task) {
                                 std::string name;
                                 std::ifstream(task.path() / "comm") >> name;
                                 return name == "lane";
                               });
}

// Both ends of one lane. The callee answers each frame with its head, if it is the next.
struct Pair {
  env::LaneReply respond(ByteView head, ByteView body) {
    const std::size_t number = responded;
    is_intact = is_intact && head == std::to_string(number) && body == body_of(number);
    while (is_stuck) std::this_thread::yield();
    answer = Bytes(head) + Bytes(padding, ' ');
    ++responded;
    return {answer, number % 10 == 9};
  }

  void send(std::size_t frames) {
    for (; frames > 0; --frames, ++sent) caller->send_frame(std::to_string(sent), body_of(sent));
  }

  std::size_t sent = 0;
  std::size_t answered = 0;
  std::size_t attentions = 0;
  std::size_t padding = 0;
  std::atomic<std::size_t> responded = 0;
  std::atomic<bool> is_intact = true;
  std::atomic<bool> is_stuck = false;
  Bytes answer;
  End calling;
  End called;
  std::optional<env::Lane> caller;
  std::optional<env::Lane> callee;
};

class Lanes : public NetworkTest {
 protected:
  void SetUp() override {
    start("a");
    start("b").listen("lane", [this](std::unique_ptr<env::Channel> channel) {
      Pair& pair = pairs_.back();
      pair.callee.emplace(*loops_.at("b"), std::move(channel), pair.called.events());
    });
  }

  Pair& open(env::ChannelOptions options = kPatient) {
    Pair& pair = pairs_.emplace_back();
    pair.called.after_message = [&pair] {
      if (pair.callee->is_open()) return;
      pair.callee->open({.respond = std::bind_front(&Pair::respond, &pair),
                         .on_attention = [&pair] { ++pair.attentions; }});
      pair.callee->channel().send({"go on"});
    };
    pair.calling.after_message = [&pair] {
      if (pair.caller->is_open()) return;
      pair.caller->open({.on_answer = [&pair](ByteView answer) {
        EXPECT_TRUE(answer == std::to_string(pair.answered++) + Bytes(pair.padding, ' '));
      }});
    };
    pair.caller.emplace(*loops_.at("a"), networks_.at("a")->connect("b", "lane", options, {}),
                        pair.calling.events());
    pair.caller->channel().send({"open"});
    pair.caller->channel().send({"right behind"});
    EXPECT_TRUE(run_until([&] { return pair.caller->is_open() || pair.calling.closed; }));
    return pair;
  }

  [[nodiscard]] bool is_answered(const Pair& pair) {
    return run_until([&] { return pair.answered == pair.sent || pair.calling.closed; }) &&
           !pair.calling.closed && pair.is_intact;
  }

  std::list<Pair> pairs_;
};

TEST_F(Lanes, FramesAreAnsweredWhileTheCalleesLoopStands) {
  Pair& pair = open();
  paused_ = "b";
  pair.send(100);
  ASSERT_TRUE(is_answered(pair));
  EXPECT_EQ(pair.attentions, 0);
  paused_.clear();
  ASSERT_TRUE(run_until([&] { return pair.attentions > 0; }));
  EXPECT_EQ(pair.attentions, 1);
}

TEST_F(Lanes, MessagesGoBothWaysBetweenFrames) {
  Pair& pair = open();
  for (std::size_t number = 0; number < 100; ++number) {
    pair.send(1);
    pair.caller->channel().send({"there", body_of(number)});
    pair.callee->channel().send({"back", body_of(number)});
    if (number % 10 == 0) run_for(1ms);
  }
  ASSERT_TRUE(is_answered(pair));
  ASSERT_TRUE(run_until(
      [&] { return pair.called.received.size() == 102 && pair.calling.received.size() == 101; }));
  for (std::size_t number = 0; number < 100; ++number) {
    EXPECT_TRUE(pair.called.received[number + 2].body == body_of(number));
    EXPECT_TRUE(pair.calling.received[number + 1].body == body_of(number));
  }
}

TEST_F(Lanes, ACallerNeverBlocksAndItsQueueKeepsItsOrder) {
  Pair& pair = open();
  paused_ = "b";  // Its loop would wait for the lock.
  pair.is_stuck = true;
  pair.send(300);  // More than the kernel holds.
  run_for(50ms);
  pair.is_stuck = false;
  EXPECT_TRUE(is_answered(pair));
}

TEST_F(Lanes, AnswersWaitForACallerThatDoesNotRead) {
  Pair& pair = open();
  pair.padding = 2 * kMiB;
  pair.send(6);
  run_for(5ms);
  paused_ = "a";
  run_for(50ms);
  paused_.clear();
  EXPECT_TRUE(is_answered(pair));
}

TEST_F(Lanes, AQueueWithoutEndClosesTheChannel) {
  Pair& pair = open();
  paused_ = "b";
  pair.is_stuck = true;
  pair.send(2000);
  EXPECT_NE(why_closed(pair.calling), "still open");
  pair.is_stuck = false;
  paused_.clear();
  EXPECT_NE(why_closed(pair.called), "still open");
}

TEST_F(Lanes, NoFrameIsTakenOnceAnsweringHasStopped) {
  for (int round = 0; round < 20; ++round) {
    Pair& pair = open();
    pair.send(30);
    round % 2 == 0 ? pair.callee->stop_answering() : pair.callee.reset();
    const std::size_t taken = pair.responded;
    const std::size_t attentions = pair.attentions;
    pair.send(10);
    run_for(5ms);
    EXPECT_EQ(pair.responded, taken);
    EXPECT_EQ(pair.attentions, attentions);
    EXPECT_LE(pair.answered, taken);
  }
}

TEST_F(Lanes, ManyShareAFewThreads) {
  for (int lane = 0; lane < 12; ++lane) open();
  for (Pair& pair : pairs_) pair.send(20);
  for (const Pair& pair : pairs_) EXPECT_TRUE(is_answered(pair));
  EXPECT_EQ(lane_threads(), LaneThreads::kMostThreads);
}

TEST_F(Lanes, KeysAreRenewedOnTheWay) {
  std::size_t answers = 0;
  Pair& next = pairs_.emplace_back();
  next.called.after_message = [&] {
    next.callee->open({.respond = [](ByteView head, ByteView) { return env::LaneReply{head}; }});
    next.callee->channel().send({"go on"});
  };
  next.calling.after_message = [&] {
    next.caller->open({.on_answer = [&](ByteView) { ++answers; }});
    for (int frame = 0; frame < 40'000; ++frame) next.caller->send_frame("a", "b");
  };
  next.caller.emplace(*loops_.at("a"), networks_.at("a")->connect("b", "lane", kPatient, {}),
                      next.calling.events());
  next.caller->channel().send({"open"});
  EXPECT_TRUE(run_until([&] { return answers == 40'000 || next.calling.closed; }));
  EXPECT_EQ(answers, 40'000);
}

TEST_F(Lanes, ACallerThatFallsSilentIsClosed) {
  Pair& pair = open({.silence_limit = 2s});
  paused_ = "a";
  EXPECT_THAT(why_closed(pair.called), HasSubstr("silent"));
}

TEST_F(Lanes, EitherEndLearnsThatTheOtherHasGone) {
  Pair& first = open();
  first.caller.reset();
  EXPECT_THAT(why_closed(first.called), HasSubstr("channel 'lane' with a"));
  Pair& second = open();
  second.callee.reset();
  EXPECT_THAT(why_closed(second.calling), HasSubstr("channel 'lane' with b"));
}

// A job sends the large frame, and the answer to the small one waits in the socket.
TEST_F(Lanes, ACallerThatEndsWhileAJobSendsTakesNoMoreAnswers) {
  for (int round = 0; round < 20; ++round) {
    Pair& pair = open();
    paused_ = "a";
    pair.caller->send_frame("0", {});
    ASSERT_TRUE(run_until([&] { return pair.responded == 1; }));
    pair.caller->send_frame("1", Bytes(3 * kMiB, 'x'));
    pair.caller.reset();
    paused_.clear();
    EXPECT_THAT(why_closed(pair.called), HasSubstr("channel 'lane' with a"));
    EXPECT_EQ(pair.answered, 0);
  }
}

TEST_F(Lanes, AnOversizedFrameClosesTheChannel) {
  Pair& pair = open();
  pair.caller->send_frame("0", Bytes(5 * kMiB, 'x'));
  EXPECT_THAT(why_closed(pair.called), HasSubstr("bytes on a lane"));
  EXPECT_EQ(pair.responded, 0);
}

TEST_F(Lanes, ABulkChannelHasNone) {
  Pair& pair = open({.silence_limit = 10min, .bulk = true});
  EXPECT_THAT(why_closed(pair.called), HasSubstr("no lane"));
}

}  // namespace
}  // namespace tidemark::os
