// Whatever the frame parser accepts must encode back to the bytes that it read.
#include <algorithm>

#include "base/check.h"
#include "os/frame.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  using State = os::FrameParser::State;
  if (size == 0) return 0;
  const std::size_t step = data[0] + 1;
  const ByteView input(reinterpret_cast<const char*>(data) + 1, size - 1);
  os::FrameParser parser;
  Bytes encoded = os::encode_preamble();
  for (ByteView left = input; !left.empty();) {
    const std::span<char> space = parser.space();
    CHECK(!space.empty());
    const std::size_t count = left.copy(space.data(), std::min(step, space.size()));
    left.remove_prefix(count);
    if (!parser.advance(count)) break;
    if (parser.state() == State::kHasHeader) {
      CHECK(parser.header().payload_bytes() <= env::kMaxMessageBytes);
      if (parser.header().payload_bytes() > kMiB) break;  // It cannot complete, and is slow.
      parser.admit();
    }
    if (parser.state() == State::kHasFrame) {
      const os::Frame frame = parser.take();
      encoded += os::encode_header(os::header_of(frame)) + frame.message.head + frame.message.body;
      CHECK(input.starts_with(encoded));
    }
  }
  return 0;
}
