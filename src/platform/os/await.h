// Lets a command wait for one callback.
#pragma once

#include <optional>

#include "os/runtime.h"

namespace tidemark::os {

// Calls `start` with a callback, and runs the loop until that is given a T.
template <typename T, typename Start>
T await(Runtime& runtime, Start start) {
  std::optional<T> outcome;
  start([&](T value) {
    outcome = std::move(value);
    runtime.stop();
  });
  while (!outcome) runtime.run();
  return std::move(*outcome);
}

}  // namespace tidemark::os
