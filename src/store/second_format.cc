#include "store/second_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostSectors = 32;  // Of a frame.
constexpr std::size_t kChecksumBytes = offsetof(FrameHeader, facts);
// The witness has two places, which took turns. Each holds its word twice, a sector apart.
constexpr std::uint64_t kPlaceBytes = 2 * kSectorBytes;
constexpr std::uint64_t kWitnessBytes = 2 * kPlaceBytes;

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

// A frame was flushed together with the sectors of the ring that it names, one sync at a time.
Result<Replayed> replay(const Ring& ring, std::vector<Frame> frames, Lsn tail, Lsn durable) {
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

struct Testimony {
  Lsn durable{};  // Zero if there is no word with the key.
  int gaps = 0;   // Places with no word left.
};

Result<Testimony> read_witness(env::Disk& disk, const std::string& path, std::uint64_t key) {
  const auto file = disk.open(path, env::OpenMode::kDirect);
  if (!file && file.error().code == ENOENT) return Testimony{};
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  if (*size < kWitnessBytes) return Testimony{};
  const auto bytes = read_despite_one_sector(
      kWitnessBytes, [&](std::uint64_t at, std::span<char> out) { return (*file)->read(at, out); });
  TRY(bytes);
  Testimony found;
  for (std::uint64_t place = 0; place < kWitnessBytes; place += kPlaceBytes) {
    bool has_word = false;
    for (const std::uint64_t at : {place, place + kSectorBytes}) {
      struct Word {
        std::uint64_t key;
        Lsn durable;
        Checksum seal;
      } word{};
      std::memcpy(&word, &(*bytes)[at], sizeof word);
      if (word.seal != checksum_of(ByteView(*bytes).substr(at, offsetof(Word, seal)))) continue;
      has_word = true;
      if (word.key == key) found.durable = std::max(found.durable, word.durable);
    }
    if (!has_word) ++found.gaps;
  }
  return found;
}

// A word that was torn follows a whole sync of this incarnation, which no other word speaks of.
bool may_be_torn(const Testimony& testimony, const pb::Lineage& lineage, Lsn end) {
  const Lsn begun{lineage.first_lsns().empty() ? 0 : *lineage.first_lsns().rbegin()};
  return testimony.gaps == 1 && end > std::max(begun, testimony.durable);
}

}  // namespace

Result<Replayed> replay_second_format(env::Disk& disk, const std::string& folder, const Ring& ring,
                                      const pb::Superblock& superblock, Lsn durable) {
  const std::string path = fmt::format("{}/{}", folder, kWitness);
  const auto testimony = read_witness(disk, path, superblock.log_key());
  TRY(testimony);
  auto frames = read_frames(ring, superblock.log_key());
  TRY(frames);
  const auto replayed = replay(ring, std::move(*frames), Lsn{superblock.checkpoint().lsn()},
                               std::max(durable, testimony->durable));
  TRY(replayed);
  if (testimony->gaps == 0 || may_be_torn(*testimony, superblock.lineage(), replayed->end)) {
    return replayed;
  }
  return fail(
      "{} is damaged, so the journal may have lost its last sync; this copy of the shard must be "
      "rebuilt from another. To take the journal as it is, delete that file",
      path);
}

}  // namespace tidemark::store
