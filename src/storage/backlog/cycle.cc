#include "backlog/cycle.h"

#include <algorithm>

#include "base/zeroes.h"
#include "store/store.h"

namespace tidemark::backlog {
namespace {

constexpr std::uint64_t kSeekHolesOverBytes = 64 * kKiB;  // Shorter extents are cheaper to read.
constexpr std::uint64_t kZeroBlockBytes = 4 * kKiB;
constexpr std::uint64_t kScannedPerSentByte = 4;  // Bounds the work of a chunk full of zeroes.

void drop_front(Extent& extent, std::uint64_t bytes) {
  extent.offset += bytes;
  extent.length -= bytes;
}

// The start of `extent`: a hole, or at most `max_bytes` that are read into `data`.
Result<Piece> read_front(store::Image& image, Extent extent, std::uint64_t max_bytes, Bytes& data) {
  if (extent.length > kSeekHolesOverBytes) {
    const auto run = image.next_data(extent);
    TRY(run);
    if (!*run) return Piece{extent, true};
    if ((*run)->offset > extent.offset) {
      return Piece{{extent.volume, extent.offset, (*run)->offset - extent.offset}, true};
    }
    extent.length = std::min(extent.length, (*run)->length);
  }
  extent.length = std::min(extent.length, max_bytes);
  data.resize(extent.length);
  TRY(image.read_marking(extent.volume, extent.offset, data));
  return Piece{extent, false};
}

// The same, as it was at the end of the cycle that owns `saves`.
Result<Piece> read_old_front(store::Image& image, const SaveFile& file, const Saves& saves,
                             Extent extent, std::uint64_t max_bytes, Bytes& data) {
  const auto saved = saves.first_within(extent);
  if (!saved || saved->extent.offset > extent.offset) {
    if (saved) extent.length = saved->extent.offset - extent.offset;
    return read_front(image, extent, max_bytes, data);
  }
  if (!saved->segment) return Piece{saved->extent, true};
  extent.length = std::min(saved->extent.length, max_bytes);
  auto old = saved->read(file, extent.length);
  TRY(old);
  data = std::move(*old);
  return Piece{extent, false};
}

void add_piece(Chunk& chunk, const Piece& piece) {
  if (!chunk.pieces.empty()) {
    Piece& last = chunk.pieces.back();
    const auto length = last.extent.length + piece.extent.length;
    if (last.is_zero == piece.is_zero && end_of(last.extent) == begin_of(piece.extent) &&
        (last.is_zero || length <= store::kMaxRecordPayload)) {
      last.extent.length = length;
      return;
    }
  }
  chunk.pieces.push_back(piece);
}

// Adds what read_front() gave, with zero blocks apart. Stops early if the chunk runs out of pieces.
void add_front(Chunk& chunk, const Piece& front, ByteView data) {
  if (front.is_zero) return add_piece(chunk, front);
  Extent extent = front.extent;
  while (!data.empty() && chunk.pieces.size() < kMaxChunkPieces) {
    const auto block = data.substr(0, kZeroBlockBytes - extent.offset % kZeroBlockBytes);
    const bool is_zero = is_zeroes(block);
    add_piece(chunk, {{extent.volume, extent.offset, block.size()}, is_zero});
    if (!is_zero) chunk.data += block;
    drop_front(extent, block.size());
    data.remove_prefix(block.size());
  }
}

}  // namespace

Status save_content(store::Image& image, Extent extent, SaveFile& file, Saves& saves,
                    std::uint64_t& budget_bytes) {
  Bytes buffer;
  while (extent.length > 0) {
    if (budget_bytes == 0) return fail("saving so much old content would hold up writes");
    const auto front = read_front(image, extent, store::kMaxRecordPayload, buffer);
    TRY(front);
    if (!front->is_zero) budget_bytes -= std::min(budget_bytes, front->extent.length);
    Chunk old;
    add_front(old, *front, buffer);
    ByteView data = old.data;
    for (const Piece& piece : old.pieces) {
      if (piece.is_zero) {
        saves.put_zeroes(piece.extent);
      } else {
        TRY(saves.put(file, begin_of(piece.extent), data.substr(0, piece.extent.length)));
        data.remove_prefix(piece.extent.length);
      }
      drop_front(extent, piece.extent.length);
    }
  }
  return {};
}

Result<Chunk> read_chunk(store::Image& image, const SaveFile& file, const Cycle& cycle, Place from,
                         std::uint64_t max_bytes) {
  max_bytes = std::clamp<std::uint64_t>(max_bytes, 1, kGiB);
  // A chunk may end in a mark, and the next be read after that block is mended.
  if (max_bytes > store::kMarkCellBytes) max_bytes -= max_bytes % store::kMarkCellBytes;
  Chunk chunk;
  Bytes data;
  std::uint64_t scanned = 0;
  ExtentSet::Reader reader(cycle.extents, from);
  auto rest = reader.next();
  for (std::size_t step = 0; rest && step < kMaxChunkPieces; ++step) {
    const auto room = std::min(max_bytes - chunk.data.size(), store::kMaxRecordPayload);
    if (room == 0 || chunk.pieces.size() == kMaxChunkPieces) break;
    if (scanned >= kScannedPerSentByte * max_bytes) break;
    const auto piece = read_old_front(image, file, cycle.saves, *rest, room, data);
    TRY(piece);
    add_front(chunk, *piece, data);
    if (!piece->is_zero) scanned += data.size();
    drop_front(*rest, chunk.pieces.back().extent.end() - rest->offset);
    if (rest->length == 0) rest = reader.next();
  }
  const Place next = rest ? begin_of(*rest) : kPastTheEnd;
  chunk.next = {cycle.id, next.volume, next.offset};
  chunk.ends_cycle = !rest;
  return chunk;
}

}  // namespace tidemark::backlog
