// Whatever parses must be safe to compute with.
#include <cstddef>
#include <cstdint>

#include "base/check.h"
#include "cut/clock_bound.h"
#include "cut/protocol.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  const Bytes bytes(reinterpret_cast<const char*>(data), size);
  if (const auto message = cut::parse_to_leader(bytes)) {
    CHECK(message->verdict().highest_number() + 1 != 0);
  }
  if (const auto message = cut::parse_to_member(bytes)) {
    cut::ClockBound bound;
    bound.add({1h, Nanos{message->echo().time()}, 1h + 1ms, Nanos{message->echo().turnaround()}});
    const auto window = bound.window(Nanos{message->announcement().time()}, 1h + 1ms, 2ms,
                                     message->announcement().patient());
    CHECK(window->passed <= window->closes);
  }
  return 0;
}
