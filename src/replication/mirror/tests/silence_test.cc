#include "mirror/silence.h"

#include <gtest/gtest.h>

namespace tidemark::mirror {
namespace {

class Silences : public testing::Test {
 protected:
  Nanos wait_it_out() {
    const Nanos began = now;
    for (silence.look(acks, now); !silence.is_too_long(200us); silence.look(acks, now)) now += 1ms;
    silence.end();
    return now - began;
  }

  void wait_for(Nanos time) {
    for (const Nanos end = now + time; now < end; now += 1ms) silence.look(acks, now);
  }

  Silence silence;
  std::uint64_t acks = 0;
  Nanos now = 1s;
};

TEST_F(Silences, ACrowdedMachineWaitsLongerUntilThatIsLongAgo) {
  EXPECT_EQ(wait_it_out(), 20ms);
  silence.note_exchange(30ms, now);
  EXPECT_EQ(wait_it_out(), 90ms);
  for (int second = 0; second < 35; ++second) silence.note_exchange(200us, now += 1s);
  EXPECT_EQ(wait_it_out(), 20ms);
}

TEST_F(Silences, AHangIsNotRememberedAsCrowding) {
  silence.note_exchange(500ms, now);
  EXPECT_EQ(wait_it_out(), 20ms);
}

TEST_F(Silences, ItsOwnStallOrAnyAnswerBeginsTheCountAnew) {
  wait_for(15ms);
  now += 100ms;
  EXPECT_EQ(wait_it_out(), 20ms);
  wait_for(15ms);
  ++acks;
  EXPECT_EQ(wait_it_out(), 20ms);
}

}  // namespace
}  // namespace tidemark::mirror
