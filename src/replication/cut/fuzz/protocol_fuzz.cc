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
    CHECK(message->verdicts().highest_number() + 1 != 0);
  }
  if (const auto message = cut::parse_to_member(bytes)) {
    cut::ClockBound bound;
    bound.add({1h, Nanos{message->echo().time()}, 1h + 1ms, Nanos{message->echo().turnaround()}});
    const cut::Grid grid = cut::from_wire(message->grid());
    if (!grid.has_cuts()) return 0;
    const Nanos time = grid.first_after(Nanos{message->echo().time()});
    CHECK(time >= grid.from && time > Nanos{message->echo().time()});
    const auto forecast = bound.forecast(time, 1h + 1ms, 2ms, grid.patient.has_value());
    CHECK(forecast->earliest <= forecast->before);
  }
  return 0;
}
