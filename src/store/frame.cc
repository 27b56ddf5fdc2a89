#include "store/frame.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>

#include "store/record_format.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostSectors = 32;

struct FrameHeader {
  std::uint64_t seal = 0;  // Of the rest of the header, seeded with the key and the place.
  std::uint64_t sum = 0;   // Of the sectors before the parity, with these two fields zero.
  FrameFacts facts;
};
constexpr std::size_t kChecksumBytes = offsetof(FrameHeader, facts);
using HeaderBytes = std::array<char, sizeof(FrameHeader)>;

std::uint64_t seal_of(const FrameHeader& header, std::uint64_t key, std::uint64_t offset) {
  return XXH3_64bits_withSeed(&header.sum, sizeof header - sizeof header.seal, key + offset);
}

void xor_into(std::span<char> target, ByteView bytes) {
  for (std::size_t at = 0; at < target.size(); ++at) {
    target[at] = static_cast<char>(target[at] ^ bytes[at]);
  }
}

// A header that is lost is the XOR of the frame's other sectors, however many they may be.
std::optional<FrameHeader> header_of_frame(ByteView rest, std::uint64_t key, std::uint64_t offset) {
  const std::uint64_t sectors = std::min(kMostSectors, rest.size() / kSectorBytes);
  HeaderBytes bytes{};
  for (std::uint64_t index = 0; index < sectors; ++index) {
    if (index == 1) bytes = {};
    xor_into(bytes, rest.substr(index * kSectorBytes));
    const auto header = std::bit_cast<FrameHeader>(bytes);
    const FrameFacts& facts = header.facts;
    if (facts.to - facts.from > rest.size() || facts.frame_bytes() > rest.size()) continue;
    if (header.seal != 0 && header.seal == seal_of(header, key, offset)) return header;
  }
  return std::nullopt;
}

Frame read_frame(const FrameHeader& header, ByteView bytes) {
  Bytes sectors(bytes.substr(0, header.facts.frame_bytes() - kSectorBytes));
  Bytes parity(bytes.substr(sectors.size(), kSectorBytes));
  const ByteView checksums(reinterpret_cast<const char*>(&header), kChecksumBytes);
  xor_into({sectors.data(), kChecksumBytes}, checksums);
  xor_into({parity.data(), kChecksumBytes}, checksums);
  const Mending state = mend_sectors(sectors, parity, header.sum);
  const std::span<char> body = body_of(header.facts, sectors);
  return {header.facts, state, Bytes(body.data(), body.size())};
}

}  // namespace

std::uint64_t FrameFacts::frame_bytes() const {
  return round_up(sizeof(FrameHeader) + ring_parity_bytes() + (to - from), kSectorBytes) +
         kSectorBytes;
}

std::span<char> body_of(const FrameFacts& facts, std::span<char> frame) {
  return frame.subspan(sizeof(FrameHeader), facts.ring_parity_bytes() + (facts.to - facts.from));
}

void finish_frame(const FrameFacts& facts, std::uint64_t key, std::uint64_t offset,
                  std::span<char> frame) {
  const ByteView sectors(frame.data(), frame.size() - kSectorBytes);
  std::fill(body_of(facts, frame).end(), frame.end(), '\0');
  FrameHeader header{.facts = facts};
  std::memcpy(frame.data(), &header, sizeof header);
  header.sum = sum_of_sectors(sectors);
  header.seal = seal_of(header, key, offset);
  std::memcpy(frame.data(), &header, sizeof header);
  add_to_parity(frame.last(kSectorBytes), sectors);
}

std::vector<Frame> find_frames(ByteView log, std::uint64_t key) {
  std::vector<Frame> frames;
  for (std::uint64_t offset = 0; offset < log.size(); offset += kSectorBytes) {
    const ByteView rest = log.substr(offset);
    if (const auto header = header_of_frame(rest, key, offset)) {
      frames.push_back(read_frame(*header, rest));
    }
  }
  std::ranges::sort(frames, {}, [](const Frame& frame) { return frame.facts.to; });
  return frames;
}

}  // namespace tidemark::store
