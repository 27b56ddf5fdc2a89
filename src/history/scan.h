// Checksums of a view's blocks. Holes are skipped, and a block of zeroes counts as a hole.
#pragma once

#include "history/history.pb.h"
#include "history/view.h"

namespace tidemark::history {

inline constexpr std::uint64_t kCoarseBlockBytes = 64 * kKiB;
inline constexpr std::uint64_t kFineBlockBytes = 512;

std::uint64_t checksum_of(ByteView block, std::uint64_t seed);

// Covers as much of the scan's range as one turn allows. Blocks count from the range's beginning.
Result<proto::Digests> scan_view(View& view, store::Image& image, const proto::Scan& scan);

}  // namespace tidemark::history
