// Reading what an image holds before records overwrite it. Blocks.
#pragma once

#include <absl/functional/function_ref.h>

#include "backlog/extent_set.h"
#include "store/image.h"

namespace tidemark::undo {

inline constexpr std::uint64_t kMaxPieceBytes = 64 * kKiB;  // Zeroes may be longer.

// Empty `data` stands for zeroes.
using PieceVisitor = absl::FunctionRef<Status(const Extent&, ByteView data)>;

backlog::ExtentSet changed_by(std::span<const store::Record> records);
std::vector<Extent> gaps_in(const backlog::ExtentSet& set, const Extent& extent);

Result<std::uint64_t> data_bytes_in(store::Image& image, Extent extent);
// Tiles `extent` with its content, in order.
Status read_pieces(store::Image& image, Extent extent, PieceVisitor visit);
// The same for what the records change and `saved` lacks, which it adds there. A set that grows too
// large is emptied, since saving a range twice does no harm.
Status read_unsaved(store::Image& image, std::span<const store::Record> records,
                    backlog::ExtentSet& saved, PieceVisitor visit);

}  // namespace tidemark::undo
