// The link between the sites: a device "wan" in each. tbf sets its rate. netem delays and loses
// its packets where the kernel has netem, and else a process does (delay_line.h).
#pragma once

#include <cstdint>

#include "base/units.h"
#include "lab/layout.h"

namespace tidemark::lab {

inline constexpr int kLinkMtu = 65000;                   // Large packets keep the delay line cheap.
inline constexpr const char* kDelayLine = "delay-line";  // Its command, and its log's name.

// What happens to a packet on its way, in each direction.
struct Passage {
  Nanos round_trip = 35ms;
  Nanos jitter{};  // Each way takes up to this much more or less.
  double loss_percent = 0;
  friend bool operator==(const Passage&, const Passage&) = default;
};

struct LinkShape {
  Passage passage;
  std::uint64_t bytes_per_second = 300'000'000;  // Each way.
};

Status check_shape(const LinkShape& shape);
Status build_link(const Layout& layout, const LinkShape& shape);
// A new passage restarts the delay line, which loses the packets that are under way.
Status reshape_link(const Layout& layout, const LinkShape& shape);
Result<LinkShape> current_shape(const Layout& layout);

}  // namespace tidemark::lab
