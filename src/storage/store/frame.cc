#include "store/frame.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/rules.h"
#include "store/record_format.h"

namespace tidemark::store {
namespace {

std::optional<FrameHeader> frame_header_at(ByteView log, std::uint64_t key, std::uint64_t offset) {
  FrameHeader header;
  std::memcpy(&header, &log[offset], sizeof header);
  if (header.seal == 0 || header.seal != header.seal_for(key, offset)) return std::nullopt;
  return header;
}

// Both begin with the frame. Wide damage can reach the end of one copy and the start of the other.
Frame read_frame(const FrameHeader& header, ByteView own, ByteView other) {
  const std::uint64_t size = header.facts.frame_bytes();
  const auto body_in = [&](ByteView frame) {
    return frame.substr(sizeof header, header.facts.body_bytes());
  };
  const auto is_intact = [&](ByteView frame) {
    return std::to_underlying(checksum_of(body_in(frame))) == header.sum;
  };
  if (is_intact(own)) {
    const bool are_equal = own.substr(0, size) == other.substr(0, size);
    return {header.facts, are_equal ? Mending::kIntact : Mending::kMended, Bytes(body_in(own))};
  }
  Bytes joined(other.substr(0, size));
  for (std::uint64_t at = 0; at < joined.size(); at += kSectorBytes) {
    if (is_intact(joined)) return {header.facts, Mending::kMended, Bytes(body_in(joined))};
    own.copy(&joined[at], kSectorBytes, at);
  }
  return {header.facts};
}

}  // namespace

std::uint64_t FrameFacts::frame_bytes() const {
  return round_up(sizeof(FrameHeader) + body_bytes(), kSectorBytes);
}

std::uint64_t FrameHeader::seal_for(std::uint64_t key, std::uint64_t offset) const {
  return XXH3_64bits_withSeed(&sum, sizeof *this - sizeof seal, key + offset);
}

std::span<char> body_of(const FrameFacts& facts, std::span<char> frame) {
  return frame.subspan(sizeof(FrameHeader), facts.body_bytes());
}

void finish_frame(const FrameFacts& facts, std::uint64_t key, std::uint64_t offset,
                  std::span<char> frame) {
  const std::span<char> body = body_of(facts, frame);
  std::fill(body.end(), frame.end(), '\0');
  FrameHeader header{.sum = std::to_underlying(checksum_of({body.data(), body.size()})),
                     .facts = facts};
  header.seal = header.seal_for(key, offset);
  std::memcpy(frame.data(), &header, sizeof header);
}

std::vector<Frame> find_frames(ByteView logs, std::uint64_t key) {
  const std::uint64_t size = logs.size() / kLogCopies;
  const ByteView first = logs.substr(0, size);
  const ByteView second = rule_holds("log-in-two-places") ? logs.substr(size) : first;
  std::vector<Frame> frames;
  for (std::uint64_t offset = 0; offset < size; offset += kSectorBytes) {
    const auto one = frame_header_at(first, key, offset);
    const auto two = frame_header_at(second, key, offset);
    if (one) frames.push_back(read_frame(*one, first.substr(offset), second.substr(offset)));
    // A power cut can leave one copy with a frame of the lap before.
    if (two && (!one || one->seal != two->seal)) {
      frames.push_back(read_frame(*two, second.substr(offset), first.substr(offset)));
    }
  }
  std::ranges::sort(frames, {}, [](const Frame& frame) { return frame.facts.to; });
  return frames;
}

}  // namespace tidemark::store
