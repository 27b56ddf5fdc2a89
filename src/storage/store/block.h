// A volume's 4 KiB blocks: their checksums, and the mark that stands for bytes that are lost.
#pragma once

#include <cerrno>
#include <optional>
#include <span>

#include "base/ids.h"
#include "base/result.h"

namespace tidemark::store {

inline constexpr std::uint64_t kBlockBytes = 4 * kKiB;
inline constexpr int kBadBlock = EILSEQ;     // The code of a read that met a bad block or a mark.
inline constexpr int kPageInDoubt = EAGAIN;  // Its checksum cannot be read for now; see sum_tree.h.

constexpr std::uint64_t blocks_to_hold(std::uint64_t bytes) {
  return (bytes + kBlockBytes - 1) / kBlockBytes;
}

// Of a block's content alone, so the same in every copy. A short last block is filled with zeroes.
enum class BlockSum : std::uint64_t {};
inline constexpr BlockSum kSumOfZeroes{0};
BlockSum block_sum(ByteView block);

// The whole blocks that `extent` touches, within a volume of `volume_size`.
Extent whole_blocks(const Extent& extent, std::uint64_t volume_size);

// What a read does with bytes that are lost.
enum class OnBad : std::uint8_t {
  kFail,  // Fails with kBadBlock.
  kMark,  // Gives a mark in their place. Only for bytes that are kept or sent, never served.
};

// A mark is ordinary content, so journals, staging, the backlog, the link and the history all
// carry it. It is made of 16-byte cells that depend on the volume and the block, so it means
// nothing anywhere else.
//
// A cell may name the checksum of the block whose bytes it stands for. Any copy of that version can
// then take its place, wherever the mark has gone. A cell that a write has cut names none.
inline constexpr std::uint64_t kMarkCellBytes = 16;
void fill_with_mark(VolumeId volume, std::uint64_t offset, std::span<char> out,
                    BlockSum named = kSumOfZeroes);
Bytes bad_mark(const Extent& extent, BlockSum named = kSumOfZeroes);
// What a mark calls this version of a block: its checksum, unless that is kSumOfZeroes.
BlockSum name_of(ByteView version);
// These two take one block, which lies at `offset`. The first gives kSumOfZeroes for none.
BlockSum named_by_mark(VolumeId volume, std::uint64_t offset, ByteView block);
// Replaces the cells that name `version`, which is a whole block too, with its bytes.
void fill_in_mark(VolumeId volume, std::uint64_t offset, std::span<char> block, ByteView version);
// The offset of the first block in which `data`, lying at `offset`, has a whole cell of a mark.
std::optional<std::uint64_t> find_mark(VolumeId volume, std::uint64_t offset, ByteView data);
// Fails with kBadBlock if there is one.
Status check_unmarked(VolumeId volume, std::uint64_t offset, ByteView data);

}  // namespace tidemark::store
