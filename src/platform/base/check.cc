#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace tidemark {

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", file, line, condition);
  std::abort();
}

}  // namespace tidemark
