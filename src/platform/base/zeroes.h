// Telling blocks of zeroes, which are stored and sent as holes.
#pragma once

#include "base/units.h"

namespace tidemark {

// Compares the data with itself one byte on, which is one call of memcmp.
inline bool is_zeroes(ByteView data) {
  return data.empty() || (data.front() == 0 && data.substr(1) == data.substr(0, data.size() - 1));
}

}  // namespace tidemark
