#include "store/second_format.h"

#include <algorithm>
#include <array>
#include <bit>

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostSectors = 32;  // Of a frame.
constexpr std::size_t kChecksumBytes = offsetof(FrameHeader, facts);

void xor_into(std::span<char> target, ByteView bytes) {
  for (std::size_t at = 0; at < target.size(); ++at) {
    target[at] = static_cast<char>(target[at] ^ bytes[at]);
  }
}

// A header that is lost is the XOR of the frame's other sectors, however many they may be.
std::optional<FrameHeader> header_of_frame(ByteView rest, std::uint64_t key, std::uint64_t offset) {
  const std::uint64_t sectors = std::min(kMostSectors, rest.size() / kSectorBytes);
  std::array<char, sizeof(FrameHeader)> bytes{};
  for (std::uint64_t index = 0; index < sectors; ++index) {
    if (index == 1) bytes = {};
    xor_into(bytes, rest.substr(index * kSectorBytes));
    const auto header = std::bit_cast<FrameHeader>(bytes);
    const FrameFacts& facts = header.facts;
    if (facts.to - facts.from > rest.size() || facts.frame_bytes() >= rest.size()) continue;
    if (header.seal != 0 && header.seal == header.seal_for(key, offset)) return header;
  }
  return std::nullopt;
}

// The header's sum is of the sectors before the parity, with both checksums as zeroes.
Frame read_frame(const FrameHeader& header, ByteView bytes) {
  Bytes sectors(bytes.substr(0, header.facts.frame_bytes()));
  Bytes parity(bytes.substr(sectors.size(), kSectorBytes));
  const ByteView checksums(reinterpret_cast<const char*>(&header), kChecksumBytes);
  xor_into({sectors.data(), kChecksumBytes}, checksums);
  xor_into({parity.data(), kChecksumBytes}, checksums);
  const Mending state = mend_sectors(sectors, parity, header.sum);
  const std::span<char> body = body_of(header.facts, sectors);
  return {header.facts, state, Bytes(body.data(), body.size())};
}

Result<std::vector<Frame>> read_frames(const Ring& ring, std::uint64_t key) {
  const auto log =
      read_despite_one_sector(ring.log_size(), [&](std::uint64_t at, std::span<char> out) {
        return ring.file().read(ring.log_offset() + at, out);
      });
  TRY(log);
  std::vector<Frame> frames;
  for (std::uint64_t offset = 0; offset < log->size(); offset += kSectorBytes) {
    const ByteView rest = ByteView(*log).substr(offset);
    if (const auto header = header_of_frame(rest, key, offset)) {
      frames.push_back(read_frame(*header, rest));
    }
  }
  std::ranges::sort(frames, {}, [](const Frame& frame) { return frame.facts.to; });
  return frames;
}

}  // namespace

// A frame was flushed together with the sectors of the ring that it names, one sync at a time.
Result<Replayed> replay_second_format(const Ring& ring, std::uint64_t key, Lsn tail, Lsn durable) {
  auto found = read_frames(ring, key);
  TRY(found);
  std::vector<Frame>& frames = *found;
  for (const Frame& frame : frames) durable = std::max(durable, frame.facts.before);
  for (; !frames.empty(); frames.pop_back()) {
    const Frame& last = frames.back();
    const bool was_durable = last.facts.to <= durable;
    const Result<Mending> state = secure_ring_part(ring, last, tail, was_durable);
    TRY(state);
    if (*state == Mending::kBroken && !was_durable) continue;  // The sync was torn.
    bool was_mended = *state == Mending::kMended || last.state == Mending::kMended;
    // The newest frame may have landed unanswered, and then the last sync is an earlier one.
    for (const Frame& earlier : std::span(frames).first(frames.size() - 1)) {
      const Result<Mending> earlier_state = secure_ring_part(ring, earlier, tail, true);
      TRY(earlier_state);
      was_mended |= *earlier_state == Mending::kMended && !earlier.ring_parity().empty();
    }
    TRY(copy_to_ring(ring, frames, last.facts.ring_to, last.facts.to));
    return Replayed{std::max(durable, last.facts.to), was_mended};
  }
  return Replayed{durable};
}

}  // namespace tidemark::store
