// Any bytes are refused as intents, or else decode to intents that encode to the same bytes.
#include "base/check.h"
#include "store/intent_log.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  using namespace tidemark::store;
  const ByteView input(reinterpret_cast<const char*>(data), size);
  const auto intents = decode_intents(input);
  if (!intents) return 0;
  Bytes again;
  for (const Intent& intent : *intents) {
    CHECK(intent.range.offset % kBlockBytes + intent.piece.size() <= kBlockBytes);
    encode_intent(intent, again);
  }
  CHECK(again == input);
  return 0;
}
