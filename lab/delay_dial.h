// A delay in a shared file, which one process turns while another obeys it.
#pragma once

#include <atomic>
#include <memory>

#include "base/units.h"
#include "lab/files.h"

namespace tidemark::lab {

inline constexpr Nanos kHung = Nanos::max();

using DelayDial = std::shared_ptr<std::atomic<Nanos>>;

// A new one shows zero.
Result<DelayDial> open_dial(const Path& path);

}  // namespace tidemark::lab
