#include "history/scan.h"

#include <xxhash.h>

#include "base/zeroes.h"
#include "history/protocol.h"

namespace tidemark::history {

std::uint64_t checksum_of(ByteView block, std::uint64_t seed) {
  return XXH3_64bits_withSeed(block.data(), block.size(), seed);
}

Result<proto::Digests> scan_view(View& view, store::Image& image, const proto::Scan& scan) {
  const Extent range = extent_of(scan.range());
  const std::uint64_t block_bytes = scan.block_bytes();
  if (block_bytes != kCoarseBlockBytes && block_bytes != kFineBlockBytes) {
    return fail("checksums are not made of blocks of {} bytes", block_bytes);
  }
  proto::Digests digests;
  std::uint64_t at = range.offset;
  std::uint64_t data_end = 0;
  while (at < range.end() && digests.read_bytes() < kTurnBytes) {
    if (at >= data_end) {
      const auto run = view.next_data(image, {range.volume, at, range.end() - at});
      TRY(run);
      at = *run ? (*run)->offset - ((*run)->offset - at) % block_bytes : range.end();
      if (!*run) break;
      data_end = (*run)->end();
    }
    const Extent block{range.volume, at, std::min(block_bytes, range.end() - at)};
    const auto content = view.read(image, block);
    TRY(view.health());
    if (!content) {
      digests.add_unreadable(at);
    } else if (!is_zeroes(*content)) {
      digests.add_offsets(at);
      digests.add_hashes(checksum_of(*content, scan.seed()));
    }
    digests.set_read_bytes(digests.read_bytes() + block.length);
    at = block.end();
  }
  digests.set_end(at);
  return digests;
}

}  // namespace tidemark::history
