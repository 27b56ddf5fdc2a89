// The machine's clocks, with an artificial offset and drift on steady() and boot(). Both are
// functions of the time since boot, so a restarted process reads the same clock.
#pragma once

#include <memory>

#include "base/result.h"
#include "env/loop.h"

namespace tidemark::os {

Result<std::unique_ptr<env::Clock>> make_clock(Nanos offset, double drift_ppm);

}  // namespace tidemark::os
