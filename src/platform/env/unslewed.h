// How Clock::boot() is made from the kernel's clocks, none of which will do for lag by itself.
#pragma once

#include "base/rules.h"
#include "base/units.h"

namespace tidemark::env {

// NTP slews CLOCK_BOOTTIME, by up to a twelfth. CLOCK_MONOTONIC has the same slew, and like
// CLOCK_MONOTONIC_RAW it stops in a suspend. So those two differ by all the slew since the boot.
inline Nanos unslewed(Nanos boottime, Nanos monotonic, Nanos raw) {
  return boottime - (rule_holds("unslewed-lag") ? monotonic - raw : 0ns);
}

}  // namespace tidemark::env
