#include "os/frame.h"

#include <gmock/gmock.h>

#include "os/reorder_buffer.h"

namespace tidemark::os {
namespace {

using testing::HasSubstr;

Result<std::vector<Frame>> parse(ByteView bytes, std::size_t step) {
  FrameParser parser;
  std::vector<Frame> frames;
  while (!bytes.empty()) {
    const std::size_t count =
        bytes.copy(parser.space().data(), std::min(step, parser.space().size()));
    bytes.remove_prefix(count);
    TRY(parser.advance(count));
    if (parser.state() == FrameParser::State::kHasHeader) parser.admit();
    if (parser.state() == FrameParser::State::kHasFrame) frames.push_back(parser.take());
  }
  return frames;
}

TEST(Frame, DocumentedBytesParseHoweverTheyAreSplit) {
  using namespace std::string_literals;
  const Bytes bytes =
      "TMCH\1\0\0\0"
      "\1"
      "\7\0\0\0\0\0\0\0"
      "\2\0\0\0"
      "\3\0\0\0"
      "hiall"s +
      encode_header({FrameKind::kKeepAlive});
  for (std::size_t step = 1; step < bytes.size(); ++step) {
    const auto frames = parse(bytes, step).value();
    ASSERT_EQ(frames.size(), 2);
    EXPECT_EQ(frames[0].number, 7);
    EXPECT_EQ(frames[0].message.head, "hi");
    EXPECT_EQ(frames[0].message.body, "all");
    EXPECT_EQ(frames[1].kind, FrameKind::kKeepAlive);
  }
}

TEST(Frame, RefusesWhatItDoesNotUnderstandByName) {
  EXPECT_THAT(parse(encode_preamble(2), 8).error().message, HasSubstr("channel version 2"));
  EXPECT_THAT(parse("GET / HTTP/1.1", 8).error().message, HasSubstr("does not speak"));
  const Bytes long_hello = encode_header({FrameKind::kHello, 0, kMaxControlBytes + 1});
  EXPECT_THAT(parse(encode_preamble() + long_hello, 8).error().message, HasSubstr("limit is 4096"));
}

TEST(ReorderBuffer, HoldsNoMoreThanItsLimitButAlwaysTakesWhatIsDue) {
  ReorderBuffer buffer(kMiB);
  ASSERT_TRUE(buffer.admit(1, 600 * kKiB));
  ASSERT_TRUE(buffer.push(1, {"", Bytes(600 * kKiB, '1')}));
  EXPECT_FALSE(buffer.pop());
  EXPECT_FALSE(buffer.admit(3, 600 * kKiB));
  ASSERT_TRUE(buffer.admit(0, 2 * kMiB));
  ASSERT_TRUE(buffer.push(0, {"", Bytes(2 * kMiB, '0')}));
  EXPECT_EQ(buffer.pop().value().body[0], '0');
  EXPECT_EQ(buffer.pop().value().body[0], '1');
  EXPECT_TRUE(buffer.admit(3, 600 * kKiB));
}

}  // namespace
}  // namespace tidemark::os
