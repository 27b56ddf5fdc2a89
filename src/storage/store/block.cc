#include "store/block.h"

#include <xxhash.h>
#if __has_include(<xxh_x86dispatch.h>) && defined(__x86_64__)
#include <xxh_x86dispatch.h>  // The same hashes, with the widest vectors that the processor has.
#endif

#include <algorithm>
#include <array>
#include <cstring>

#include "base/zeroes.h"
#include "store/mark_keys.h"
#include "store/sum.h"

namespace tidemark::store {
namespace {

constexpr ByteView kMarkMagic = "TM-LOS";
constexpr std::size_t kSignatureBytes = 12;  // The magic and the tag. Half a checksum follows.
constexpr int kHalfBits = 31;
constexpr std::uint32_t kHasHalf = 1U << kHalfBits;

using Cell = std::array<char, kMarkCellBytes>;

// Cells take turns with the checksum's low half and its high one.
int shift_at(std::uint64_t offset) { return offset / kMarkCellBytes % 2 == 0 ? 0 : kHalfBits; }

Cell mark_cell(MarkKey key, VolumeId volume, std::uint64_t offset, BlockSum named = kSumOfZeroes) {
  const std::uint64_t block = offset / kBlockBytes;
  const std::uint64_t tag = XXH3_64bits_withSeed(
      &block, sizeof block, std::to_underlying(key) ^ std::to_underlying(volume));
  Cell cell{};
  std::memcpy(cell.data(), kMarkMagic.data(), kMarkMagic.size());
  std::memcpy(&cell[kMarkMagic.size()], &tag, kSignatureBytes - kMarkMagic.size());
  if (named == kSumOfZeroes) return cell;
  const auto half =
      static_cast<std::uint32_t>(std::to_underlying(named) >> shift_at(offset)) | kHasHalf;
  std::memcpy(&cell[kSignatureBytes], &half, sizeof half);
  return cell;
}

bool has_magic(const char* bytes) {
  return std::memcmp(bytes, kMarkMagic.data(), kMarkMagic.size()) == 0;
}

bool is_mark_cell(VolumeId volume, std::uint64_t offset, const char* bytes) {
  return has_magic(bytes) && std::ranges::any_of(mark_keys(), [&](MarkKey key) {
           return std::memcmp(bytes, mark_cell(key, volume, offset).data(), kSignatureBytes) == 0;
         });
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

void fill_with_mark(VolumeId volume, std::uint64_t offset, std::span<char> out, BlockSum named) {
  const MarkKey key = std::ranges::min(mark_keys());
  Cell cell = mark_cell(key, volume, offset, named);
  for (char& byte : out) {
    if (offset % kMarkCellBytes == 0) cell = mark_cell(key, volume, offset, named);
    byte = cell[offset++ % kMarkCellBytes];
  }
}

Bytes bad_mark(const Extent& extent, BlockSum named) {
  Bytes mark(extent.length, '\0');
  fill_with_mark(extent.volume, extent.offset, mark, named);
  return mark;
}

BlockSum name_of(ByteView version) {
  const BlockSum sum = block_sum(version);
  return sum != kSumOfZeroes ? sum : Sum::checksum_from(XXH3_64bits(nullptr, 0));
}

BlockSum named_by_mark(VolumeId volume, std::uint64_t offset, ByteView block) {
  std::uint64_t earlier = 0;  // What the cell before gave.
  for (std::uint64_t at = 0; at + kMarkCellBytes <= block.size(); at += kMarkCellBytes) {
    std::uint32_t half = 0;
    if (is_mark_cell(volume, offset + at, &block[at])) {
      std::memcpy(&half, &block[at + kSignatureBytes], sizeof half);
    }
    const std::uint64_t bits =
        half == 0 ? 0 : Sum::kDataBit | (std::uint64_t{half & ~kHasHalf} << shift_at(at));
    if (bits != 0 && earlier != 0) return BlockSum{bits | earlier};
    earlier = bits;
  }
  return kSumOfZeroes;
}

void fill_in_mark(VolumeId volume, std::uint64_t offset, std::span<char> block, ByteView version) {
  if (!find_mark(volume, offset, {block.data(), block.size()})) return;
  const BlockSum sum = name_of(version);
  const std::size_t length = std::min(block.size(), version.size());
  for (std::uint64_t at = 0; at + kMarkCellBytes <= length; at += kMarkCellBytes) {
    const auto names_it = [&](MarkKey key) {
      return std::ranges::equal(block.subspan(at, kMarkCellBytes),
                                mark_cell(key, volume, offset + at, sum));
    };
    if (std::ranges::any_of(mark_keys(), names_it)) version.copy(&block[at], kMarkCellBytes, at);
  }
}

// Every byte that is written or read comes this way, so a cell costs one comparison and no call.
std::optional<std::uint64_t> find_mark(VolumeId volume, std::uint64_t offset, ByteView data) {
  const std::uint64_t skip = std::min(-offset % kMarkCellBytes, data.size());
  const std::uint64_t cells = (data.size() - skip) / kMarkCellBytes;
#pragma GCC unroll 8
  for (std::uint64_t cell = 0; cell < cells; ++cell) {
    const std::uint64_t at = skip + cell * kMarkCellBytes;
    if (has_magic(&data[at]) && is_mark_cell(volume, offset + at, &data[at])) {
      return (offset + at) / kBlockBytes * kBlockBytes;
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
