// Waiting for several things at once. Loop thread only.
#pragma once

#include <memory>

#include "base/callback.h"
#include "base/result.h"

namespace tidemark {

// Gives a callback to be called `count` times, which is not zero: with a Status or a Result, or
// with nothing to wait on whatever happened. `done` runs at the first error, or else after the last
// call.
inline auto join(std::size_t count, Callback<Status> done) {
  auto shared = std::make_shared<std::pair<std::size_t, Callback<Status>>>(count, std::move(done));
  return [shared]<typename Outcome = Status>(const Outcome& outcome = {}) {
    auto& [left, finish] = *shared;
    if (!finish || (outcome && --left > 0)) return;
    std::exchange(finish, {})(outcome ? Status{} : std::unexpected(outcome.error()));
  };
}

}  // namespace tidemark
