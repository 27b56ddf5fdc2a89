// A batch as a standby takes it: a byte with the head's length, the head, and the body. The same
// bytes also go through the compressor, and must come back.
#include "base/check.h"
#include "ship/batch.h"
#include "ship/codec.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  if (size == 0) return 0;
  const ByteView input(reinterpret_cast<const char*>(data) + 1, size - 1);
  const ByteView head = input.substr(0, data[0]);
  const ByteView body = input.substr(head.size());

  std::uint64_t claimed = std::uint64_t{data[0]} * 37;
  ship::proto::Batch batch;
  if (batch.ParseFromArray(head.data(), static_cast<int>(head.size()))) {
    const auto pieces = ship::pieces_of(batch, {{VolumeId{0}, kTiB}, {VolumeId{1}, kKiB}});
    if (pieces && !pieces->list.empty()) claimed = pieces->data_bytes;
  }
  CHECK(claimed <= ship::kMaxBatchBytes);
  const auto plain = ship::Decompressor().decompress(body, claimed);
  CHECK(!plain || plain->size() == claimed);

  ship::Compressor compressor;
  ship::Decompressor decompressor;
  for (const int level : {1, -5}) {
    Bytes packed(input);
    if (!compressor.compress(packed, level)) continue;
    CHECK(decompressor.decompress(packed, input.size()) == input);
  }
  return 0;
}
