#include "store/block.h"

#include <xxhash.h>
#if __has_include(<xxh_x86dispatch.h>) && defined(__x86_64__)
#include <xxh_x86dispatch.h>  // The same hashes, with the widest vectors that the processor has.
#endif

#include <algorithm>
#include <array>
#include <cstring>

#include "base/zeroes.h"
#include "store/sum.h"

namespace tidemark::store {
namespace {

constexpr ByteView kMarkMagic = "TM-LOST\xb1";

using Cell = std::array<char, kMarkCellBytes>;

Cell mark_cell(VolumeId volume, std::uint64_t block) {
  const std::uint64_t key = XXH3_64bits_withSeed(&block, sizeof block, std::to_underlying(volume));
  Cell cell{};
  std::memcpy(cell.data(), kMarkMagic.data(), kMarkMagic.size());
  std::memcpy(&cell[kMarkMagic.size()], &key, sizeof key);
  return cell;
}

}  // namespace

BlockSum block_sum(ByteView block) {
  if (is_zeroes(block)) return kSumOfZeroes;
  if (block.size() < kBlockBytes) {
    return block_sum(Bytes(block).append(kBlockBytes - block.size(), '\0'));
  }
  return Sum::checksum_from(XXH3_64bits(block.data(), block.size()));
}

Extent whole_blocks(const Extent& extent, std::uint64_t volume_size) {
  const std::uint64_t begin = extent.offset / kBlockBytes * kBlockBytes;
  const std::uint64_t end = std::min(blocks_to_hold(extent.end()) * kBlockBytes, volume_size);
  return {extent.volume, begin, end - begin};
}

void fill_with_mark(VolumeId volume, std::uint64_t offset, std::span<char> out) {
  Cell cell = mark_cell(volume, offset / kBlockBytes);
  for (char& byte : out) {
    if (offset % kBlockBytes == 0) cell = mark_cell(volume, offset / kBlockBytes);
    byte = cell[offset++ % kMarkCellBytes];
  }
}

Bytes bad_mark(const Extent& extent) {
  Bytes mark(extent.length, '\0');
  fill_with_mark(extent.volume, extent.offset, mark);
  return mark;
}

std::optional<std::uint64_t> find_mark(VolumeId volume, std::uint64_t offset, ByteView data) {
  for (std::uint64_t at = -offset % kMarkCellBytes; at + kMarkCellBytes <= data.size();
       at += kMarkCellBytes) {
    if (std::memcmp(&data[at], kMarkMagic.data(), kMarkMagic.size()) != 0) continue;
    const std::uint64_t block = (offset + at) / kBlockBytes;
    if (std::memcmp(&data[at], mark_cell(volume, block).data(), kMarkCellBytes) == 0) {
      return block * kBlockBytes;
    }
  }
  return std::nullopt;
}

Status check_unmarked(VolumeId volume, std::uint64_t offset, ByteView data) {
  const auto marked = find_mark(volume, offset, data);
  if (!marked) return {};
  return std::unexpected(
      Error{fmt::format("the block at offset {} is marked as lost", *marked), kBadBlock});
}

}  // namespace tidemark::store
