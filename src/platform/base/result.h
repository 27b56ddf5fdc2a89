// The outcome of anything that can meet a fault: a value, or a message for an operator.
#pragma once

#include <fmt/core.h>

#include <expected>
#include <string>
#include <utility>

namespace tidemark {

struct Error {
  std::string message;  // Names the cause and, where there is one, the way out.
  int code = 0;         // An errno value where callers act on it (ENOSPC, ENOENT), or else 0.
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

template <typename... Args>
[[nodiscard]] std::unexpected<Error> fail(fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace tidemark

// Returns the error of a failed Status or Result from the calling function.
#define TRY(expression)                                         \
  do {                                                          \
    if (auto&& tried = (expression); !tried) {                  \
      return std::unexpected<::tidemark::Error>(tried.error()); \
    }                                                           \
  } while (false)
