// The machine's clocks, with an artificial skew on steady() and boot(). It is a function of the
// time since boot, so a restarted process reads the same clock.
#pragma once

#include <memory>

#include "base/result.h"
#include "env/loop.h"

namespace tidemark::os {

// `drift_ppm` is the crystal's, and reaches every clock of the kernel. `slew_ppm` is NTP's, and
// spares CLOCK_MONOTONIC_RAW.
Result<std::unique_ptr<env::Clock>> make_clock(Nanos offset, double drift_ppm, double slew_ppm = 0);

// What CLOCK_BOOTTIME, which scripts can read, showed at a recent reading of an unskewed boot().
Nanos to_boottime(Nanos boot);

}  // namespace tidemark::os
