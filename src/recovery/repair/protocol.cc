#include "repair/protocol.h"

#include <algorithm>

#include "base/zeroes.h"

namespace tidemark::repair {

using proto::Reply;
using store::kBlockBytes;

std::size_t block_count(const Extent& range) {
  return (range.length + kBlockBytes - 1) / kBlockBytes;
}

Extent block_of(const Extent& range, std::size_t index) {
  const std::uint64_t offset = range.offset + index * kBlockBytes;
  return {range.volume, offset, std::min(kBlockBytes, range.end() - offset)};
}

Row row_of(const Extent& range, ByteView content) {
  Row row(block_count(range));
  for (std::size_t i = 0; i < row.size(); ++i) {
    const ByteView block = content.substr(i * kBlockBytes, kBlockBytes);
    if (!store::find_mark(range.volume, block_of(range, i).offset, block)) row[i] = block;
  }
  return row;
}

Bytes pack_row(const Row& row, Reply& reply) {
  Bytes body;
  for (const Bytes& block : row) {
    const auto kind = block.empty()      ? Reply::LACKING
                      : is_zeroes(block) ? Reply::ZEROES
                                         : Reply::IN_BODY;
    reply.add_blocks(kind);
    if (kind == Reply::IN_BODY) body += block;
  }
  return body;
}

void pack_sums(const Row& row, Reply& reply) {
  for (const Bytes& block : row) {
    reply.add_blocks(block.empty() ? Reply::LACKING : Reply::SUMMED);
    if (!block.empty()) reply.add_sums(std::to_underlying(store::block_sum(block)));
  }
}

Result<Row> unpack_row(const Extent& range, const Reply& reply, ByteView body) {
  Row row(block_count(range));
  if (std::ssize(row) != reply.blocks_size()) return fail("it sent blocks of another range");
  for (int i = 0; i < reply.blocks_size(); ++i) {
    const std::uint64_t length = block_of(range, i).length;
    if (reply.blocks(i) == Reply::ZEROES) row[i].assign(length, '\0');
    if (reply.blocks(i) != Reply::IN_BODY) continue;
    if (body.size() < length) return fail("it sent too few bytes for its blocks");
    row[i] = body.substr(0, length);
    body.remove_prefix(length);
  }
  if (!body.empty()) return fail("it sent too many bytes for its blocks");
  return row;
}

Result<std::vector<std::optional<store::BlockSum>>> unpack_sums(const Extent& range,
                                                                const Reply& reply) {
  std::vector<std::optional<store::BlockSum>> sums(block_count(range));
  if (std::ssize(sums) != reply.blocks_size() ||
      std::ranges::count(reply.blocks(), Reply::SUMMED) != reply.sums_size()) {
    return fail("it sent checksums of another range");
  }
  for (int i = 0, next = 0; i < reply.blocks_size(); ++i) {
    if (reply.blocks(i) == Reply::SUMMED) sums[i] = store::BlockSum{reply.sums(next++)};
  }
  return sums;
}

}  // namespace tidemark::repair
