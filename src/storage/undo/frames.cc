#include "undo/frames.h"

#include <xxhash.h>

#include <array>
#include <bit>

namespace tidemark::undo {
namespace {

struct FrameHead {
  std::uint64_t length = 0;
  std::uint64_t hash = 0;
};
using FrameHeadBytes = std::array<char, sizeof(FrameHead)>;

}  // namespace

Bytes frame(const google::protobuf::MessageLite& message, std::uint64_t at) {
  const Bytes body = message.SerializeAsString();
  const auto head = std::bit_cast<FrameHeadBytes>(
      FrameHead{body.size(), XXH3_64bits_withSeed(body.data(), body.size(), at)});
  return Bytes(head.data(), head.size()) + body;
}

Result<std::uint64_t> read_frame(env::File& file, std::uint64_t at,
                                 google::protobuf::MessageLite& message, std::uint64_t most_bytes) {
  FrameHeadBytes bytes{};
  TRY(file.read(at, bytes));
  const auto head = std::bit_cast<FrameHead>(bytes);
  Bytes body(head.length <= most_bytes ? head.length : 0, '\0');
  TRY(file.read(at + bytes.size(), body));
  if (XXH3_64bits_withSeed(body.data(), body.size(), at) != head.hash ||
      !message.ParseFromString(body)) {
    return fail("the history is damaged at byte {} of one of its files", at);
  }
  return at + bytes.size() + body.size();
}

}  // namespace tidemark::undo
