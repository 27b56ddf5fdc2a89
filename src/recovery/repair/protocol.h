// What both ends of the service share.
#pragma once

#include <string>
#include <vector>

#include "repair/repair.pb.h"
#include "store/block.h"

namespace tidemark::repair {

inline constexpr std::uint32_t kVersion = 2;
inline constexpr std::uint64_t kMostRangeBytes = 4 * kMiB;

inline std::string service_of(const std::string& shard) { return "mend/" + shard; }

// The content of each block of a range, or an empty string for one that is lacking.
using Row = std::vector<Bytes>;

std::size_t block_count(const Extent& range);
Extent block_of(const Extent& range, std::size_t index);
// Blocks that hold a mark are lacking.
Row row_of(const Extent& range, ByteView content);

// Lists the blocks in `reply`, and gives its body.
Bytes pack_row(const Row& row, proto::Reply& reply);
void pack_sums(const Row& row, proto::Reply& reply);
// These two take whatever a peer may send.
Result<Row> unpack_row(const Extent& range, const proto::Reply& reply, ByteView body);
Result<std::vector<std::optional<store::BlockSum>>> unpack_sums(const Extent& range,
                                                                const proto::Reply& reply);

}  // namespace tidemark::repair
