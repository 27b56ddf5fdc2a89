#include "base/check.h"
#include "group/edition.h"

using namespace tidemark;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Bytes bytes(data, data + size);
  std::ignore = group::parse_edition(bytes);
  // No text may keep an edition from being read back.
  const group::Edition made = group::make_edition({.text = bytes}, 1, size + 1);
  const auto read = group::parse_edition(made.SerializeAsString());
  CHECK(read && read->text() == bytes);
  return 0;
}
