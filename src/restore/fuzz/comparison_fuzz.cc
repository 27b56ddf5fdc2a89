// Any checksums are refused, or lead only to reads, zeroes and differences inside the volume.
#include "nbd/tests/memory_backend.h"
#include "restore/comparison.h"

using namespace tidemark;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  restore::proto::Compare order;
  if (!order.ParseFromArray(data, static_cast<int>(size))) return 0;
  order.mutable_scan()->set_block_bytes(64 * kKiB);
  const auto volume = std::make_shared<nbd::MemoryExport>(200 * kKiB);
  volume->content.replace(60 * kKiB, 80 * kKiB, 80 * kKiB, 'x');
  int answers = 0;
  restore::compare(volume, order, [&](const Result<std::vector<Extent>>& differing) {
    ++answers;
    std::uint64_t at = order.scan().range().offset();
    for (const Extent& extent : differing.value_or(std::vector<Extent>{})) {
      CHECK(extent.offset >= at && extent.length > 0 && extent.end() <= volume->size());
      at = extent.end();
    }
  });
  CHECK(answers == 1);
  return 0;
}
