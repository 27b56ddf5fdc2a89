// How a command refuses when all that it lacks is the operator's --yes.
#pragma once

#include <cerrno>

#include "base/result.h"

namespace tidemark::admin {

inline constexpr int kNeedsYes = ENOKEY;  // As an Error's code.

template <typename... Args>
[[nodiscard]] std::unexpected<Error> needs_yes(fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{fmt::format(format, std::forward<Args>(args)...), kNeedsYes});
}

}  // namespace tidemark::admin
