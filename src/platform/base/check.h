// CHECK stops the process when an invariant is broken, in release builds too. It is for bugs;
// a bad disk, peer or config is a fault, and yields an Error (result.h).
#pragma once

namespace tidemark {
[[noreturn]] void check_failed(const char* condition, const char* file, int line);
}

#define CHECK(condition) \
  ((condition) ? void() : ::tidemark::check_failed(#condition, __FILE__, __LINE__))
